# The costs of the second target

## Problem
The second target sends 1.4 million checks/s in hierarchies through dedicated gateways, and had never been profiled. On separate machines at `902f1a09`, with 540 million records in 3 cells and 18 gateways of 4 cores,
restores had a p99 of 455 ms at 0.14 of its rates, and 1,180 ms at 0.2. There a check cost a gateway 190 us, and about 4 KB on each hop. The slowest 1% were large restores, and a voter's kernel took 1.6 cores at any load, in step with its packets.

## Method
Twelve cells with a zone paused, 2 million records, and one gateway with one worker, which a local patch made the whole serving set. That worker gets about its share of the real load:

```sh
freshledger-bench herd --dataset hierarchy --route gateway --clients 100 --arrival-window 10s \
    --check-rate 8000 --write-rate 300 --fleet-clients 300 --warmup 3s --no-floor
```

The host's load average was 34 to 90, so **the counts are reliable, CPU times vary by 15%, and latencies mean nothing**. An *item* is a check, a head or a shard's request. Each build ran twice, half an hour apart from the other. No call failed, and no answer was wrong.

| For an item | `902f1a09` | `de0adda9` |
| --- | --- | --- |
| The gateway's CPU, us | 73, 69 | 60, 58 |
| The voters' CPU with their heartbeats, us | 243, 204 | 174, 152 |
| Requests to the cells | 0.43, 0.26 | 0.14, 0.15 |
| Reads in them | 4.7 | 4.6, 4.7 |
| Bytes from the voters | 1,930, 1,700 | 1,090, 940 |
| Bytes to the clients | 2,070 | 2,130 |
| A mean restore: KB; requests | 754; 1.31 | 790; 1.31 |
| Requests of a fleet's call of checks | 0.91 to 0.95 | 0.99 to 1.00 |

A slower client merges more calls into a request. A restore takes one trip at p99. Its further requests are the chunks of 512 checks.
The clients spend about 130 us on a check, 58% of it on signatures: 17 for a fleet's call, and 92 to 100 for a restore.

The gateway's profile before, in percent: parsing and hashing proofs 21, decoding records 4, evaluating 12, proving again 9, heads 4, the connections to the cells 16, encoding 9, and the clients' sockets 8.

## Changes

| Change | Its own gain |
| --- | --- |
| **Each request of a round with four or more calls delays the next round by 1 ms.** A round in a hierarchy sends up to about 80. | The requests above, and most of the voters' gain. The fleet waits up to 40 ms longer, and more checks of new grants repeat, because anchors are older. |
| **A round's trees share one arena, whose nodes are hashed in 16 lanes.** Later rounds reuse it. | Hashing fell from about 12% of the profile to 6%. With the former row at 0.6 ms, and both builds serving at once on the same cores: 0.90 and 0.94 of the CPU. |
| **A voter omits the hashes of the top 11 levels that the gateway has**, and a first follow-up's repeated hints. | The voters' bytes above. This load has a hundredth of the real writes, so its hashes change too seldom. I compute 0.75 of the bytes at full size. |
| A thread for each worker, with its connections to the cells; three workers for four threads | None in CPU: 1.02 and 1.05, side by side. A worker has 70 to 76% of the work, so two of them left a core of four unused. |
| A new connection gets the least busy worker | Not measured. |
| Restores take their steps before other checks, for at most 40 ms | Not measured. |
| A call gets 384 decided checks without waiting for its others | Not measured. It costs the 5% of a restore's bytes above. |
| The least window of calls is 3 MiB for each worker | Not measured. By Little's law, 8 cores hold 9 MiB of calls, and the window was 8. |
| Signature tables for 64 keys instead of 32 | Not measured. Twelve cells have 60. |

The last six rest on arithmetic. My one attempt to time them on a quiet machine was void, because I had put its only gateway into the paused zone.

## Steps without the slowest cell
On 40 voters and 30 gateways whose hosts withheld 1.7 of 8 cores, at `697eac6f`, restores took 260/807 ms at 0.3 of the rates, with idle cores. A single check took 164 ms, although a certification took 16 ms on average and 37 in the slowest cell.
Each of a round's steps waited for every cell, up to six times the mean latency. A round now steps without a request that is older than 1.5 times the mean and 2 ms. A call is still split only when a request is late.

Both builds served at once, while three random voters were always paused, for 40 ms on average. Two runs, before and after:

| Mean time in the gateway, ms: a restore of 256 | A fleet's call | CPU for an item, us | Requests for an item |
| --- | --- | --- | --- |
| 180, 144; **155, 117** | 88, 69; **65, 59** | 97, 116; 102, 124 | 0.50, 0.50; 0.56, 0.61 |

On a host that starved the gateways themselves, it cost 15% more CPU and gained nothing. I kept it, because latency limits the separate machines before CPU does.

## The required rows
[The method](gateway-cost.md#method) is unchanged, with 4 s and builds of 16 codegen units. `de0adda9`, which precedes the former change, alternated three times with 0.3.0 on a quiet machine. No call failed.

| Server CPU for a check, us | 0.3.0 | `de0adda9` | Ratio | Required |
| --- | --- | --- | --- | --- |
| 12 cells | 222 (213 to 240) | 140 (129 to 143) | **0.63, missed** | 0.45 |
| 3 cells | 63.5 (63.0 to 72.1) | 78.6 (74.8 to 86.0) | **1.24, missed** | 1.1 |

A call takes 1.00 requests, against 22 and 6. With 12 cells, the voters' core threads, their client threads and the gateways' workers each take a third. The cells merge almost none of the 18 gateways' requests into one certification.

## Failed attempts and wrong guesses
- **The first arena gained little.** It kept both children's hashes in each branch, and passed a node as an enum with a reference. Proving then missed the cache on every second line, and parsing stalled on forwarded stores. A node is now 32 bits, and a path's sibling hashes are contiguous.
- I expected a worker's own thread to save wakeups and cache misses. It saved no CPU time.
- Forty percent of 1,000 writes/s on the top folder and the largest group seemed to be a cliff, with 588 failed writes. The generator had lost its cores to other processes, and the gateways answered in 65 ms. At 700 writes/s none failed. Batches then took up to 6 and 10 trips.

## What stands in the way
The profile is flat, and its hottest instructions are loads: a round of 500 checks touches about 4 MB. The gains below are estimates.

| Not built | Gain | Cost |
| --- | --- | --- |
| Voters send the hash at each fork, so that a gateway hashes nothing | 6% of its CPU | 15% more bytes, and no check of a voter's proofs |
| A restore gets the voters' proofs unchanged | 6% | 20% more bytes for restores |
| Hints of a group's parents | Up to 5 of a restore's 10 steps | A worker meets a deep group about once a minute, so they would miss. |
| Several workers for one restore | Half of a large restore's time | A connection's heads must stay in order, which one worker ensures. |
| Workers that share their connections to the cells | A sixth of the requests, and more cached hashes | Each connection links a head to its last. |

At 0.7 of the rates the fastest gateways filled their links, and 1.3% of the writes failed, revocations among them. I have not traced why their class did not keep its share.

A check's 4.7 paths set both its bytes and its CPU time. Only [a locality key](hierarchy-bytes.md) would make them fewer or shorter.
