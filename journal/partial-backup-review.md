# Four bugs in the first partial backups

Found by an independent model, which tested [that fix](partial-backups.md) within minutes. The first was a regression.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A rolled-back cell had one fenced shard. The restore said that its sibling held every write, so step 6 left a revoked grant. | Only the fenced shard was stale. | Every shard of a cell with a fence is stale, also on nodes of 0.2.0, which fence one. |
| The backup before a restore saved nothing beside a rolled-back cell until its fourth run. | The first fork ended the run. | The command reports the fork, repeats without that cell, and still exits with 4. A conflict from a restore changes nothing. |
| After one preview of a healthy cluster, a later preview and the restore warned of nothing, and a revocation was lost. | Old findings stood for unreached shards. | A preview keeps only earlier findings of a loss. The restore warns of writes since the preview's time. |
| One damaged chunk of the partial backup blocked `--last-complete`, and the guide's repair then left no backup. | The newest backup had to verify, for its credential revocations. | Those are read from the intact chunks, with a warning. The complete heads are also an object of their own, and the guide's repair requires every cell. |

A run in which every shard was fenced had also stopped listing them in its JSON. That was my wrong correction of its text, "updated", which is now "unchanged".

## Tests

The last four in `crates/cli/tests/commands/partial_backup.rs` failed before these fixes. They use today's nodes, so for the first bug they cover a cell whose rollback the run proves, and not a fence of one shard.

## Limits

After `--last-complete`, the old location holds a discarded history. A backup there noticed that only if the formerly newer cell answered, until [a later fix](discarded-history-in-partial-backup.md).
