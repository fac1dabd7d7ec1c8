# Rebuilding a replica

## Problem
A node's share is 333 million records and, after 35 days, 30 billion leaves. An empty node must
become active at 500,000 records/s or more, without stalling consensus, and must not trust what it
receives more than it can verify.

## Design
| Question | Options | Choice |
| --- | --- | --- |
| Who sends | The leader pushes a Raft snapshot; the receiver pulls from any peer | Pull. The receiver sets the rate, a request is its own resume point, and no data passes through the core thread. |
| What comes first | The whole log, replayed; the state and the duplicate window | State first. Replay takes time in proportion to all history. |
| A small gap | Always copy the state; replay the missing leaves | Replay, if they are fewer than 1/16 of the records and window leaves. The factor is an estimate and was not tuned. |
| A corrupt page under a write | Stop the process; repair the page; replace the shard's state | Replace the state. Peers have already applied that write, so they no longer have the page. |

A partly copied state is not kept across a restart or a change of source. The source's pinned
version is gone by then, and a shard is at most 1/21 of a node on 15 machines.

Review found one way to lose data: a rebuilt node is active before its backfill ends, so replacing
five members in quick succession could discard the only copies of old segments. A node's status now
reports its missing segments. The count is an upper bound from the moment a snapshot is installed,
so it never reads 0 before the backfill has looked. A metric was not enough: see [backfill](backfill.md).

## Measurements
`experiments/rebuild_benchmark.py` with 5 million grants: 6.19 million state records and 1.2 million
leaves on each of five nodes, which share one disk of a 32-core VM. 20,000 checks/s and 2,000
writes/s ran for 15 s from each start. Other work was running, so the rows are **not** comparable.

| Version | Load average | Rebuild, s | Node's CPU, s | Check p99 in a rebuild, ms | In a plain restart, ms |
| --- | --- | --- | --- | --- | --- |
| 4 snapshots at a time, 16 threads open shards | about 90 | 18.2, 24.5, 20.5 | 23, 21, 21 | 1196, 3359, 1434 | 999, 1081, 909 |
| 8 at a time, one thread for each shard | about 50 | 6.9, 8.1, 6.8 | 21, 22, 22 | 210, 561, 19 | 401, 11, 34 |
| The same, with data in tmpfs | about 110 | 16.5, 16.3, 18.7 | 20, 20, 20 | 1516, 999, 2736 | 6128, 2007, 5603 |

No answer was wrong. Two checks failed in the first restart of the last row, which took 10.5 s.

In one run of the first row, the snapshots took only 11 of the 20.5 s. The guess was that the rest
went to the fsyncs that create 64 empty shards, hence the second version. What that change gains by
itself is unknown, since the load fell at the same time. The third row was meant to separate the
shared disk from other causes of the p99, and shows only that CPU starvation dominates.

CPU time is the stable figure: 3.5 us a record on the receiver, including the leaves and its share
of the checks. SHA-256 is the largest item, 21% of the samples, because each record is hashed once
to verify its chunk and once more to build the tree. Checking only the final root would save about
half of that, but would find a bad source only after a whole shard.

With all five nodes on 9 shared cores and one disk, a rebuild of 2 million records raised the p99 of the same load by a factor of 2.1 to
3.0: from 23, 20 and 32 ms to 48, 42 and 96 ms. On separate machines it rose from 43 to 46 ms, so that was contention for the cores.
