# A segment counts as held only by its hash

[last-copies-of-segments](last-copies-of-segments.md) replaces the rule for giving a segment up: followers count too.

[unmounted-archive-directory](unmounted-archive-directory.md) records a stricter rule for an existing directory, which was undone.

## How it showed

Found by an independent model, on real processes, except for the last row, which it found by reading.

| Trigger | Result |
| --- | --- |
| `add-cell` or five replacements, with segments of a lost history in a shared archive | The new nodes did not copy those segments, and the only copies of 65,536 acknowledged leaves were deleted. |
| A discarded state, whose log had leaves that the cell then lost | The node skipped the new leaves at those indexes, served invalid proofs, and never started again. |
| An unmounted mount point that holds a stray file | Nodes archived below it and removed their copies. The mount hid them. |
| A copy of the archive from the middle of a backfill | It had the watermark's segment, so it passed for the current archive. |

## Archived segments

A listed name counted as a held segment. Now a segment is missing until this node has read the object and compared its root.
The existing backfill does that, and fetches the segment from a peer if it differs. `replace` and `add-cell` already wait for it.

| Option | Assessment |
| --- | --- |
| Verify only the 41 KB index | Not built. It tells histories apart, but a damaged object with an intact index would still replace five good copies. |
| Remember the result in the watermark's count | Not built. One conflicting segment would make every start read all later ones, and the count outlives a reset of the shard. |
| A file for each log, with the root of the history that it describes | Chosen. A node without it only reads the archive again. |

An upgrade adopts the segments below the watermark's count, because reading the whole archive would hold up a rolling restart.
Those were counted by name, so only the scrub finds a foreign one among them. A node that is added later verifies them all.
Data from before watermarks is verified in the background, and does not keep the node from being active after its first start.

## Kept leaves

A log that is longer than its state was not trusted any more. Truncating an open log at the first difference was not built: the
scrub, the backfill and the retention all assume that a log only grows. Instead a start never opens a log beyond its checkpoint,
and [a reset](read-errors.md) moves the files aside until a root verifies them.

Within one process, a failed snapshot can still leave leaves beyond the state. An entry's leaves are now compared with them, and
a peer must prove that it extends the whole local log. A difference stops the node, and its next start removes those leaves.

## The mount point

"Not empty" was taken as evidence of a mounted volume. A node now creates a missing archive directory only directly below a
mounted volume, in its data directory, or as a generation that a restore has added to an existing archive.

One case remains. If the configured directory itself exists on the wrong volume, and `/etc/fstab` does not list the right one,
a node that has never seen its archive has nothing that tells the two apart. The later mount hides the segments without destroying
them, and the node reports that.

## The watermark

A backfill archives the newest segment first, so later uploads did not raise the watermark. A shard now has a second entry for
the older segment that it archived last. Earlier releases read the list unchanged.

## What a second independent model found in the first version

| Find | Change | Test |
| --- | --- | --- |
| With little free space, archived segments were never verified, and an upgrade from format 2 stalled. | A verification needs no spare space. | `archived_segments_are_verified_without_spare_disk_space` |
| That upgrade waited at its third node until a peer had read the whole archive. | See above. | `first_start_on_data_without_watermarks_is_active_before_it_has_read_the_archive` |
| One flipped bit in the only copy, in a shared archive, blocked `add-cell` for good. | A move does not wait for an unusable object that every source member also lacks, in two equal rounds. The node logs it, and counts it as missing after the move. | `damaged_only_copy_in_a_shared_archive_does_not_block_a_move` |
| An interrupted copy left a short leaves file beside complete hashes, and it counted as held. The release had this too. | A listing compares the file's length with the end of its last tile. | `interrupted_copy_of_a_segment_with_complete_hashes_counts_as_missing` |
| `replace` timed out if the new node's archive directory did not exist. | A node that relies on no archived segment copies from its peers without a listing, and keeps the segments local. | `node_whose_archive_directory_is_missing_keeps_its_segments_local` |

`replace` still waits for a segment that no member holds, as it did before.

## Wrong guesses

- The first tests of a foreign segment passed without the fix. They used segment 0, of which an empty node has a file, so that
  it is always repaired. The same file hid a reusable segment 0 after a reset.
- Their next version forked the history in its first entry, which leaves all later segments equal.

## Tests

`archived_history.rs`, `leaves_of_a_lost_history_do_not_outlast_a_discarded_state` and
`entry_that_contradicts_a_leaf_beyond_the_state_stops_the_node_until_a_restart`, in the server's shard tests. All failed before the fix,
except `restart_and_upgrade_verify_no_archived_segment_again`, which guards the cost.

## Cost

- A new or emptied node reads a shared archive once, at `transfer_mib_per_second`, and `replace` and `add-cell` wait for that. So
  does a node whose data predates watermarks. It serves meanwhile.
- Each archived segment takes one more small synced write, and up to one more request. A start reads one tile of each local segment.
- An operator must create an archive directory that is not directly below a mount point.
- One new file for each shard, which earlier releases ignore. No wire change.
