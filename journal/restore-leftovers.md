# What a killed restore left behind blocked other commands

Found by an independent model, which killed `cluster restore --yes` at each step. The first effect was a regression of [an earlier fix](resumed-restore.md).

## How it showed

- After a kill between the commit and the members' manifests, `cluster up` exited with 3, and a second restore then refused the data directories.
- After a kill before the commit, the operator returned to the old disks. `replace` then retired a member and started its successor on the restore's data, where it waited forever.
  `add-learner` did likewise.

## Cause

Only a repeated restore performed the steps after the commit. And those two commands took an unused id for proof of an empty directory.

## Fix

`cluster up` finishes the commit if the restore's marker names the directory's manifest. `replace` and `add-learner` refuse such data before they sign, as `add-cell` does, and name the
directory to move away. They do not delete it, because in an old copy of the cluster directory it could be a real node's.

## Tests

`cluster_up_finishes_a_restore_that_fails_after_its_commit` in `crates/cli/tests/commands/durable_changes.rs`, and `new_node_does_not_start_on_the_data_of_an_abandoned_restore`
in `restore_guards.rs` beside it, failed with the earlier program.

## Two more, from another tester, also an independent model

- With a custom `data_directory` on loopback, the repeated restore refused its own half-built data. Such a directory now has a marker until the restore is complete, and
  a repetition moves its contents to a sibling. If the directory is a mount point, that move fails, and the operator must still empty it.
- By reading: a restore during an unfinished promotion listed a member and its learner at one address. The restore now removes that learner.

`interrupted_restore_into_custom_data_directories_can_be_repeated` and `restore_ends_an_unfinished_promotion` in `restore_guards.rs` failed with the earlier program.

## Limits

If the repeated restore is killed between its marker and its commit, a third one refuses until the first one's data is moved away.
