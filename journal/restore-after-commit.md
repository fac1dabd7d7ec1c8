# A restore that was killed after its commit could not be repeated

[Resumed restores](resumed-restore.md) replaces this fix: the repeated command now starts another generation.

Found by an independent model.

## How it showed

`cluster restore --yes` was killed just after it had saved `manifest`. The repeated command refused the new members' data directories as
not empty, and a learner kept the old manifest and never served.

## Cause

The learners' and clients' files follow the commit, and a repetition counted as a new restore of the new generation.

## Fix

A marker file with the new manifest and the backup's heads is written before the commit, and removed after the last step. A repeated
command performs only the remaining steps if the marker matches, no new member has run here, and all their keys are still here. Without
the last two conditions, a forgotten marker could bring back the first state of a generation that has since served. Saving `manifest`
last was rejected, because a repetition would then sign other keys under a version that clients already hold.

## Test

`restore_that_fails_after_its_commit_is_finished_by_repeating_it` in `crates/cli/tests/commands/durable_changes.rs` failed before the fix.

## Cost

One temporary file in the cluster directory. No format or wire change.
