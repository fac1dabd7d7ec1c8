# `add-cell` does not end after a shared archive has lost a segment

Found by an independent model. Release 0.2.0 has it too. **This is open.** No data is lost by it, and `--cancel` works.

## How it shows

The only copy of a segment is deleted from a shared archive. The new nodes stay at "old log segments to copy: 1", and the command ends with its timeout.

## Cause

A move [skips a segment](segments-by-hash.md) only if the new node's archive has an unusable object for it, and every source member lacks it too. An absent object does not count.

## Why it is not fixed

Counting an absent object is a one-line change, which was rejected by reading. A new node sees the same in these two executions: no object in its archive, and five sources that lack the segment.

1. The cells share an archive, which has lost the object. The move should end.
2. The sources use another archive, in which an unmount has exposed an outdated copy with the same identity. The move must wait, or the new cell never gets the segment.

`segments_of_a_default_archive_move_with_their_shard` requires that wait for files that are hidden for a while; ending that move deletes the sources' archives.
A fix needs each source's archive identity in its answer, which changes the peer protocol. It was not built.

## Procedure

The runbook has the operator create an empty object under the segment's name. That asserts the loss, and leads to the case of an unusable object.

## Tests

In `crates/cli/tests/commands/lost_segment.rs`, `segment_that_a_shared_archive_has_lost_does_not_block_a_move` is expected to fail.
`empty_object_in_place_of_a_lost_segment_lets_a_move_end` follows the procedure.

Another independent model followed the procedure's first wording with a stopped source member that still held the segment. A node replaced the empty object with the intact segment,
and the last step deleted that only copy. The procedure now starts all members first, and deletes only an object of size 0.
