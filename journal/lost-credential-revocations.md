# A recovered cell lacks a revocation or a notice that another cell holds

Found by an independent model. **The revocation is not fixed.**

## A suspension's notice

This was listed as a wrong answer by reasoning, and we could not reproduce it. Only a client of wire version 1 needs a notice.
After the recovery's reset the filter is incomplete, so a node refuses that client's check unless the same request reads the account as active on the same shard.
The next activation marks every account that was ever suspended, and a mark causes the refusal too.
`test_lost_notices.py` shows both refusals, and also passes on the earlier program.

## A credential's revocation

A revocation is one write to each shard. If only the three lost disks of a cell held it, that cell accepts the credential again.
Take that execution, and one in which the command never ran. The recovered cell's disks, its voucher and the credential's requests are the same in both. Only another cell or the operator knows the difference.

| Option | Defect |
| --- | --- |
| `activate-filter` also copies revocations | The credential works until then, and the runbook's step that repeats `credential revoke` already has that effect. |
| The nodes ask the other cells before their reset | They hold no credential, the ports between cells are open only for moves, and a cluster of one cell has nobody to ask. |
| After a reset, refuse all but an admin until a command has copied the revocations | It closes the bug for other roles, but is the [quarantine](lossy-recoveries.md#first-design-quarantine) again: every vouched recovery would stay down for a further step that needs all cells. A revoked admin credential could lift it. |

None was built. `test_recovered_cell_refuses_a_credential_that_another_cell_holds_as_revoked` is expected to fail.
