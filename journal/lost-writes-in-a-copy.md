# A new cell kept writes that its source had lost

Since [a later fix](diverged-source.md), every source sends its log roots.

An independent model suspected it by reading.

## How it showed

A new cell had copied three grants. Its source then lost them with three disks, was vouched for, and reused their indexes. The move finished with exit code 0, and the new cell allowed a lost grant. It had skipped the source's later entries at those indexes.

## Cause

The copy resumes by index. Comparing entries in `append_committed` would not help, because the source sends only those beyond the new member's cursor.

## Fix

A source whose moving shard has had a [reset](lost-filter-marks.md) sends its log roots with each report. A new member that three of them contradict stays `recovering`, refuses the handover and does not campaign. On empty disks, the new cell copies again.

## Test

`new_cell_that_copied_writes_which_its_source_lost_does_not_take_over`. With the fix, the run that first showed the bug ends with exit code 3, and the lost grant is denied.

## A copy that is far ahead, or has restarted

A new member keeps the roots of its last 512 entries, and none from before the checkpoint on which it started. The first fix found no root to compare for a source whose log ended before those.
With 700 lost entries the handover was signed, the new cell never got the seal, and the shard stayed unavailable. A new tester, also an independent model, showed the same for restarted members. Neither saw a wrong answer.

A member now also counts as `recovering` while the roots of three source members differ or lie before its oldest. Unlike a contradiction, that ends with the next equal root, because a healthy source may apply an entry later than its copy does.
Only a source that has had a reset sends roots, so no other move is affected.

`test_shard_is_not_handed_over_to_a_new_cell_that_is_far_ahead_of_its_recovered_source` was the expected failure, and now finishes the move on emptied disks. A unit test in `history_check.rs` covers the restart.
