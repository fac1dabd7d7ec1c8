# `vouch --accept-data-loss` on a restored disk causes no reset

Found by an independent model. **It is open.**

## How it showed

An account of another cell was deleted while two members were down. Two of the three that stored its mark were lost, and the third rebooted on a snapshot.
The operator ran `vouch --accept-data-loss` on the three waiting nodes. `account-status` said `deleted`, but a new agent allowed the account from its second check on.

## Cause

The flag changes only the command's warning and confirmation. A [reset](lost-filter-marks.md) needs three reports of damage, and a silent node or a rebooted snapshot gives none.

## A fix that was undone

[The voucher carried the flag](../experiments/accepted-loss-reset.patch), and its node required a reset when it adopted a recovery target. That closed the case, and was merged. Another independent model then found three regressions:

- **A certified fork, in 4 of 4 runs.** A member that is down cannot announce its release. Two members of 0.2.0 returned after the reset, ignored it, stored a checkpoint and were upgraded. Their state roots stayed wrong
  while they showed `active`, since members compare only log roots. A rebuilt third node copied that state, and `audit` reported a fork.
- If such members returned between the voucher and the reset, the cell stopped until their upgrade.
- With the flag on a move's unsealed source, the handover needed all five new nodes.

A sound fix needs durable knowledge that all five members apply resets, or a checkpoint that records a skipped one. Either changes a stored format, and neither was built.

## Tests

`tests/python/test_known_accepted_loss.py` is expected to fail. Its second test passes: `cluster activate-filter` copies the lost marks, as the command's warning and the runbook now say.

## Also seen

`vouch` ends a node that is still starting, because the node handles SIGTERM only once it has started. The command exits with 3, and the node must be started again. Release 0.2.0 does that too. No fix was tried, and it has no test.
