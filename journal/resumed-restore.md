# A resumed restore reused keys, or had no data

Found by an independent model. Both were regressions of [the fix for an interrupted restore](restore-after-commit.md).

## How it showed

`cluster restore --yes` was killed after its commit.

- Its members were deployed, took a write and were lost. A second restore of the same backup gave out the same keys and epoch, so a
  client that had seen the write fenced the shard.
- The operator moved the data directories away, as the guide says. The repeated command exited with 0, and its members had no data.

## Cause

The repeated command finished the committed generation if no member had run from the cluster directory and the keys were still there.
That proves neither that no copy has run elsewhere, nor that the data exists.

## Fix

The repeated command always starts another generation, with new ids, keys and epoch. The marker now only excuses the unused data of the
interrupted run from the check for empty data directories. That data is not deleted.

A restore that is killed *before* its commit is repeated with the same ids and epoch, and its members' directories could be complete too.
They now get their `manifest` only after the commit, so none can start.

## Tests

`restore_that_fails_after_its_commit_is_finished_by_repeating_it` and
`repeated_restore_rebuilds_the_data_that_was_moved_away_after_its_commit` in `crates/cli/tests/commands/durable_changes.rs` failed before
the fix. The first had required the same manifest, which was the bug.
`members_of_a_restore_that_fails_before_its_commit_have_no_manifest_to_start_with` also failed before its fix.

## Cost and limits

The repetition builds the data again. By reading, it refuses a loopback node's own `data_directory` until that is emptied.

A new tester, also an independent model, found two further effects. After a kill between the commit and the members' manifests, `cluster up` exits with 3 until the restore is repeated, where 0.2.0 started.
And if a killed restore is never repeated, `replace` and `add-learner` start a node on its leftover data and stay stuck, as in 0.2.0. Both are [fixed](restore-leftovers.md).
