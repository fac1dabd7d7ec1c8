# A recovery dropped a surviving revocation without a word

Found by an independent model, in two forms, and in a third that lost only the time to repeat from.

## How it showed

- All disks were rolled back past a revocation, and the cell took 5,000 more writes. The operator put two newer disks back. The preview reported no conflict, and the revoked user was allowed.
- The only disk with a revocation had one flipped bit in its checkpoint. The preview omitted that disk.
- A snapshot from between a rollback and its fence was put back. The preview ignored the host's fence, and gave too late a time of the last write.

## Cause

The absence of a proven conflict counted as agreement. A survey samples the roots of its log, sparsely far from its end, so it had none inside the short fork. A damaged store had no survey at all, like an empty one.

## Fix

Without `--from-nodes`, every disk must be empty or proven contained: the chosen log has that disk's root at that disk's size. With the option, the preview lists the others as `conflicting_nodes`, `unproven_nodes` or `damaged_nodes`.

- The command surveys a local disk again at the other disks' sizes. For other hosts it prints the `--sizes` of that second survey. Disks with one head share their roots.
- Opening a corrupt store resets it, and `--yes` surveys again. So damage is inferred from what remains: a WAL that is ahead of the replayed store, the leaves from before a reset, or a WAL that was set aside.
  Empty files do not count: a test once failed because emptied nodes were named as damaged, which a stop during a store's creation causes.
- A disk gives no time of the last write if its host has the fence marker of any member. The first attempt counted the disk itself as fenced, and six tests showed that
  the runbook's return of all current disks then needed `--from-nodes`, although there was nothing to choose.

| Option | Why not |
| --- | --- |
| Compare Raft positions | A cell uses terms and indexes again after a rollback. |
| One survey with enough roots | Only the newest disk has the hashes after a lagging disk's last sample, so it would need a root for every leaf of the lag. |
| Rebuild a damaged state from its log | Not built. It would keep the write, but replays the shard's whole history, part of which is archived. |

## Cost

A disk that lags by 64 leaves or more usually needs a second survey of the newest one, or the choice. A damaged disk needs the choice even if it held nothing newer, and its writes are still lost; the operator now learns that.
A newer disk that is put back on a fenced host has no time of the last write. The `survey` file has a new field, so one of 0.4.0 is refused.

A disk that was emptied leaves no such evidence. The preview's general warning covers it.

## A corrupt WAL after a restart

The first fix assumed that a restart on a reset WAL leaves no evidence either, and marked only shards with a checkpoint. Another independent model showed both omissions.
A voter's new WAL lists the shards that have not completed log recovery. So `wal.damaged` now counts for those, and for every shard before that WAL has an owner.

## Tests

`tests/python/test_recovery_containment.py`.
