# A discarded history fenced the current disks

A [second rollback](second-rollback.md) is now fenced at once, and the record has a [copy on the host](fence-record-copy.md).

Found by an independent model. [The designs](lossy-recoveries.md) have their own entry.

## How it showed

After a rollback was fenced, the operator put the current disks back as the runbook said. A cursor, an audit state or a backup from the rollback's period then fenced those disks, the only good ones.

## Cause

That evidence is true: the rolled-back disks had acknowledged writes that the current ones lack. And the current disks equal those of a cold start, so no node knew that an operator had chosen between two histories.

## Fix

A fenced node writes `node-ID.fences` beside its manifest, with each shard's size and the reported head. On unfenced disks, the cell first checks that it has that head, and otherwise fences itself again. It then stores the highest size in a reset.
A conflicting head within that bound is refused like one of retired members. Its holder still fails.

The first version let returned disks talk to members that were still on fenced ones. Two of those fence the current disks for good, and one can hold the longer log. A node that awaits a recorded reset now ignores such a peer, so the cell waits.
That also closes the [longer discarded log](diverged-member.md#what-remains) when the remaining disk is fenced.

## Tests

In `test_recoveries.py`, one test shows that a cursor and a head file of the discarded history fence nothing, and that a later rollback is fenced once the log has outgrown the bound. Others install the old disks again, and return only three disks.

## Cost

Until a log has outgrown the bound, a second rollback to a state after the reset is not fenced. A fenced node writes the record on its core thread. A corrupt record stops the node's start.
A node whose disk is emptied after a fence of its own also resets the filter, unless its record is deleted.
