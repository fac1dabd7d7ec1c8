# An object that was copied over another was not synced

Found by an independent model, in a trace of a node's calls. It limits [moved-and-copied-directories](moved-and-copied-directories.md), and is partly fixed.

`cp` over a damaged or empty object keeps the inode. The directory's change time stays, so the background sync skips it, and a power loss could undo the repair.

A node now syncs an archived segment before it first counts it as held, also after it has found it damaged. That costs a new node a few syncs of clean files for each segment of a shared archive.
The test is `object_that_is_copied_over_a_damaged_one_is_synced_before_it_counts_as_held` in `crates/cli/tests/commands/lost_segment.rs`.

An overwritten object whose damage the node has not noticed, or which it does not read, is still left to the kernel's write-back. A `stat` of 500,000 files in each pass is too slow, and a rotation over them would come later than
that write-back. Neither was built. `pass_syncs_a_file_that_is_overwritten_in_place` in `archive_sync.rs` is expected to fail.
