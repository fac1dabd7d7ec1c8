# Nodes report failures, and clients do not hedge

Reports now also cover a node that is alive but slow: see [slow-nodes](slow-nodes.md).

## Problem

A client must leave a failed node within about 100 ms. [Hedges](hedging.md) did that for a busy client. A light client has one request in progress, so each late answer looks
like a failure, and 12,000 such clients [overload the cell](fleet-simulation.md#the-collapse-of-3582383). With three nodes left, a hedge cannot avoid the slow one anyway.

## Options

| Design | Result in simulation |
| --- | --- |
| Hedges with a budget for each client | 2 of 3 runs never recover from one slow host |
| Hedges only after 1 s | Recovers, with a herd p99 of up to 2.1 s |
| Only a timeout on silence | Check p99 of 1.5 to 1.7 s in a pause, a partition or a zone's failure |
| **A spare connection, whose node reports when the first is silent** | 0.1 to 0.2 s, with no duplicate request and no handshake. It doubles the connections |

A failed coordinator costs a simulated check 66 ms, or 132 ms in the first seconds, before the spare exists. If both nodes are isolated, it costs 1.7 s.
On machines, five headline runs had no retry at all, and a pause of 2 s moved about 750 of 1.1 million requests.

The [connect race](connection-racing.md) stays, with two zones and one delay that scales with the connect time. At first it spread a herd evenly only while zones were at most 3 ms apart:
at 15 ms, 77% of the clients took their own zone. [The third connect has returned](restored-load-tests.md).

## Failures

- **A refusal moved a client for good.** During the elections after a zone's failure, all nodes but the most advanced refuse some shards as `Lagging`. On machines, 13,000 refusals left one node with 22,000
  requests/s and its peers with 5,000, and the check p99 at 2.2 s for 4 s. The simulator had not shown it. A first period of lag now moves only the refused shards, and they return after 1 to 5 s.
- **That fix sent those shards to a spare that nobody watched**, and two in five spares had failed with the zone. The worst half second had a p99 of 1.8 s. With a watch in both directions it has 0.7 to 1.2 s, on other VMs.
- **New clients waited about 1.2 s on a node that was cut from its peers**, for as long as the cut lasted. We attribute it to the suspicion delay, which grows with a loaded connect time. Such a node now refuses. The herd's median second
  went from 1,122 to 204 ms at p99. A node that still hears one peer does not refuse, because then the whole cell may be waiting.
- **Two isolated nodes reported the three healthy ones as down**, a livelock in 1% of the simulator's seeds. A node without a quorum retracts its reports.
- **A congested node reported its peers**, which cost 15% of the goodput at 20 times the capacity. It now reports nobody.

## Open

When a zone returns during a herd, new clients reach its nodes before they have caught up, and the herd's p99 is about 1 s. Trying another zone after the first refusal did not help: 922 ms before and 1,147 ms after, on different VMs.
A greeting could tell the client that the node lags.

## An idle shard that never returned

The test of a hung disk timed out in 2 of 96 runs, before its disk hung. If a follower's connection closes, its leader probes it until it acknowledges an append.
A follower that already has the whole log gets none while the shard is idle, so it never counted as current, and the shard did not return to it.
A follower that matches the leader's last index now counts as current. The guess that the new rule for slow successors caused it was wrong.
