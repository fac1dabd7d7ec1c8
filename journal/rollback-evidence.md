# A recovery ignored or forgot its evidence of a rollback

Found twice by an independent model, also on the programs of 0.4.0. Each case reported a time after a lost revocation, so the runbook left that user allowed.

- **A recovery** reported its last leaf although two disks had another history, or although only the hosts that it did not continue from were fenced.
- **A restore** reported the last leaf of a rolled-back backup, after the same directory had recovered that cell from its fence.

## Cause

Only the fence of a source host withheld the time, and a recovery kept no record of it.

## Fix

One rule: any fenced host, even with an empty disk, and any disk whose log is not proven to be a prefix or an extension of the chosen one, withholds the time of every shard that has shared that cell.
The recovery records those shards in `losses.toml`, with the first epoch of its generation. A restore reports every head of an earlier epoch as rolled back, also after the confirmation.

| Option | Why not |
| --- | --- |
| Count only a fork of committed leaves | A disk's last acknowledged write may look uncommitted. |
| Write `node-ID.fenced` for the old members | On loopback that fences a node, on evidence that may be only a missing proof. |

## Cost

A deposed leader's uncommitted leaves, or a lagging disk without its second survey, also withhold the time. So do backups from before the rollback, which nothing dates. No format changes.

Only a recovery with `--yes` records its evidence, and only in its own directory.

## Tests

`test_recovery_from_one_side_of_a_fork_gives_no_time_to_it_or_to_a_later_restore` and `test_fence_of_another_host_withholds_the_time_of_a_recovery`, in `tests/python/test_loss_times.py`.
