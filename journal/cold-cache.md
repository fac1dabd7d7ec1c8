# A herd beside a fleet that misses the cache

## Problem

[At 333 million records](full-size.md#the-first-herds-at-333-million-records), requests waited 2 to 5 s for the window after a restart or with a fifth of the cache,
although a proof took 46 ms. The window shrank whenever the wait for proofs rose by 50 ms, whatever the cause. That wait included the disk.

- A disk latency that admitted requests do not cause, such as that behind a warm-up, drove the window to 256 KiB. That admits about one restore at a time, where a node needs 15.
- The window is common to all classes and the disk readers were FIFO, so the fleet's misses also delayed restores and writes.
- A page was requested only after the round, and a thread then slept for it. A later answer for the same shard and connection could not even start its read.
- The warm-up's four threads ran at a higher priority than the client threads, and without a limit.

The first two are reproduced below. The others come from reading the code. How much each contributed on the machines was not measured.

## Admission

`service/tests/session/cold_pages.rs` offers a real `Service` the cost rates of the headline in virtual time, with rounds of 40 ms. Each cell is the number
answered in the last 3 s and their longest latency in ms. In that time 375 restores and 3,000 reads arrive.

| Design | Disk of 80 ms with spare capacity: restores | Reads | Disk of 20 ms for 750 of the requests: restores | Reads |
| --- | --- | --- | --- | --- |
| As before | 54; 4,860 | 33; 4,919 | 373; 116 | 377 |
| Only a disk queue for each class | 54; 4,860 | 33; 4,919 | 374; 108 | 363 |
| That, and a window that ignores the disk | 375; 120 | 3,000; 136 | 375; 64 | 338, and only memory bounds the disk queue |
| That window and a limit for each class, with one FIFO queue | 375; 121 | 3,000; 136 | 376; 104 | 374 |
| **All three** | 375; 120 | 3,000; 136 | 374; 64 | 376 |

A class is limited by the smaller of its queue's age and its median wait for a proof. The age alone would let a hung disk stop cached reads, and the median alone would repeat the collapse.
A budget of disk jobs was not built: they start a whole round after their admission, so it would oscillate.

The first version of this model never cached a page. An overtaken answer then missed again, and reads took up to 1.4 s, which a node's cache prevents.

## Reading ahead

On Linux 7.3, 5,000 cold reads of 4 KiB cost, in two runs:

| Call | CPU time of each, µs | Sleeps |
| --- | --- | --- |
| `pread` | 36, 43 | 4,838, 4,787 |
| `preadv2` with `RWF_NOWAIT` | 10, 10 | 0, 0 |
| `POSIX_FADV_WILLNEED` | 8, 7 | 13, 4 |

So two threads submit the reads of each admitted request, and the client thread usually finds the pages in the kernel's cache after the round. The client threads do not
submit them, because that blocks on a full device queue. We had assumed that a failed `RWF_NOWAIT` read does no I/O, but it submitted all 5,000.
A page whose read is still queued is therefore not tried. `io_uring` was not built: it would save only the hand-off, and containers often forbid it.

## On one machine

```sh
freshledger-bench herd --nodes 5 --shards 21 --records 4000000 --node-setting storage.cache_mib=40 --clients 800 --arrival-window 8s \
  --working-set 85 --write-rate 1000 --check-rate 15000 --fleet-clients 1500 --warmup 4s --processes 2
```

The page files were evicted from the kernel's cache twice a second, and the builds alternated. Other work took most of the CPUs in all runs but the first and the last,
so the runs show no ratio. No call failed.

| Build | Herd p99, ms | Check p99, ms | CPU seconds of the nodes |
| --- | --- | --- | --- |
| `9914ad1` | 22; 1,761; 1,393 | 11; 4,620; 1,294 | 38, 19, 19 |
| `2aaede2` | 76; 533; 21 | 49; 426; 8 | 30, 19, 34 |

## An overload of the CPUs

The model has no CPU, and `2aaede2` made the herd slower where misses exhaust the CPUs before the disk. It allowed 50 ms for a CPU, 30 ms for a reader and then a second wait
for a CPU, where the earlier window allowed 50 ms in all. Reads and bulk work are now limited once their proofs take 30 ms and their misses wait 5 ms for either.

These runs add `--check-rate 90000 --zipf 0 --timeout 4s --clients 600 --arrival-window 6s --warmup 3s --processes 4`, and evict five times a second. They are in order, and stages are means on one node, in ms.

| Build | Runnable threads on 32 cores | Herd p50, p99 | A restore's queue, proof | Failed check calls |
| --- | --- | --- | --- | --- |
| `2aaede2` | 134 | 836, 2,785 | 11, 155 | 47% |
| `9914ad1` | 167 | 414, 1,204 | 42, 61 | 43% |
| **now** | 136 | 259, 721 | 0, 45 | 65% |
| `9914ad1` | 262 | 479, 1,319 | 379, 89 | 78% |
| **now** | 153 | 220, 631 | 6, 38 | 52% |
| `9914ad1` | 195 | 391, 1,647 | 32, 60 | 61% |
| **now** | 163 | 230, 750 | 0, 48 | 0.3% |

The machine was busier in each run of `9914ad1`, so the gain is overstated. In three earlier pairs with a timeout of 10 s, the herd's p99 was 9.5, 0.9 and 0.7 s
for `9914ad1`, and a timeout, 3.1 and 3.2 s for `2aaede2`.

## A bounded device queue

The [herd after a restart](reference-runs.md#a-billion-records) still took 4.3 s. [`scaled_cell.py`](../experiments/scaled_cell.py) showed no such delay until each node's disk was limited to
11,250 reads/s, its share of the reference's. With a cache of a twentieth, which stands for the first seconds after a restart, the load then exceeds the disk.

The two read-ahead threads never waited, so their reads queued in the kernel, where no class has a share. The apply threads' reads waited behind them, and every round waited for those.
Now eight threads each wait for their four pages. Each row is one run on a busy machine, with 1,200 restores. Times are p50/p99 in ms.

| Cache | Read-ahead | Herd | Failed restores | Failed writes | Failed check calls | The fleet's retries |
| --- | --- | --- | --- | --- | --- | --- |
| warm | | 26/108 | 0 | 0 | 0 | 0 |
| a fifth | unbounded | 29/100 | 0 | 0 | 0 | 0 |
| a fifth | **bounded** | 23/155 | 0 | 0 | 0 | 0 |
| a twentieth | unbounded | timeout | 1,168 | 66,623 | 59,455 | 126,505 |
| a twentieth | **bounded** | 594/3,211 | 0 | 0 | 9,132 | 7,484 |
| a twentieth | 4 threads, and 16 instead of 64 for proofs | 1,139/3,572 | 0 | 0 | 14,674 | 12,654 |
| a real restart, whose warm-up here takes only seconds | bounded | 10/62 | 0 | 0 | 0 | 0 |

So a cache of a fifth meets its target here, and **the first seconds after a restart still miss theirs**. No scheduling can answer more checks than the disk has reads.
A restore still checked 14 signatures instead of 4, and 38% more requests were sent. Its round's second trip took 159 ms on average, so the apply threads probably still wait for the disk.
The next step would be to limit the fleet's reads by that wait.

A document that is not cached gives no hint, so most cold restores send a second follow-up. The node dropped their versions 250 ms after the first, which would cause a second certificate.
It now retains them if the connection has needed the disk. All rows have that change, so its gain was not measured.

## The round hid the overload

With a twentieth of the cache, a node needs at least 171,000 reads for 10 s of load, and its disk allows 112,500 in that time. So checks must wait for seconds, but restores need not.
Of the blocks read, clients cause 67 to 82%, the apply threads 11 to 20% and the checkpoints' relocation 6 to 12%. A node uses about one of its three CPUs.

The limit for reads required a median wait of 30 ms for proofs, but that median was 10 ms. The apply threads waited for the saturated disk, a restore's second trip waited 140 to 170 ms
for them, and the pages that were read ahead arrived meanwhile. The limit for reads and bulk work now counts the round too. It does not once the oldest disk task has waited 400 ms,
because a hung disk beside slow rounds would then stop cached reads. A queued read is also skipped if a proof has read its page first.

The builds alternated on a busy machine. Each cell lists its runs in order, in ms.

| `scaled_cell.py` | `5e385e0` | **Now** |
| --- | --- | --- |
| `uncached`: herd p99 | 1,004; 4,227; 864; 2,785; 2,523 | **5,734**; 293; 313; 573; 346 |
| write p99 | 1,376; 1,999; 831; 1,155; 1,769 | **timeout**; 239; 233; 375; 253 |
| failed check calls | 4,392; 15,833; 1,910; 5,880; 2,293 | **25,956**; 0; 0; 0; 0 |
| elections | 5; 43; 20; 20; 16 | 6; 0; 4; 0; 0 |
| signatures of a restore | 11; 15; 10; 12; 13 | 16; 7; 7; 8; 7 |
| `immediate`, a real restart with evicted page files: herd p99 | 86; 14; 14 | 153; 31; 15 |
| `fifth`: herd p99 | 15; 16 | 16; 13 |
| `warm`, with evicted page files: herd p99 | 31 | 13 |

**The first run collapsed**, and 12,856 writes failed. Writes stopped for 5 s after its first second, while a build ran on the same disk. The mean fsync took 5 ms instead of 0.9
on all nodes, so the disk probably stalled. The cell did not recover within the run. **The target of 3x stays missed**, and the checks' p99 is 8 s of a timeout of 10,
so a longer overload would still fail some. A real restart shows no gain: no call failed in either build, and its p99 was higher in each pair, in which the new build ran first.

The extra signatures probably come from no further round: a batch that waits 10 ms for the disk leaves in several responses, and each repeats the certificate.

These [variants](../experiments/disk-overload-variants.patch) ran with a herd of 5 s, most of them once. Equal runs differ by a factor of two or more.

| Variant | Herd p99 | Write p99 |
| --- | --- | --- |
| `5e385e0` | 1,384 | 1,384 |
| 21 apply threads | 1,360 | 360 |
| A: skip pages that were read meanwhile | 963 | 819 |
| B: a disk limit only for reads | 561 | 586 |
| A, B | 664 | 754 |
| A, B, no read-ahead for checks | 1,212 | 1,008 |
| A, B, an eighth of the smallest limit | 1,696 | 1,999 |
| A, B, 21 apply threads, batches held for 100 ms and overtaken after 320 | 623 | 367 |
| A, B, 2 read-ahead threads for checks | 1,098 | 1,417 |
| A, B, 4 of 16 read-ahead and 8 proof threads for checks | 942 | 672 |
| A, B, 1 of 16 read-ahead and 2 proof threads for checks | 467; 213 | 281; 158 |
| **A, and C: the limit counts the round** | 291 | 249 |
| A, B, C | 705 | 449 |
| A, B, C, the longest wait of a tick as the queue's delay | 237 | 254 |

The gain of A alone is within the noise. Three threads for checks would leave a disk with a longer latency idle, and the longest wait would limit reads after each large batch.

## Limits

- The warm-up's 128 MiB/s and the scrubs' quarter rate while clients wait are estimates. A warm-up of 5 million pages can then take 150 s instead of 33.
- The hashes of a cold log are not read ahead. A document that is not cached gives no group hint, so its group costs the restore another trip.
- No read is saved. If 40% of a node's 40,000 checks, 10,000 writes and 11,000 restore reads a second miss, they need 24,000 of its disk's 30,000 reads. Beyond that, checks wait.

## The warm-up at a billion records

On the [reference deployment](where-the-time-goes.md), release 0.3.0 met the herd's target 10 s after all live nodes were ready again: a p99 of 594 ms, no timeout, and 12.0 signatures
against 11.6, so nothing is certified twice. **But 3% of the fleet's check calls timed out**, while the warm-up lasted.

An idle node read 1.0 to 1.1 GB/s for 9 s, and then 0.35 GB/s. Clearing new memory was the largest part of the warm-up's profile, ahead of SHA-256 by four times. Each page was held twice, in the node's cache and the kernel's,
so a start touched all 32 GiB and then reclaimed. That also evicted the log's hashes, which later restores read from the disk.

The warm-up now evicts each batch from the kernel's cache, and has as many threads as apply writes, which take shards from one list. Each row's runs are in order, on one build with switches. The hosts' steal varied, and most rows have one run.

| Evicts | Threads | Limited to 128 MiB/s while clients wait | Herd p99, ms | Check p99, ms | Failed check calls |
| --- | --- | --- | --- | --- | --- |
| no | 4 | yes, as before | 358; 471 | 3,490; timeout | 0; 47,091 |
| yes | 4 | yes | 512 | 1,286 | 0 |
| no | 8 | yes | 496 | 8,454 | 1,893 |
| **yes** | **8** | **yes** | 428; 578 | **516; 2,507** | **0; 0** |
| no | 4 | no | 6,619 | timeout | 39,906 |
| yes | 4 | no | 684 | 5,472 | 43 |
| yes | 8 | no | 414 | 2,327 | 0 |

The eviction is the gain; more threads alone gain nothing. We had expected the limit to prolong the misses that cause it, but without it the warm-up competes with the clients and the checks do worse.
The herd's p99 does not change, because restores already had their share of the disk. The cost is that a restart of only the process no longer finds the pages in the kernel's cache.

In the [later alternating runs](where-the-time-goes.md#every-run), with the new admission too, 0, 0 and 843 check calls failed, against 42,432, 86,041 and 3,872 for release 0.3.0. So the fleet's timeouts are rarer, but not gone.
