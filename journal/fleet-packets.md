# The fleet's packets and wake-ups

## Problem

The fleet [doubles or triples a restore's wait](restore-waits.md). A node that took 10,000 requests/s received 44,000 TCP segments/s and used 3.4 cores, against
[a roofline](roofline.md) of 20,000 segments. We expected that removing packets and wake-ups would shorten every trip. **On one cell it did not.**

## Method

One cell of 8-core VMs with a zone down: 21 shards, 4 million records, 10,000 writes/s from 12,000 clients, and 400 restores/s of 85 checks. Four machines sent the load.
A fifth, **quiet** one sent a fifth of the restores and nothing else. Separate processes timed bare UDP round trips.

Steal changed the herd's median by a factor of two between consecutive runs. So [the variants](../experiments/fleet-packet-switches.patch) alternated every 1.5 s within each run.
Only figures of one run compare, and differences of 1 to 2 ms at the median are near the noise. The client verified every answer, but the script kept only latencies, not the counts of failed or wrong calls.
Times are in ms, and steal is the mean of the three nodes, in cores.

## Counts

At 150,000 checks/s, about 10,000 requests/s for each node:

| For each node | Measured | Explanation |
| --- | --- | --- |
| Packets received | 25,000/s | 2 for each request, which is the roofline. The rest are from peers, the herd and the probes |
| Packets sent | 16,000/s | 1 for each request, and the same rest |
| Packets of the VMs' tunnel | 8,000/s in, 12,000 out | It uses TCP too, so the host's segment counters include them |
| Client threads | 1.55 cores, 7,000 wake-ups/s | A quarter is in the kernel. No function has more than 4% of the process's samples |
| Core thread | 0.45 cores, 3,200 wake-ups/s | |
| Apply threads | 0.42 cores, 1,900 wake-ups/s | |
| The whole VM | 3.8 cores, 82,000 context switches/s | [The same requests without any work](../experiments/fleet-traffic) cost 1.4 to 1.6 cores and 52,000 to 83,000 switches |

A capture on loopback showed one packet for each request and each response, one acknowledgement from the client, and a notice for fewer than 1% of the requests.
A request that takes over 40 ms costs the node up to two more acknowledgements. A frame to a peer costs 0.7, because those connections carry data in one direction.

It also showed a defect. A restore that awaits the greeting sent its hello in a packet of its own, and the node then acknowledged the request at once.
The hello now waits for the request. The gain in latency was not measured.

## Where the time goes

| Median | Herd alone | With 133,000 checks/s |
| --- | --- | --- |
| Steal | 0.1 | 0.7 |
| Bare trip to a node, and between nodes | 1.4, 1.4 | 2.5, 3.0 |
| TCP, TLS and building the request | 5.3 | 9.8 |
| The wait for the core thread, and for the round's start | 0.2, 0.0 | 0.5, 0.9 |
| **The round** | 1.8 | 8.0 |
| The wait for a client thread, and the proofs | 0.1 | 1.3 |
| The whole restore | 12.0 | 29.6 |
| The same from the quiet machine | 12.2 | 27.9 |

A trace of 2,000 signatures in another run divides a signer's mean of 6.0 ms into 3.8 for the trip, 2.0 for its partner's floors, and 0.3 for applying. The round waits for the slower of two.
So it consists of three hops between loaded nodes, and nearly none of it is work.

The load machines add up to 7 ms to the median, and more to the tail when they lose a core to steal: the p99 of the run above was 101 from them, and 67 from the quiet machine.
Each used 3.1 cores for 7,500 requests/s.

## What was built

| Change | Removes | By itself, in one run of six cycles: median time in the node |
| --- | --- | --- |
| none | | 11.1 |
| A: only other restores count toward the spacing and the pipeline of a restore's round | the wait for the round's start, from 1.0 to 0.0 | 9.5 |
| B: the core passes a round's restores to the client threads first | the wait for a client thread, from 1.3 to 0.1 | 9.2 |
| both | | 8.5 |

These are all runs that had both beside a baseline. The switch for A started a round for every restore. The product also spaces restores from each other, so that an instant herd keeps its batches.

| Checks/s | Cycles | Baseline | Steal | Herd p50, p99 before | After | Check p50 before, after |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 3 | none | 0.3 | 22.9, 63 | 23.9, 60, with Reno between peers | 14.8, 15.6 |
| 150,000 | 6 | none | 0.7 | 34.7, 73 | 31.7, 70 | 22.1, 21.0 |
| 150,000 | 6 | none | 0.8 | 31.2, 192 | 26.7, 132 | 22.1, 19.6 |
| 112,000, from three load machines | 5 | none | 0.8 | 24.7, 60 | 24.8, 72 | 15.2, 17.3 |
| 133,000 | 12 | none | 0.7 | 29.6, 101 | 27.6, 96 | 19.9, 20.0 |
| 83,000 | 10 | none | 1.0 | 27.9, 68 | 26.3, 65 | 20.5, 20.8 |
| 83,000 | 9 | none | 0.9 | 30.3, 197 | 30.9, 147 | 20.1, 23.7 |
| 83,000 | 10 | B | 1.6 | 46.9, 153 | 39.3, 124 | 36.4, 32.0 |
| 83,000 | 10 | B | 0.4 | 19.4, 43 | 18.6, 45 | 11.8, 12.3 |

Over the first seven rows, the herd's median gains 1.3 ms and the fleet's checks lose 0.5. The herd alone took 11.5 and 20 ms, so the best run has ratios of 1.6 and 2.3, and the worst 3.4 and 7.
**The required 1.5 and 2 are missed.** The reference deployment was not measured.

## Tried without a gain

| Design | Its effect on the counts | Herd p50 without, with |
| --- | --- | --- |
| Client threads sleep 0.3 ms before they poll, so that the tunnel need not wake them | none on the VM's switches | 29.0, 29.3 |
| Requests other than restores do not wake the core, and idle sessions cancel their timers | a quarter fewer wake-ups of the core | 27.6, 27.3 |
| Delayed acknowledgements on every socket | 2,000 fewer packets/s received | 26.7, 30.4 |
| The fleet's rounds 4 ms apart, with delayed acknowledgements between peers | under 1,000 packets/s | 26.3, 26.9 |
| The same, 5 ms apart | half the rounds | 24.8, 22.5, with less steal |
| Rounds 5 ms apart alone | | 26.7, 28.6 |
| Rounds 1 ms apart, for smaller bursts of responses | | 31.7, 34.1 |
| Appends three times as far apart | 2,000 fewer packets/s received | 31.7, 35.2 |
| Commit positions are sent at once | | 31.7, 33.0 |
| Frames to peers leave before a round's responses | | 31.7, 33.2 |
| Reno instead of BBR | | 31.7, 35.6 |
| Apply batches of 16 KB | a third fewer wake-ups of apply threads | 24.8, 25.9 |
| No huge pages | | 22.9, 22.8 |
| No fsync, as a bound | | 22.9, 21.7 |
| The node on four cores | up to 40% fewer wake-ups of client threads | 30.9, 31.0; 39.3, 41.6; 18.6, 20.7 |
| Client threads under `SCHED_IDLE` | | 30.9, 27.9; 39.3, 43.3; 18.6, 19.4 |
| Idle cores spin, so that none halts | half the steal | 30.9, 52.9 |

Datagrams would halve the packets that a node receives. Under bare traffic the trip to a node was 1.6 and 3.4 ms with TCP, 1.5 and 1.9 with UDP, and 1.5 and 1.6 without traffic.
The run with 3.4 lost 1.6 cores to steal, and the others at most 0.8. So these packets alone do not slow one cell, and a second transport was not built.

Four load machines let the tunnel combine three received packets into one. Sixteen allow less of that, so packets may matter more on the reference deployment.
