# A removal from an old copy of the directory revived a removed learner

Found by an independent model. Release 0.2.0 has it too.

## How it showed

Learner 12 was removed while cell 0 was down. With cell 1 down instead, an older copy of the directory removed learner 11. Both commands exited with 0, and signed
different lists of one version. A later `add-learner` from the copy spread the list that still had learner 12, which then served with its old `tls.pem`.

## Cause

`remove-learner` needs only the learner's cell, so the two commands had no node in common. [The check for a copy](copied-manifest.md) covered only `replace`.

## Fix

A removal, including that of a promoted learner, makes the same check before it signs. `add-learner` and `add-cell --cancel` already need every cell.
Requiring every cell for each removal was rejected, because a removal may be urgent.

## Test

`old_copy_of_the_directory_removes_no_learner_while_another_cell_is_down` in `crates/cli/tests/commands/member_changes.rs` failed before the fix.
Its first removal runs in the current directory while the other cell is down.

## Cost and what remains

The first removal from a copy needs three members of every cell, or the deletion of the stamp. No format or wire change.

The stamp covers only `manifest`. So it reveals neither a file system snapshot, nor an old `learners` that is put beside an untouched `manifest`, as by a tool that skips
unchanged files. A second stamp could reveal the latter; it was not tried.
