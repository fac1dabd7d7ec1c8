# When a rebuilt replica is active

## Problem

The fault model counts a disk as bad until its replica is active, and a rebuilt replica was active before
its backfill. Wiping nodes 1 and 2, then 3 and 4, then 5, each time after all five were active, destroyed
37 of 45 segments ([fault test](fault-test.md)). `consecutive_wipes_of_active_nodes_lose_no_log_segment`
repeats that on real processes, and fails without the rule below. Its first version passed without the fix:
it restarted all nodes, which then sent Raft entries from their WALs instead of a snapshot.

## Options

Only the last was built, so the others have no measurements.

| Option | Drawback |
| --- | --- |
| Always backfill before activation | Every rebuild takes time in proportion to all history: 35 days of leaves are 4.5 TB, or 9 hours at 128 MiB/s. |
| Install a snapshot only if three peers hold its gap, and else fetch the gap first | Unsafe: a backup taken during a backfill brings the gap back without any snapshot. Segments fetched before the checkpoint are also discarded by a restart, and cannot be archived. |
| The same check after every start, as a third gate before signing | With a zone down, a process restart during a backfill would stop the cell until the backfill ends. |
| The same check after every start, snapshot and detected damage, deciding only the reported state | One more state, `backfilling`. |

Refusing to sign protects no segment. What protects it is that operators, readiness probes and
`cluster replace` do not treat the disk as good. The last two options keep a disk bad for equally long,
and the last keeps the cell available meanwhile. `active` is therefore stricter than "past both gates".

One or two lost disks in a healthy cell still need no backfill to become active, since three peers confirm.
A third loss before those backfills end does. `replication_check.rs` has the argument, including why a
confirmation needs no expiry.

## Details that the first idea missed

- The search for missing segments assumed that an unreachable archive is complete. A node in that
  situation now confirms nothing and is not active.
- A snapshot extends the log before it is installed, and can still fail afterwards. The inventory is
  invalidated around that step, not at the installation.
- A segment that is lost everywhere would keep all five `backfilling` forever, and block replacements.
  One round of four negative answers does not prove a loss, because a copy can move to a peer that has
  already answered. Two equal rounds from the same processes do.
