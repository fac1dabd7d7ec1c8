# A slow disk, a small cache, and a restart on shared cores

Unless noted, a run used one 8-core AMD EPYC VM with ext4 for all nodes and the load, and a build without LTO. Variants alternated on
one VM. No run had a wrong answer.

## A very small cache

With `storage.cache_mib=16` and 15 nodes on one disk, 30,000 offered writes/s fell to 4,500 with 43 elections in 10 s. A herd beside them
lost 8,909 of 12,000 clients, with 304 elections. The same cold herd with the default cache had a p99 of 50 ms.

### Trace

The guess was that continuous checkpoints delay the WAL's syncs, and that this causes elections. The checkpoints were real, and the rest
was wrong. Metrics and thread states, sampled every 2 s, showed:

- A WAL sync took 13 to 60 ms on average.
- About 100 of the 120 apply threads waited for the disk, which they do in checkpoints. Each write costs a 4 KiB page on five replicas.
- Raft went on committing. Its only limit was 4 MiB of unapplied entries a shard, which is minutes of work at that rate. Each node had over
  10,000 unapplied entries, so nearly every write was applied after its request had ended. Retries reached 300,000 a second.
- Reads failed too, because they need three replicas to reach a head, and the replicas were at different depths of that backlog.
- Almost every election was a leadership transfer. A leader at the limit for 0.9 s handed over to any peer that was just below it.

A disk limited in bandwidth failed in the same way through the WAL. Once a sync took over 500 ms, coordinators proposed their commands again,
and the duplicates made the next sync longer. The limit of 32 MiB unsynced is seconds of work there.

So the cause is that queues were bounded in bytes, and not in time.

### Decisions

1. **Hysteresis.** A replica reports that it lags, and a node that lagged in the last 3 s receives no optional transfer. A leader that is
   backlogged for 3 s still hands over to any current peer.
2. **Flow control** ([rules](../docs/internals/replication.md)). The report is the existing mask of eligible shards in a pong, so no format changed. A
   shard that leaves the mask while its node is up counts as lagging, and one that has never been in it is still starting.

These were rejected by reasoning, and have no numbers:

| Option | Why not |
| --- | --- |
| A smaller `unapplied_bytes_max` | The right value spans three orders of magnitude between a hot shard and 64 shards on a slow disk. |
| A window from the leader's own apply delay | A slow leader would slow a healthy quorum, and a fast one would overrun a slow quorum. |
| A window from the delay between append and apply | A long sync would cut the rate although group commit sustains it. |
| A signal from dirty pages, before applying blocks | In 16 MiB, the room between the two thresholds lasts less than one report. |

### Results

`L` is `--rate 5000 --write-rate 30000 --duration 20s`. The writes/s are those acknowledged within the measured time.

`checks L --nodes 15 --records 500000 --node-setting storage.cache_mib=16`:

| Variant | Writes/s | Failed checks of 100,000 | Check p50, s | Elections |
| --- | --- | --- | --- | --- |
| before | 3,179, 3,807, 3,179 | 15,452, 12,857, 17,570 | 2.9, 2.8, 3.0 | 144, 137, 97 |
| hysteresis alone | 3,289, 4,594, 3,321 | 10,783, 7,634, 15,844 | 2.6, 2.1, 2.8 | 5, 3, 2 |
| and flow control | 5,153, 4,895, 5,424 | 0, 0, 0 | 0.45, 0.51, 0.51 | 0, 0, 9 |

| Case | Figure | Before | After |
| --- | --- | --- | --- |
| `writes --nodes 15 --rate 30000`, 16 MiB; one pair on each of three VMs | writes/s | 2,326, 2,554, 1,532 | 4,178, 3,795, 2,238 |
| | completed of 300,000 | 599, 1,910, 56 | 59,815, 50,355, 25,928 |
| | elections | 86, 77, 80 | 0, 0, 0 |
| | loading 2 million records, s | 47.9, 42.4, 71.1 | 52.1, 45.3, 83.7 |
| `herd --nodes 15 --records 500000 --clients 3000`, 16 MiB | failed clients | 2,933, 2,920, 2,873 | 0, 0, 0 |
| | p99, s | infinite | 4.9, 6.1, 5.8 |
| | elections | 215, 193, 210 | 0, 0, 0 |
| `checks L --records 500000`, 64 MiB; 3,000 IOPS and 60 MiB/s | writes/s | 628, 602, 408 | 1,866, 1,873, 1,943 |
| | failed checks | 1,575, 4,327, 10,705 | 0, 0, 0 |
| | elections | 74, 42, 50 | 0, 0, 0 |
| `checks L --records 200000`; 3,000 IOPS and 30 MiB/s | writes/s | 4,792, 4,081, 3,878 | 11,063, 12,749, 15,477 |
| | check p99, s | 1.7, 2.1, 0.8 | 0.57, 0.45, 0.51 |
| | elections | 1, 0, 0 | 0, 0, 13 |
| `writes --records 500000 --batch 64 --concurrency 200` | writes/s | 74,298, 82,592, 79,309 | 76,736, 83,238, 84,602 |
| `writes --records 500000 --rate 30000 --fault zone-down@4s` | longest gap of a shard, ms | 354, 320, 377 | 440, 342, 366 |
| | p99, ms | 274, 410, 393 | 307, 391, 465 |

The cost is that a closed-loop bulk load into the small cache is 7 to 18% slower.

The constants were chosen from single runs, so small differences are noise:

| Constant | Value | Result |
| --- | --- | --- |
| Age at which the WAL lags, at 30 MiB/s | never, 600 ms, 300 ms | 1,284, 12,514, 12,726 writes/s |
| The same near the capacity, at 60 MiB/s | never (two runs), 300 ms | 22,239 and 26,549, 22,204 writes/s |
| Timeout of a queued command, 16 MiB | 900, 300, 150 ms | 105,000 and 111,000, 109,000 and 128,000, 121,000 completed writes |

The first version watched only the state machine, and so left the WAL's collapse. 600 ms prevents it as well as 300 ms does, and limits less often.

### Access times

One sample on a throttled disk had 32 client threads waiting in ext4's `do_get_write_access`. Client threads write no file, but a read of a
file that changed since its last read updates its access time, which joins a journal transaction. Page, segment and WAL reads now use `O_NOATIME`.
Its gain was not measurable: at 5,000 writes/s on that disk, the p99 of checks was 49, 38 and 34 ms without it, and 39, 36 and 36 ms with it.
It was kept because the threads that prove from the kernel's cache must not block.

### Left

- Some runs still have up to 14 elections. Four more runs at 30 MiB/s had 0, 0, 3 and 12. The 12 were transfers to one node at the start of the overload, and
  their elections were counted 6 s later. The 3 were timeouts, although no core thread was seen to stop for 150 ms. They were not traced.
- Reads take 0.5 s under that overload, and up to 2 s, because an apply thread still waits for a whole checkpoint.
- Commands are dropped singly, so a batch needs several attempts. `writes --records 500000 --rate 300000 --batch 64`, at four times
  the capacity of the CPUs, fails nearly every call before and after: 13, 3,987 and 1,350 writes/s against 3,578, 3,034 and 4,723.
- The throttled nodes shared one disk. Five separately throttled disks were not measured.

## A restart on shared cores

In the [long fault runs](fault-test.md#the-long-runs), `kill-two` had read gaps of up to 4 s. The guess, 64 start-up threads, was right, but only for a
node with data: a run of one minute had a gap of 207 ms, and one of eight minutes 3,005 ms. Each thread hashes its shard's duplicate window.
Two starting nodes make 128 runnable threads, and each thread of the three nodes that form the quorum gets 1/16 of a core.

To reproduce it, five nodes took 8 million writes. Two were then killed and started again after 1 s, under 10,000 checks/s and 10,000 writes/s.
In the worst run, a surviving core thread waited 7.7 s in the run queue during a restart of 8.6 s, and reads stopped for 3.9 s.

One run each, in this order, on a log that grew meanwhile:

| Shards opened at a time | Added niceness | Check p99, ms | Active after, s |
| --- | --- | --- | --- |
| 64 | 0 | 2,507 | 8.7 |
| 64 | 10 | 199 | 10.5 |
| 64 | 19 | 136 | 10.8 |
| 8 | 0 | 185 | 11.3 |
| 8 | 10 | 141 | 12.6 |
| 8 | 19 | 116 | 12.9 |
| 4 | 0 | 108 | 12.7 |

A niceness of 10 was chosen. Fewer threads would overlap fewer reads and fsyncs on an idle machine. At 19, all 64 threads weigh as much as one
ordinary thread, so any other work on the host could delay a node that its cell needs.

| Three alternating runs | Before | After |
| --- | --- | --- |
| Check p99, ms | 2,179, 1,163, 561 | 185, 160, 172 |
| Slowest check, ms | 2,785, 1,704, 963 | 393, 393, 647 |
| Active after, under load, s | 9.5, 10.5, 10.7 | 10.4, 10.7, 11.5 |
| Active after, idle, s | 5.3, 5.1, 5.5 | 5.2, 5.2, 5.3 |

`freshledger-fault-test run --seed 1 --duration 8m --scenarios kill-two,herd`, with all changes of this page and not alternated:

| Three runs each, on five VMs | Before | After |
| --- | --- | --- |
| Longest read gap of `kill-two`, ms | 3,005, 3,207, 3,813 | 496, 628, 584 |
| Longest write gap, ms | 3,964, 3,853, 4,950 | 1,236, 1,322, 1,332 |
| Restarts in the 8 minutes | 56, 63, 34 | 42, 42, 52 |
| Writes with an unknown outcome, thousands | 76, 55, 86 | 114, 117, 78 |

The first pair shared a VM; its first run had LTO, and its second had the earlier constants of flow control. So a restart on saturated cores takes
longer. The rise in unknown outcomes was not traced. No run had a violation, nor had one of all 32 scenarios with seed 2.

## Two corrections

A review noticed that a new leader's average rate was zero, so one lag of 200 ms after a failover held its shard near 10 writes/s for a second or more. Followers now average
the bytes that they commit.

The fault test with `--check-timing` then failed: shard 1 had an election during the `herd` scenario, which allows none. Its leader afterward was its first node, so that
was a transfer back. The preceding scenario had ended 3.5 s before the herd, and a node that catches up also lags, so the 3 s without lag reached into the herd. A return now
needs 1.8 s; the transfer of a backlogged leader still needs 3 s. The test was not changed. The same command and seed then passed three runs of 14 faults each, with the
same order of scenarios.

## Figures of the first release

These runs offer 30,000 writes/s and 5,000 checks/s for 20 s. All nodes and the load share one 8-core AMD EPYC VM and its disk.
Figures are for the first release: the median of three runs of a build without LTO, with the worst in parentheses.

| Setup | Writes/s | Check p99, s | Failed checks | Elections |
| --- | --- | --- | --- | --- |
| 15 nodes, 16 MiB caches | 5,153 (4,895) | 1.8 (1.9) | 0 (0) | 0 (9) |
| 5 nodes, 64 MiB caches, disk limited to 3,000 IOPS and 60 MiB/s | 1,873 (1,866) | 2.2 (2.3) | 0 (0) | 0 (0) |
| 5 nodes, default caches, 200,000 records, 3,000 IOPS and 30 MiB/s | 12,749 (11,063) | 0.51 (0.57) | 0 (0) | 0 (13) |

```sh
freshledger-bench checks --rate 5000 --write-rate 30000 --duration 20s \
    --nodes 15 --records 500000 --node-setting storage.cache_mib=16
```
