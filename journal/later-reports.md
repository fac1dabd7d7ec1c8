# The fence record kept only the first reported head

Found by an independent model, while it checked [the argument about an older snapshot](second-rollback.md#what-remains-an-older-snapshot).

## How it showed

Two clients reported one rollback at once, with heads of sizes 6 and 7, and both printed that the nodes had verified the evidence. A snapshot of size 6 then passed for the current disks,
and allowed the grant that the seventh leaf had revoked. That happened in 3 of 12 runs on real processes.

## Cause

`update_fence_record` kept the head of a shard's first report, and dropped the later ones. The returning disks are compared only with the recorded heads.

## Fix

The record keeps the first and the largest conflicting head of each shard. Disks that hold the largest also hold the earlier heads of its history.

The first attempt kept only the largest. Another independent model rolled a cell back twice: the longer history's head displaced that of a lost revocation, and the longer history's disks then allowed the user.
Keeping every head would let thousands of clients grow the record, the WAL and each recovery answer.

## Test

`tests/python/test_later_reports.py` sends both reports to each member in that order. The earlier program allowed the grant. Its second test has two lost histories, and failed with the first attempt.

## Cost and limits

No format or wire change. A node writes its record again for each larger head. If those two heads are of different histories, no disks pass, and the cell needs a restore. A shorter history that is not reported first goes unnoticed.
A client that first calls after the fence is refused, so it sees no conflict and reports nothing.
