# The number and cost of rounds under load

## Problem

Beside etcd, with five nodes on 8 cores, writes were 1.6 times its rate (goal 2) and checks in batches of
64 were 1.5 times (goal 3). The checks left two cores idle. Each write request was answered in several rounds.

## Method

A 32-core AMD EPYC VM with nothing else on it, loopback, 1 million records, nodes on 8 cores. Separate
2 s runs drifted by about 20%, more than most effects. A temporary build therefore switched settings every
second within one run, and only the second half of each second was counted. Checks had five cycles and writes
four. Each cell is the median, with the worst in parentheses. No answer failed or was wrong.

## Each change by itself

Each row removes one change from the final set.

| setting | batched checks, thousands/s | writes, thousands/s | write p99, ms |
| --- | --- | --- | --- |
| before | 505 (465) | 38.9 (38.3) | 57 (65) |
| **after** | **582 (540)** | **46.9 (44.9)** | **33 (41)** |
| without A: a request's writes wait up to 15 ms for each other, not 2 | | 42.5 (40.7) | 45 (58) |
| without B: rounds of only writes are not pipelined | | 48.8 (41.4) | 33 (42) |
| without C: the reply delay bounds the round spacing | 514 (497) | | |
| without D: a busy coordinator asks two peers first | 564 (510) | | |
| without E: the heads tree reuses unchanged hashes | 584 (495) | | |

Only A and C exceed the noise in throughput. A lets a client's callers resume together, so that their next
writes share a request too. The others stay for the core thread's sake, which was 60% busy on real machines:

- B cut rounds from 1,990 to 1,450 a second, and from 2,420 to 1,740 (one pair of runs each).
- D cut the signatures of a round of checks from 5.0 to 3.2.
- D and E together cut the core threads' hashing from 3.5% to 0.8% of the nodes' samples (shared, busy machine).

Single checks rose from 300,000 to 379,000 a second in one pair of runs. At 10,000 writes/s, p99 fell from 12 to 11 ms.

One VM ran everything at about half speed, presumably on a busy host. There, single checks rose from 246,000 to
299,000, writes were within the noise, and **batched checks fell** from 319,000 (271,000) to 280,000 (258,000).

## Costs

- A: a stalled shard delays the other writes of its request by up to 15 ms.
- B: a write may wait for up to one more round trip. A read still starts a round, and writes join it.
- C: at a round trip of 2.3 ms, the largest spacing falls from 3 ms to about that, so an instant herd makes no
  fewer signatures than before. Its goal of 20,000 needs a spacing of about 5 ms, which every read would pay.
- D: if one of the two peers pauses, the rounds in progress take 3 ms and two round trips longer. With a node
  paused at 20,000 checks/s, the worst half second had a p99 of 21 ms (shared, busy machine).

None of this was measured on separate machines.

## Profile and roofline

| share of the nodes' CPU, after | batched checks | writes |
| --- | --- | --- |
| client threads: user, kernel | 50%, 13% | 6%, 5% |
| core thread: user, kernel | 22%, 15% | 18%, 9% |
| apply threads: user, kernel | | 47%, 6% |
| WAL thread: kernel | | 6% |

| for the whole cell | floor | measured | the goal needs |
| --- | --- | --- | --- |
| CPU of a batched check | 2.1 us, its proof | about 9.5 us | 7.6 us with no idle core |
| CPU of a write | 30 to 50 us, five updates of an unversioned trie | about 145 us | 145 us with no idle core |
| system calls of a batched check | 0.02, a read and a write for each request | 0.19 (was 0.22) | |
| system calls of a write | 0.19 at 200,000/s ([write-path](write-path.md)) | 3.2 (was 3.2) | |

System calls were counted on the shared machine. A quarter of a write's are `futex`. No function exceeds 9% of either profile.

Writes keep about 7 cores busy, and half of that is apply, which every replica repeats. Checks keep 6 busy. The three
callers of a client share one request, so its proving, verifying and round never overlap, and most calls take a second step for groups.

## Tried without a gain

Separate runs are marked with an asterisk, and show only that there was no large effect.

| option | result |
| --- | --- |
| `batch_spacing_max` of 0, 4 and 8 ms | 45,300, 48,500 and 47,900 writes/s. It stays at 4 ms. At 10,000 writes/s on loopback, pacing changed nothing. |
| at most two apply threads at once | 2% more writes, but it would limit a burst and cold page reads |
| apply batches of 8 KiB instead of 1 | 2% more writes, but more shards would wait behind a page read |
| A with 30 ms | 48,500 writes/s, within the noise |
| no round spacing | 3% more checks, and more signatures in a herd |
| requests of at most 64 or 128 reads, verified in parallel* | up to four times the requests, and the same rate |
| the client's request spacing: earlier, later or wider* | no change |
| 2 or 4 client threads, their priority, `SCHED_BATCH`, no allocator purging* | no change |

The first version of A waited only as long as the request's first write had taken, and gained nothing.
That write is probably on a shard that the coordinator leads, and so much faster than the rest.

## Not done

Clients still concentrate on one coordinator of a cell. The likely cause is that they prefer their own zone. That
also merges their rounds, so whether it costs anything needs separate machines. Reissues after `StaleBase` were not counted.
