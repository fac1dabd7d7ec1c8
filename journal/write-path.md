# Pacing Raft's frames, syncs and hand-offs

## Problem

On 15 VMs at 30,000 writes/s, the core thread was 65% busy, 40% of that in waking other threads and sending frames, at about 50 us each.
Entries held 1.8 writes. The loop flushed after every input, so nearly every write paid for its own forward, appends, WAL records,
acknowledgements and commit hints. My first benchmark had hidden this: it flushed once a millisecond.

## Method

`cargo run --release -p freshledger-replica --example consensus_cost [SPACING_MAX_US]` runs one cell's drivers in virtual time: 64 uniform shards,
Poisson arrivals of 120-byte commands, a 2 ms round trip, a 0.5 ms sync, and a flush within 50 us of any input. Counts and latencies are
deterministic. Latency ends when the coordinator has applied the write. It has no certification, whose frames would carry deferred messages
sooner, and flushes cost no time, so the unpaced counts are above what a saturated real node shows.

## Each change by itself

10,000 writes/s in a cell with a zone down, at a spacing of 2 ms. Rates are for one node and one second.

| Change | frames | WAL records | syncs | apply hand-offs | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 13,990 | 7,824 | 1,995 | 4,191 | 4.75 | 5.0 |
| A: a leader appends for all its shards together | 5,477 | 1,509 | 1,457 | 1,481 | 5.25 | 6.85 |
| B: forwards wait for another frame | 10,537 | 6,133 | 1,993 | 3,979 | 4.8 | 5.3 |
| C: commit hints wait for another frame | 10,974 | 7,824 | 1,995 | 4,266 | 4.85 | 5.4 |
| **A, B and C (chosen)** | 2,278 | 1,491 | 1,321 | 844 | 6.9 | 8.5 |
| A, B, C, and acknowledgements wait too | 1,411 | 1,458 | 1,317 | 1,022 | 7.25 | 11.65 |

Deferring acknowledgements saves 4% of a core at 50 us a frame and costs 3 ms at p99, a fifth of the write budget. It is
`experiments/deferred-acknowledgements.patch`. Sending the commit hint at once to peers that forwarded a write was not built: under
load every batch holds writes of every peer, so it equals dropping C.

## The spacing

| spacing | zone down, 10,000/s: frames | p99 ms | five nodes, 200,000/s: frames | entries | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 0 | 13,990 | 5.0 | 69,705 | 31,194 | 5.4 |
| 1 ms | 3,856 | 6.5 | 7,986 | 12,387 | 6.45 |
| 2 ms | 2,278 | 8.5 | 4,856 | 6,584 | 8.9 |
| up to 4 ms | 1,544 | 10.45 | 2,793 | 3,421 | 11.4 |

No constant suits both loads. The first version grew linearly to 2 ms, which also put a small delay on a single sequential writer, and the
runtime's timers round that up to 1 ms. The spacing is now zero up to 1,280 commands/s and then grows with the square root of the rate, to at most 4 ms.
At 100 writes/s every count and latency is the same as without pacing.

With that rule the driver takes 5.1, 8.1 and 9.0% of a core on each node at 200,000 writes/s, against 46, 53 and 58% unpaced (alternating runs,
wall time, on a shared machine with a load average of 150 on 32 cores). Its profile is flat: copies are 10% and nothing else but the allocator exceeds 5%.

## Roofline of a write's replication

For the whole cell, with the final rule. System calls are computed as two for a frame and three for a sync (write, fdatasync, mark), without wake-ups.

| For each write | floor | zone down, 10,000/s | five nodes, 200,000/s |
| --- | --- | --- | --- |
| bytes sent | one copy to each follower, and the forward: 331 or 595 | 608 | 641 |
| driver CPU | raft-rs's 10 us an entry on five replicas, so 0.85 us at 11.7 writes an entry | 7 to 11 us | 1.3 to 2.3 us |
| frames | falls with the spacing | 0.74 (was 4.2) | 0.07 (was 1.7) |
| syncs | one for each node and spacing: 0.15 or 0.006 | 0.42 (was 0.60) | 0.018 (was 0.05) |
| system calls | | 2.7 (was 10) | 0.19 (was 3.6) |
| latency to apply | two round trips and a sync: 4.5 ms | p50 6.7 ms | p50 8.7 ms |

Syncs are three times their floor, because each leader's batch arrives at its own time. Aligning the leaders' phases would close that; it was not built.
Certification adds a third round trip.

## Not measured

Six alternating runs on five real local processes were unusable: at a load average of 160 to 200 the median write took between 74 ms and 2.9 s, and the
ranges of the two settings overlapped. The gain on real machines has to come from the cluster benchmark.
