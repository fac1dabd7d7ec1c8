# Damage that went unrepaired, or stopped the node

[wal-volume.md](wal-volume.md) replaces how the volume of `wal` counts.

Found by an independent model, on real processes or by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Flipped bits in `pages` and in a sealed hashes file survived 12 scrub passes. A directory archive had the same gap. | Those reads came from the kernel's cache, and kept the files there. | Each is evicted first. |
| A node whose oldest WAL segment was missing reported a repair, and exited two segments later. | The allocator took `NotFound` for a fatal error when it released the segment. | A missing segment counts as released. |
| One flipped bit in the archive's `identity` kept the node out of `active`. | Any difference meant another archive. | An object that fails its checksum, and still has the node's identifier or that identifier's checksum, is rewritten. |
| A catch-up on a nearly full disk ended the process. | Only snapshots and checkpoints checked the free space. | The WAL and the apply threads wait for space, beside what the checkpoints in progress need. |
| A full volume below the data directory went unnoticed. | Only the directory itself was measured. | The fullest of it, `wal` and `shards` counts. |

The page file is evicted once for each pass. Evicting each page before its read was not built, because the kernel need not drop a
part of a large folio.

An identity that is damaged in both parts is not rewritten, because it could be another archive's. The runbook's copy repairs it.

A node whose backlog does not fit cannot answer checks, whatever it does: it must apply every write in order. It now stays up,
leaves its shards to the other four, and resumes when an operator frees space.

## Tests

Each failed before the fix: `scrub.rs` in the command tests, `scrub_reads_hashes_and_archived_leaves_from_the_device`,
`release_of_a_missing_segment_does_not_fail_later_syncs`, `catch_up_that_does_not_fit_waits_for_space` and
`nearly_full_volume_of_the_wal_refuses_growth`. The last two need user namespaces. The tests of the eviction count a thread's
reads from the device, so they show nothing on tmpfs.

## Cost

During a shard's page scrub, reads that miss the node's own cache go to the device until the pass has reloaded those pages. A full
disk stops taking revocations 8 MiB earlier.
