# A partial backup kept a history that a restore had discarded

Found by reading, during [the review of partial backups](partial-backup-review.md).

## How it showed

The operator restored with `--last-complete`, or from an older location. The cell whose writes that discarded then went down, and a backup ran to the newer location.
It updated the other cells and kept that cell's discarded heads, so the next restore would bring back a discarded grant.

## Cause

Only a shard that answers proves that it extends the backup. A stale shard's head was kept without any check.

## Fix

A restore replaces every member. So a stale shard's head is kept only if a member of its manifest remains, or if the last restore began at that head.
The restore records its heads in `restored-heads.toml` for this. Otherwise the run exits with 3, and changes nothing.

Refusing every head from before a restore was rejected: a cell that is lost soon after an ordinary restore would then block the backup of the healthy cells.

## Tests

The two `partial_backup_keeps_no_head_that_*` tests in `crates/cli/tests/commands/partial_backup.rs` failed before the fix, because `heads.json` changed. A third covers the ordinary restore.
Their first version killed the retired nodes' ids, so no cell was down.

## Cost

The cluster directory has one more file. The first backup to a location needs every cell if all members of all cells were replaced since its last one, and if the restore ran in another copy of the directory or with release 0.2.0.
