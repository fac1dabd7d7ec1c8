# A restore reported a document as trashed that never was

Found by an independent model, which tested [the cut](backup-cut.md).

## How it showed

A folder was untrashed while a backup fetched its heads, and a document then moved into it. The backup had the move but not the untrash, so after a restore a check
answered `trashed`, on which an application may purge the document.

## Cause

The restore gives each key its lowest value in the cut. A trash is the lowest for an allow, but descendants inherit it, and `trashed` is more than a denial.

## Fix

A document whose last status in the cut is an untrash leaves the trash, and gets the cycle as its parent, like one that moved. It is listed under `concurrent_moves` with its
real parent, which a second pass over the shard's log finds. That pass also leaves out documents that were not in the trash. A backup repeats its cut to avoid an untrash, as it does for a move.

## Test

`restore_trashes_no_document_that_entered_its_parent_after_the_untrash` in `crates/cli/tests/commands/backup_cut.rs` was an expected failure, and failed with the earlier program.
Another test had required `trashed` for a document that was trashed and untrashed within the cut, whose children had the same bug. It now requires a denial, and the listed move.

## Cost

The second pass reads a shard's log again if its cut has an untrash. The operator runs one `set-parent` instead of one `untrash`.
