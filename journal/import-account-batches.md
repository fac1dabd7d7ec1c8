# An import of many suspensions never completed

Found by an independent model on a saturated host. Four attempts to import 70,000 suspensions each exited with 3, and each added about 60 MiB to every node's log.

## Cause

All 64 shards sent 1,024 accounts at once, and each account is first logged on every shard. No batch finished within the timeout, and each retry
had the same size and logged the same accounts again.

## The fix

At most four batches with accounts are in progress. A timeout divides their shared size limit by 8, so a shard's third attempt has at most 16 accounts, and
a success raises it by an eighth. After a shard has failed for good, the others no longer wait for their turn, so that an outage is not waited out 16 times.

## Test

`suspensions_complete_although_only_small_batches_finish_in_time` times out every batch of over 100 accounts, and failed before the fix.

## Cost

Fewer accounts are in flight, which can slow an import of accounts on a large, idle cluster. That was not measured. No format or protocol changes.
