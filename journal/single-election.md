# One election for each failover

## Problem

On 8 cores, with 30,000 writes/s and a herd of 5,000, the fault test's `herd-in-election` failed with "shard 15 had 2 elections; the
limit is 1". Nodes 1 and 5 had been killed. The shard's succession is 1, 5, 4, 3, 2, and node 4 led it at the end. No connection
between survivors closed. Elections are logged only at debug level, so the logs do not show which of the causes below occurred.

## Causes

Each is reproduced in virtual time in `consensus/tests/leadership.rs`.

1. **A transfer between survivors.** If the first live successor lacks an entry or loses two ticks, a later one wins. It then
   transferred the shard to the earlier one: a second interruption of writes, during the herd.
2. **Concurrent pre-votes.** raft-rs grants any number of pre-votes for one term, even as a pre-candidate. With three live nodes,
   two candidates always split the vote. The 50 ms between ranks prevents that only while no core thread loses ticks.
3. **A campaign just after a granted pre-vote.** Granting one does not restart the election timeout, with the same result.

## Changes and their effect

A temporary randomized test ran 60 seeds of 64 shards, with writes in flight at the failure. Each node was descheduled half of the
time, for 17 ms on average, and syncs were delayed. The changes are cumulative.

| Change | Shards with a second election, 1 node killed | 2 nodes killed | Slowest failover, 2 killed |
| --- | --- | --- | --- |
| none | 105 | 138 | 1,670 ms |
| transfer only to the first node of the succession | 2 | 39 | 1,670 ms |
| a pre-candidate yields to a longer log, or to an equal log with a lower rank | 0 | 15 | 830 ms |
| a follower defers its campaign for such a peer, once | 0 | 0 | 390 ms |

The cost is balance while a node is down: the most shards on one survivor rose from 17 to 20 with one node killed, and stayed at 24
with two. A survivor that lags at the time of the failure wins none of the shards, and no longer receives them afterwards.

## Rejected without a measurement

- **A longer delay between ranks** slows every failover in which the first successor lacks an entry, and only moves the threshold.
- **Delaying the transfer between survivors** keeps the second interruption, and no delay is known to outlast a herd.
- **Deferring on every pre-vote** lets a peer that reaches no majority block the only replica that can win.
