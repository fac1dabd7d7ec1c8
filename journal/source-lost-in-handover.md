# Three lost source disks blocked a handover

Found by an independent model. It was a regression from the [reset](lost-filter-marks.md).

## How it showed

A source held the handover's manifest and had applied no seal when it lost three disks. After the vouchers it served its other shards, but `cluster add-cell` never ended, although no write was lost. Only a restore helped.

## Cause

The recovery requires a reset, and a member gave no statement before it. A shard that is handed over accepts no write, so the reset never came.

## Fix

The first idea was to let the source append the reset before its seal. That fails if a surviving leader has already logged the seal, as it does as soon as it gets the manifest.
So the new cell appends it. A new message carries the statement together with the pending resets, and the new leader puts them in the activation's entry. Any three statements include one of a member that has repeated log recovery.

The block had also hidden a hazard: the copy may hold entries that the source has lost, and the source sends no roots for a shard that it has handed over. So the message carries the log root after the seal too.
A leader takes a statement only if its own root is equal, and a member that three contradict stops. A cell that is already active ignores the message, because its log is the better one.

The reset of disks that were put back after a fence still withholds the statement, because its head has not been compared.

## Tests

`vouchers_recover_a_source_that_loses_three_disks_during_its_handover` and the simulator's `an_unsealed_source_finishes_the_handover_after_vouchers_for_three_lost_disks` were the expected failures. The latter now also counts the reset's leaf.
`test_handover_ends_on_emptied_disks_if_the_source_loses_writes_that_were_copied` shows that a copy with a lost grant does not activate, and that the runbook's steps end the move.

## Cost

One new message between the cells, in a frame of its own, which only a source that has had a lossy recovery sends. A new cell of release 0.2.0 drops it, and waits for its upgrade.
