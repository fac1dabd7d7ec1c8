# A batch of nested documents timed out on a healthy cluster

[agent-common-bounds.md](agent-common-bounds.md) has two failed attempts at an exact bound.

Found by an independent model. It was a regression of [check-memory-and-time.md](check-memory-and-time.md).

## How it showed

Of 10,000 checks below 8 folders, with a round trip of 60 ms, about 3,000 were `unavailable` at the default timeout of 5 s.

## Cause

Each pending read of an ancestor counted its largest possible result, about 170 KB. So only 100 such checks shared a round trip, although
all named the same small folders.

## Fix

A call records the sizes of up to 4,096 ancestors. A further read of one counts twice that size, plus 1/32 of the largest result.
The documents themselves still count in full. Merging equal reads would keep the bound exact, but helps only checks of one principal; I did not build it.

| Three batches each, at a load average near 100 | Time | Failed checks |
| --- | --- | --- |
| Without a budget (release profile) | 0.6 to 0.9 s | 0 |
| Before (dev profile) | 5.1 s | 2,803 to 3,596 |
| After (dev profile) | 1.8 to 2.3 s | 0 |
| After, in an earlier run beside a build and other tests | 3.2 to 4.3 s | 0 |

## Test

`shared_ancestors_add_few_round_trips_to_a_batch_with_a_budget` counts 20 rounds without the fix, against 8 for a document without ancestors.

## Cost

The bound is no longer exact. If an ancestor gains many groups during a batch, the reads of it that are pending then can exceed their
pool, by a factor of up to 32. Its first larger result corrects the count. No format or wire change.
