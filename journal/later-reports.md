# The fence record keeps only the first reported head

Found by an independent model, while it checked [the argument about an older snapshot](second-rollback.md#what-remains-an-older-snapshot). **It is not fixed.**

## How it showed

Two clients reported one rollback at once, with heads of sizes 6 and 7, and both printed that the nodes had verified the evidence. A snapshot of size 6 then passed for the current disks,
and allowed the grant that the seventh leaf had revoked. That happened in 3 of 12 runs on real processes.

## Cause

`update_fence_record` keeps the head of a shard's first report, and drops the later ones. The returning disks are compared only with the recorded heads.

## Test

`tests/python/test_known_later_reports.py` sends both reports to each member in that order, and is expected to fail.
