# The fence record kept only the first reported head

Found by an independent model, while it checked [the argument about an older snapshot](second-rollback.md#what-remains-an-older-snapshot).

## How it showed

Two clients reported one rollback at once, with heads of sizes 6 and 7, and both printed that the nodes had verified the evidence. A snapshot of size 6 then passed for the current disks,
and allowed the grant that the seventh leaf had revoked. That happened in 3 of 12 runs on real processes.

## Cause

`update_fence_record` kept the head of a shard's first report, and dropped the later ones. The returning disks are compared only with the recorded heads.

## Fix

The record keeps the largest conflicting head of each shard. Disks that hold it also hold the earlier heads of its history.

## Test

`tests/python/test_later_reports.py` sends both reports to each member in that order. The earlier program allowed the grant.

## Cost and limits

No format or wire change. A node writes its record again for each larger head. If two lost histories are reported, the returning disks must hold the longer one.
A client that first calls after the fence is refused, so it sees no conflict and reports nothing.
