# A backup that proved a rollback did not fence it

Found by an independent model.

## How it showed

All five disks of a cell were rolled back to before the last backup. `cluster backup` exited with 4 and saved no evidence. The cell was fenced
only if the client's background report happened to finish before the process exited, and otherwise kept allowing a revoked grant.

## Cause

The client commands save and report evidence after their operation. The backup has a client of its own, and did neither.

## Fix

The command saves the evidence in the cluster directory, reports it, waits for the cell's decision and prints it. Its error says when to use a new location,
because a history that was discarded on purpose gives the same error.

## Test

`backup_that_proves_a_rollback_fences_and_the_next_one_updates_the_other_cell` in `crates/cli/tests/commands/partial_backup.rs` failed with the earlier program.

## Cost

The failing command lasts up to one more `--timeout`.
