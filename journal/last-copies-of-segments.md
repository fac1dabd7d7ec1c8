# Healing retired the last copies of old log segments

Found by an independent model, on the programs of 0.4.0.

## How it showed

Five voters with default archives crashed in turn, each before its predecessor's successor had finished its backfill. No disk was damaged, and all five hosts
returned as spares. The new voters lacked five segments, asked only each other, and became `active`. `remove-spare` said that each spare's data may be deleted.
`history` and a first backup then failed.

## Cause

Three places took "the cell" for its five members: the sources of a backfill, the rule for giving a segment up, and the removal, which looked at no segment.
That was true while only `cluster replace` retired a voter, because that command waits for the backfill.

## Fix

- **Sources.** A member that no member can serve asks the cell's spares and learners. A follower's host may run under any of its identities, so that connection accepts any
  certified node at its address. Only leaves are read from it, and each is verified against the member's own log.
- **Giving up.** A member needs, besides its four peers, the answer of every enrolled host that was a member, and no answering follower may hold the segment.
  A new follower, or a roster that a start has yet to load, withdraws the decision.
- **Moves.** A new cell cannot ask its source's followers. So a member tells any node that is no member only of the segments before its first undecided one, in
  the existing `sealed_count`. No message changed.
- **Removal.** `remove-spare` and `remove-learner` wait until three voters are `active` or lack nothing, and while the host lacks fewer segments than every voter.
  If every voter still lacks one, the command says to keep the data, as `replace` does. `--accept-segment-loss` skips the wait, for a dead host or a suspected key.

| Option | Assessment |
| --- | --- |
| Healing waits for the backfill | Not built. A voter that has crashed provides no segment whether it is replaced or not, so the cell would only lose its quorum. A slow or crowded voter stays a source as a spare. |
| Every silent follower prevents giving up | Not built. An empty spare closes the connection, which looks like silence, and one dead learner would keep a cell `backfilling`. Such a host is still asked, and its removal warns. |
| Accept any identity on every transfer connection to a follower's id | Built first, and withdrawn. A retired member's id is also a follower's, and may be the source of a *snapshot*, whose head is trusted. |

## Other paths that release a host's data

| Path | Result |
| --- | --- |
| `cluster replace` | It removes the host first, for a suspected key, and says that the data may be deleted only once the successor lacks nothing. A test now returns a segment from such data. |
| A spare's claim | It is permanent, and only a spare without data accepts one. A retired voter stays in its cell, and keeps its shards. |
| The end of a move | It waits until the new cell lacks only what the source has given up, which now includes the source's followers. |

## Cost

If no voter holds a segment and a former voter is down, all voters stay `backfilling` until it returns or is removed. They serve and heal meanwhile, but `cluster replace` and
`add-cell` refuse to begin. A removal waits for a running backfill. Voters of 0.4.0 give segments up as before, until they are restarted with this release.

## Tests

`lost_segment.rs` has a retired voter with the only copy, which returns or is given up. `shards/tests/replication_check.rs` has the rule for each kind of follower.
