# One lost cell cost the other cells' writes, and every credential revocation

Found by an independent model.

## How it showed

With one of two cells down, every `cluster backup` failed. The restore that the lost cell needed then returned the healthy cell to the last
backup too, without saying so: a revoked grant was allowed again, and a revoked credential wrote.

## Cause

A backup took one failed head for the failure of all, unless the shard was fenced. A restore read only the backup, and never compared it with the cluster.

## Fix

- An unavailable shard keeps its previous head, as a fenced one does. A run waits for it once. A cut during which a shard stops answering is discarded.
- Such a partial backup is not of one instant, so restoring it by default would undo [the cut](backup-cut.md). Its cut names the last complete backup, and
  `restore` requires `--keep-newer-shards` or `--last-complete`. Both apply the newest backup's credential revocations, marks and notices.
- `credential revoke` first records the id in the cluster directory, and a restore applies those ids.
- The preview saves each reachable shard's certified head. The preview and `--yes` name the shards whose heads the backup lacks, and those never compared.

A review of the design, by another model, found four flaws before any code existed. A cut is named by its heads, so a partial run beside an idle cell would have
replaced the complete cut; such a run now stores nothing, and a stale shard's cut leaves are carried forward. The second fetch's fenced shards were ignored. Step 6
from the oldest time would have repeated untrashes on newer shards, so the times are separate. And a preview that trusted the backup's heads could have fenced a cell.

## Tests

`crates/cli/tests/commands/partial_backup.rs`. All five failed with the earlier program.

## Cost and limits

A partial backup's cut has two more fields; a complete one's is unchanged. A script that restores a backup with a fenced shard needs one of the two options.
A partial run lasts its whole `--timeout`. The preview now writes one file, and waits up to its `--timeout` for a cell that listens but does not certify.
A cell that fails while its leaves are copied still fails that run, and the next one is partial. A first backup needs every cell.
A `credential revoke` that fails is still applied by a later restore. `--yes` prints what it discards, but does not refuse.
