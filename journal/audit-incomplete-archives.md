# `audit --archive` was wrong both ways

[audit-node-reports.md](audit-node-reports.md) closes most of what this audit could not tell.

Found by an independent model. The audit passed overwritten indexes, bytes appended to a segment, and a lost newest segment or shard directory.
It also reported `dropped`, with exit code 4, while a rebuilt node refilled its archive.

## Cause

It read only the first 65,536 leaves of each file, and no index. And it assumed that nodes archive in ascending order, which a backfill does not.

## The fix

The audit now recomputes each index, and requires each file to end with its last leaf. For a missing segment it uses the one fact that the archive
records: an upload creates the index first, and a node finishes one upload before its next. An index without leaves, below a later segment, is
therefore a loss once a short wait has ruled out an upload in progress. A gap without an index, or a last index without leaves, is reported as
unverified with exit code 3. Missing newest segments keep exit code 0, and are counted in `unverified_leaf_count`.

## What it cannot tell

- A lost shard directory equals the archive of a node that has not archived yet. Telling them apart needs an earlier audit's `--state`, or the nodes'
  watermarks, which no client can read.
- A backfill's upload that takes longer than the wait, or whose node is down, still counts as `dropped`.
- A segment that is lost together with its index now gives exit code 3, where it gave 4. Segments after a gap are verified only once it is filled.

## Test

`audit_tells_a_damaged_archive_from_an_incomplete_one` failed before the fix, at its first case.

## Cost

One more read for each segment, and a wait of up to 30 s for each shard with an unfinished upload. Nodes ignore appended bytes, so an operator must
remove them. No format or protocol changes.

## What an independent model found in that fix

An archive that had lost all leaves and its first two indexes gave exit code 0, although later indexes existed. The audit looked only for the next segment's
index. It now looks for any later one, which costs one request for each complete segment after the last archived one.
`any_later_index_shows_that_a_segment_is_missing` failed before.

An altered segment after a missing one gave exit code 3, whereas 0.2.0 gave 4 for the gap. Such segments are now compared with their own indexes, which
the last case of `audit_tells_a_damaged_archive_from_an_incomplete_one` shows; it failed before. Each audit reads them again until the gap is filled. They are not compared
with a certified root, so an altered leaf whose index is missing or was rewritten to match still gives exit code 3.
