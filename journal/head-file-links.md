# Head files that lost heads or hid a fork

Found by an independent model.

## How it showed

1. Two configurations named one head file, one of them through a symbolic link. Of 100 pairs of concurrent grants, 45 lost a head.
2. A link to a head file that did not exist yet was replaced by a regular file, so the other client missed a rollback.
3. After a rollback, the head file was deleted and another process refilled it. A running agent took the larger, forked head for an
   extension of its own, and the next process allowed a revoked user.
4. A client adopted a higher manifest version with another history of members, in which a retired member counts again.

## Cause

1. The lock's path came from the configured name, while the write followed the link.
2. `metadata` follows links, and its `NotFound` was taken for a new path.
3. A merge skipped the proof if the smaller head was the one that this process had last stored. That assumes that the file only grows.
4. `is_successor_of` compared versions and epochs, but not `Cell::extends`, which nodes require. Files were compared only by version.

## Fix

1. The lock is beside the resolved file.
2. `resolve_regular_file` follows a dangling link. Cursors and every other atomically written file gain that too.
3. A stored head needs no proof only if this process has itself seen or linked that very head. `Client::flush` also reads the file
   when the client has no new head.
4. A node's manifest with a conflicting history is ignored, with a warning. A conflict between the head file and the manifest file
   or a running client is a file error, because neither side is known to be right.

The third needs many more proofs, so that nearly any other process's write between a proof and the lock would have restarted the
merge. But a larger stored head is kept whatever its proof says, so that proof now follows the write. An id in the file that changes
when it is created anew would have saved the proofs. It changes the format, and misses a file that is restored from a backup.

## Tests

`crates/client/tests/mock/shared_head_file.rs` has one for the links, one for the refilled file and two for the manifests. All
fail without the fix. In `head_merges.rs`, the case that skipped the proof now requires it.

## Cost

Processes that share a file fetch one consistency proof in each flush for each shard that another has advanced. I did not measure
that. A client cannot follow a restore from an outdated cluster directory until its head file is renamed and its manifest file
replaced. An independent model showed the same for a client that has adopted a manifest which only one node held, and which the
operator then abandoned. Release 0b3306c recovered from that by itself. Telling it from a retirement that took effect needs a
certified head of that epoch, and a client with only a manifest file has none, so it stays on the safe side. No format changes.
