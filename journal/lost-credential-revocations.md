# A recovered cell lacks a revocation or a notice that another cell holds

[revocations-from-logs](revocations-from-logs.md) replaces the way in which a recovery finds them.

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

`test_recovered_cell_refuses_a_credential_that_another_cell_holds_as_revoked` is expected to fail.

### The attempt

We later built the first option, as [a patch](../experiments/repeated-revocations.patch). `cluster up` and `activate-filter` revoke each credential again
that the cluster directory or any answering shard holds as revoked. They skip a silent shard, so the copying needs no other cell.
We lost three disks of one of two cells, vouched for the others, and sent a grant with the revoked credential to that cell, once for each row:

| Step after `vouch` | The grant |
| --- | --- |
| `cluster up` | refused |
| `cluster activate-filter` | refused |
| none | **applied** |

The test runs `cluster up`, so the patch would hide the bug from it. But that command works only on loopback. On real hosts the cell serves as soon as the
vouchers suffice, and the credential's holder need not wait for the operator. The patch only automates a runbook step, so it is not merged.

A fix must hold the cell back until it has heard from elsewhere. If the other cells are unreachable, it cannot tell the two executions above apart.
It then either accepts the credential in both, or refuses every valid one in both, which makes each vouched recovery depend on another cell.
A node could still narrow the bug by asking the cells that it can reach, or a command could hand it signed revocations with the voucher.
Each needs a new message and a leaf that no admin has written. We built neither.

### The repetition fenced the cell

The attempt showed a defect in the runbook. The admin's head file has seen the lost revocation, so a repeated `credential revoke` reported a fork
and fenced the recovered cell. After we deleted that file, the command succeeded and the cell refused the credential. The runbook's step now says so.
