# Returning voters truncated the last copies of a segment

Found by an independent model. Release 0.4.0 has it too. It extends [last-copies-of-segments](last-copies-of-segments.md).

## How it showed

Five voters crashed in turn, each before a checkpoint covered a sealed segment, and healing replaced them before any successor had copied it. All five returned with the
whole file, and cut it to 16 bytes within 15 s. `history` and a backup then failed for good.

## Cause

A start cuts the log to its checkpoint, because the WAL has the later entries. A retired voter discards that WAL without waiting for its replay.

## Fix

Before it cuts the log, every start keeps the segments that were sealed beyond the checkpoint in `log.previous`. It copies the one in which the checkpoint lies, and renames the others.
As after a reset, a file returns only if it has its segment's root, and is deleted once the log has a verified copy below a checkpoint. The voters then fetch it from the spare.

| Option | Why not |
| --- | --- |
| A checkpoint before the identity changes | A retired key would outlive a stuck replay. A spare's restart and a corrupt WAL would still lose the leaves. |
| Keep them only when the WAL is discarded | The start before that one has cut the log, and did not know of its retirement. |

## Cost and limits

A start copies and syncs at most one segment for each shard that has sealed one since its checkpoint. The files take their space twice until the next checkpoint. No format changed.

A start keeps nothing of a shard beyond its equal share of the space above twice the disk's reserve, or if the copy fails, because the replay needs the space. Leaves that a power loss has dropped before their sync are only in the WAL.
A returned host offers a segment only after its snapshot. Two voters of five gave the segment up in that interval, and fetched it afterwards.

## Test

`segments_sealed_after_the_checkpoint_survive_a_restart_without_their_entries` in `crates/server/src/shards/tests/transfer.rs`.

## A regression

An independent model restarted 16 shards with 400 MiB free. Each shard took all the space above the reserve for its own, so their copies filled the disk, and the replay waited for good. The shards now divide that space.
`all_shards_together_leave_twice_the_reserve` tests only the arithmetic.
