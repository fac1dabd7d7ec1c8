# A new cell kept writes that its source had lost

An independent model suspected it by reading.

## How it showed

A new cell had copied three grants. Its source then lost them with three disks, was vouched for, and reused their indexes. The move finished with exit code 0, and the new cell allowed a lost grant. It had skipped the source's later entries at those indexes.

## Cause

The copy resumes by index. Comparing entries in `append_committed` would not help, because the source sends only those beyond the new member's cursor.

## Fix

A source whose moving shard has had a [reset](lost-filter-marks.md) sends its log roots with each report. A new member that three of them contradict stays `recovering`, refuses the handover and does not campaign. On empty disks, the new cell copies again.

## Test

`new_cell_that_copied_writes_which_its_source_lost_does_not_take_over`. With the fix, the run that first showed the bug ends with exit code 3, and the lost grant is denied.

## Limits

A new member that is over 512 entries ahead of its source finds no root to compare until the source catches up. So the runbook also says to empty the new cell's disks.
With 700 lost entries the handover was signed, the new cell never got the seal, and the shard stayed unavailable. `tests/python/test_known_moves.py` is expected to fail for that.

A new tester, also an independent model, showed the same for new members that have restarted from a checkpoint, because they keep no earlier roots. It saw no wrong answer.
Emptying all five new nodes and vouching for them let the move finish, and the runbook now says so. Untried: count a new member as behind while three source roots lie below its oldest own root.
