# A restore or a recovery reported a time after writes that it lacked

[A later entry](rollback-evidence.md) widens the evidence of a rollback beyond a fence.

Found five times by independent models, on the programs of 0.4.0. The operator repeats the revocations since the reported time, so each case left a revoked user allowed.

| Trigger | Result |
| --- | --- |
| A backup ran between a recovery and the repetition of its lost writes. | `last_write_time` was 4 s after a revocation that the backup lacked. |
| The same after a plain restore, whose manifest states no loss. | The same, without `needs_confirmation`. |
| Such a backup was followed by a partial one, after the confirmation. | The restore took the newer manifest, and certified a live document as deleted. |
| A rollback preceded `add-cell`, and a client then fenced one of the cells. | The restore and the recovery omitted the other cell's shards. |
| `restore --yes` ran without a preview, after a fence that no backup had met. | It printed a time. |

A search for the same mistake found it in a second recovery, both before the first is confirmed and from a disk that precedes the repeated writes.

## Cause

The time came from a log's last leaf. That bounds the loss only if the log has every earlier write, and only one exception was known: a recorded fence of the shard's present cell.

## Fix

One rule: a shard is *incomplete* from a rollback, or from the start of any generation, until `cluster recover --confirm`. Its leaves bound no loss meanwhile, and its restore withholds inherited deletions.

- Every restore and recovery needs that confirmation. `losses.toml` in the cluster directory has the times that were reported since the last one, and the heads at each.
- A restore finds the last generation in each shard's log, by its root-signed activation. It counts as confirmed only if the head's *own* manifest says so, or a recorded head covers it. So a missing record gives no time, never a late one.
- A recovery reports the earlier of its last leaf and the recorded time. It gives none for a head below the last confirmed one, or for a stated loss without a record.
- A fence counts for every shard that has shared a cell with the fenced one. A recovery lists those among its `shards`, so the runbook's step and its scripts cover them.
- A restore also reads `node-ID.fenced` in the nodes' directories.

| Option | Assessment |
| --- | --- |
| Set the manifest's bit in every restore | Not built. A complete backup loses no move before a deletion, so it would withhold true deletions. A manifest from before `cluster upgrade` cannot hold it. |
| Let the backup command record the state | Not built. It misses the backups of 0.4.0, and fails unsafely from another copy of the directory. |
| Report the last leaf before the generation | Not built. It is too late if that generation began on a fenced disk, which no log records. |

## Cost

- One more step after a plain restore. Without it, and for a cluster that 0.4.0 has restored, a later restore has only `last_write_time_max`.
- A confirmation needs every cell even if no manifest changes.
- After `add-cell`, a fence makes the time of both cells unknown, although the rollback may have followed the move.
- No format of a node or a backup changes.

## What remains

- A rollback that no client has proven, or whose fenced hosts are gone, leaves the same backup and directory as a history in which the lost write was never sent. No restore can tell them apart.
- A recovery reads no log, so it misses an unconfirmed plain restore that only another directory has recorded.

## Tests

`tests/python/test_loss_times.py` runs all twelve pairs of two losses against a model of the application's records, and the other triggers.
One assertion in `restore_after_rollback.rs` had expected the late time.
