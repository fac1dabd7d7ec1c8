# A second rollback was not fenced

Found by a model that reviewed the [third design](lossy-recoveries.md#third-design-a-reset-and-a-fence-record).

## How it showed

After a fenced rollback, the current disks were put back. A later revocation was lost in another rollback, its writer reported that, and the cell still allowed the grant.

## Cause

A conflicting head up to the size of the [discarded history](discarded-history.md) fences nothing. If that history was the longer one, the recovered cell certified new heads within the same bound.

## Fix

A reset stays pending until the log is longer than the bound, and the members repeat it until then. So the cell certifies no head that it could mistake for a discarded one.
A repetition is an ordinary reset leaf with a known id, which changes no record of the filter.

| Other option | Defect |
| --- | --- |
| Fence on signatures that are timed after the reset | Only some rounds are [timed](signers-time.md), never those of older clients, and it would trust the clocks of restored hosts. |
| Identify the discarded heads by hash | A head's root can be checked only against the discarded log's hashes at that size. The record would grow with that log, and be needed on every node for good. |

## Test

`test_second_rollback_is_fenced_before_the_log_outgrows_the_discarded_one` in `test_recoveries.py` was an expected failure.

Another independent model read that the padding could stall. Each leaf's request id came from its index, so after the loss of a batch's first part, all remaining indexes were duplicates.
It did not show in 59 recoveries under faults, because other members filled the gap. The first id of each batch now depends on the applied size, so such a gap closes by one leaf at a time.
Deriving every id from that size would close it faster, but members of different sizes would then each add a whole batch. `padding_ends_after_the_first_part_of_a_batch_is_lost` fails without it.

## Cost

The recovered cell appends a leaf for each one by which the discarded log was longer, and serves only after that. With 100,000 such leaves, a debug build on a busy host served after 4.5 s with one shard and 3.3 s with eight, in one run each that also restarted two members.

## What remains: an older snapshot

A snapshot that holds the reported head, but not a later revocation, passes for the current disks. Take an execution in which that snapshot is the last state before the rollback, and one in which a revocation follows it and its writer never calls again.
The snapshot, the fenced disks, the records and all later requests are the same bytes in both, and the first must serve. So no rule of the nodes can close it.
If that writer does call, and its head is beyond the bound, it fences the cell. Within the bound only the writer fails. Hashes in the record would close that part, at the cost above; it was not built.
`test_intermediate_snapshot_with_the_reported_head_does_not_pass_as_current` is expected to fail.

A second model checked this argument: it holds for a write that nobody reports, but did not for [a head of a later report](later-reports.md), and the record's hashes remain a
fix to try for a writer that calls within the bound.
