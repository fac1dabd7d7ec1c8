# A WAL on a volume of its own stopped revocations and grants

Found by an independent model, on real processes. Both are regressions from [unrepaired-damage.md](unrepaired-damage.md), after which
the fullest volume decided every write.

- With 11 MiB free on each WAL volume, 13 of 80 revocations succeeded, and a restart did not help. Checkpoints and the WAL's thread
  waited for space on that volume, and only they can recycle its segments.
- After a burst of writes, spare segments left a volume of 400 MiB below the reserve, so the cell refused grants indefinitely.

Writes now wait only for the volumes of the data directory and of `shards`. The volume of `wal` only decides whether growth is
refused, and its segments count as free there. Making the WAL's thread wait for its own volume was not built, because that thread
also releases segments.

`nearly_full_volume_of_the_wal_blocks_no_revocation_or_checkpoint` and `segments_of_the_wal_do_not_count_against_the_reserve` failed
before the fix. Both need user namespaces.

The cost: a node exits if a separate WAL volume cannot hold the next segment, as the release does. A WAL volume smaller than
`disk_reserve_mib` refuses growth. The disk metrics still show the fullest volume, with spare segments as used space.

A new tester, also an independent model, filled WAL volumes of 260 MiB with grants, after which three nodes could not start, as in 0.2.0. Live segments count as free, so the WAL's own growth refuses no grant.
Volumes of 1 GiB passed.

Closed segments that await a checkpoint now count as used, and only the spare ones and the active one as free. `segments_that_await_a_checkpoint_count_against_the_reserve` failed without that.
The cost is that a volume which is barely larger than the reserve refuses grants between checkpoints, under a heavy load.
