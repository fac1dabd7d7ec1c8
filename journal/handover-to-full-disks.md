# `add-cell` handed shards over to a cell that refused every grant

Found by an independent model. Release 0.2.0 has it too.

## How it showed

All five new disks were below `disk_reserve_mib`. The command signed the handover and exited with 0. Every grant on the moved shards then failed, and the move could no longer be canceled.

## Cause

A snapshot needs only an eighth of the reserve, so the new nodes finished their copy. No status field told the command about their disks.

## Fix

A node's status has `is_disk_nearly_full`. Once the copy is complete, the command exits with 3 and signs nothing if any new node reports it. One such node suffices, because
the cell would refuse grants as soon as a second is unreachable. The move can be resumed or canceled.

The nodes do not check. Their refusal would come after the handover is signed, when the move can only be finished.

## Test

`shards_are_not_handed_over_until_every_new_disk_has_its_reserve` in `crates/cli/tests/commands/full_new_cell.rs`. Its first version used a reserve that no disk has, under which the copy itself never ends.

## Cost

One field in the status's JSON, which earlier releases ignore. A new node of release 0.2.0 does not report it. A disk can still fill after the check.
