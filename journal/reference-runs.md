# Every run on the reference deployment

Except for [the release's runs](#release-020), these are of commit `550c24a`, on one set of 31 VMs within one hour. [Benchmarks](../docs/reference/benchmarks.md#reference-deployment) has the setup and the medians.
Times are p50/p99 in ms. *Floor* is four bare round trips with a restore's bytes. *Steal* is the highest of any node, then of any load machine, in cores of 8.
No call failed unless stated. Two further runs missed their start time, and gave no result. The herd's backups held [frontiers](declared-data.md), which save 16 KB of a restore.

## Release 0.2.0

Commit `5e385e0`, on other VMs whose zone a was destroyed. Four ledgers of 50 million records shared the nodes, each with `cache_mib = 6000`, and were idle outside their runs.
`3582383` and `a28d9e2` have no fleet in their benchmark tools, so each got the patch of `3478cf1`, which changes only that tool. Each ran with its own client and nodes. No answer was wrong.

| In the order of the runs | Herd | Checks | Writes | Floor | Steal |
| --- | --- | --- | --- | --- | --- |
| new | 56/178 | 34/162 | 43/171 | 43/167 | 2.8, 2.9 |
| 3582383 | 358/infinite, 348 failed | 88/4,456, 36 failed | 60/5,538, 203 failed | 83/3,200 | 3.3, 3.4 |
| a28d9e2 | 210/918 | 83/498 | 110/610 | 40/117 | 1.5, 2.5 |
| new | 77/254 | 44/385 | 27/242 | 40/178 | 4.1, 2.3 |
| 3582383 | 87/4,080 | 32/1,475 | 48/1,401 | 32/818 | 2.1, 2.3 |
| a28d9e2 | 557/3,736 | 216/2,982 | 216/3,277 | 57/552 | 2.9, 2.1 |
| new | 65/332 | 40/228 | 48/199 | 66/186 | 3.0, 3.6 |
| 3582383 | 80/276 | 31/130 | 53/160 | 63/185 | 1.9, 2.7 |
| a28d9e2 | 518/2,327 | 177/2,081 | 141/1,860 | 63/218 | 2.7, 2.3 |

The new version's p99 is 1.1, 1.4 and 1.8 times the floor's. In its one good run, `3582383` is as fast as the new version: the gain is that no run collapses.

| Variant, alternating | Herd | Check p99 | Floor | Steal of a node |
| --- | --- | --- | --- | --- |
| With the fleet | 69/206, 37/175, 71/166 | 179, 79, 188 | 38/172, 46/154, 41/149 | 2.2, 2.0, 3.6 |
| `--folder-share 0.5` | 76/401, 118/1,122, 127/350 | 281, 1,483, 7,438 | 81/177, 54/285, 68/177 | 1.7, 4.4, 4.6 |
| Alone | 18/77, 17/43, 29/78 | | 37/81, 7/16, 27/70 | 0.7, 0.7, 3.6 |
| Through the agent | 82/186, 111/232, 279/631 | 126, 170, 2,638 | 18/82, 38/98, 78/327 | 3.0, 3.7, 4.5 |
| The instant herd's last client | 3,824, infinite, 5,204 | 479, 9,699, 1,810 | | 2.3, 4.4, 3.5 |

An earlier run with folders had 71/334. A restore with folders takes 434 KB against 193, and the same requests. The nodes send twice the bytes.

**A node that loses over half of its CPU is still a fault when the cell is near its capacity.** In the second instant herd, node 4 used 1.9 cores and sent 21 MB/s, against 92 to 125 for the others.
It served 1,440 restores, and 1,826 timed out there, as did 1,916 check calls in all. Its two peers served 8,734 with medians of 2.6 and 3.2 s, and no restore moved to them once it had sent its request.
In the third run with folders, that node's clients and those of one peer waited about 3 s at the median, and those of the other peer 92 ms. Neither case is fixed.
Hedges, probes and retries were at most 1.7% of the requests in all runs of the new version.

## The headline, in the order of the runs

| Version, records | Herd | Checks | Writes | Floor | Steal |
| --- | --- | --- | --- | --- | --- |
| dddd2cd, 50 million | 158/483 | 78/307 | 73/367 | 38/91 | 2.1, 3.3 |
| new | 60/198 | 37/238 | 40/211 | 24/114 | 2.3, 2.4 |
| dddd2cd | 112/371 | 60/246 | 54/301 | 33/136 | 2.7, 3.2 |
| new | 95/377 | 61/606 | 72/287 | 50/153 | 2.8, 3.3 |
| dddd2cd | 109/860 | 55/2,458 | 53/610 | 32/199 | 2.1, 3.2 |
| new | 88/293 | 54/383 | 44/295 | 32/160 | 2.7, 2.1 |
| new | 55/156 | 34/158 | 43/147 | 21/85 | 1.8, 1.9 |
| new | 47/132 | 28/109 | 36/102 | 22/68 | 1.4, 2.5 |
| new, 1 billion | 72/338 | 44/283 | 52/184 | 34/94 | 2.1, 4.4 |
| new, 50 million | 90/401 | 54/365 | 57/243 | 33/129 | 3.0, 3.8 |
| new, 1 billion | 75/254 | 44/403 | 50/172 | 32/120 | 2.5, 2.5 |
| new, 50 million | 55/178 | 35/145 | 45/129 | 29/104 | 1.6, 2.5 |
| new, 1 billion | 65/485 | 40/234 | 49/191 | 28/70 | 1.4, 4.4 |
| new, 50 million | 58/182 | 37/197 | 44/148 | 28/121 | 2.7, 1.8 |

- The median p99 is 0.51 of dddd2cd's best run, where a third is required. Against the floor of the same run it is 1.8 times (1.5 to 3.1), where 2 is required.
- A billion records cost 1.9 times the p99 of the three runs between them, where 1.5 is required, and 1.2 times the median. In the two worse runs a load machine lost 4.4 cores,
  and the p99 of the time before a restore's first request was 198 and 283 ms, against 104. The p99 of the wait for responses was 159 to 189 ms, and 142 to 198 in the first three runs with 50 million.
  So the load machines are the likely cause, but no run without steal confirms it.
- At the median, a restore spent 18 to 31 ms before its first request, 38 to 62 ms waiting for responses, and 1.5 ms after the last one.

## Variants with a zone down

| | Herd | Floor | Steal of a node |
| --- | --- | --- | --- |
| Alone | 31/81, 24/97, 20/53, 23/59 | 19/44, 11/35, 11/28, 9/20 | 2.2, 2.2, 0.4, 1.4 |
| With the fleet | 63/117, 58/160, 73/174 | 31/65, 27/68, 37/85 | 2.1, 2.2, 3.0 |
| 400,000 checks/s | 121/528, 90/174, 100/266 | 52/183, 40/96, 35/80 | 2.6, 3.1, 3.1 |
| Through the agent, with versions | 141/762, 73/303, 102/232 | 43/120, 24/55, 33/64 | 3.6, 1.7, 2.8 |
| `--folder-share 0.5` | 229/1,098, 134/549 | 65/319, 43/80 | 3.4, 1.4 |

The fleet raises the herd's median 2.7 times, and the floor's 2.8 times. [The fleet's packets](fleet-packets.md) are already at their roofline.

The instant herd's last client was ready after 4.2, 5.4 and 5.8 s, alternating with 8.4, 4.6 and 5.0 s for dddd2cd. In each pair the run with more steal on a node lost.
Hedges, probes and retries were 7.7 to 9.1% of the new version's requests there, which was [traced later](remaining-load-faults.md#the-instant-herd).

## A slow node

The p99 of each run. Each run slowed another node, so that none was still avoided from its last turn.

| All zones up | Herd | Checks | Writes |
| --- | --- | --- | --- |
| none | 403, 70, 69 | 283, 66, 59 | 270, 63, 57 |
| one core | 167, 418, 173 | 154, 217, 98 | 115, 185, 86 |
| stops | 156, 165, 104 | 195, 103, 88 | 152, 96, 83 |
| slow disk | 118, 101, 106 | 104, 117, 128 | 99, 96, 112 |
| frozen file system | 89, 139, 344 | 152, 90, 199 | 117, 79, 159 |
| delay | 173, 141, 264 | 144, 104, 117 | 144, 109, 422 |
| loss | 124, 233, 169 | 93, 172, 160 | 96, 98, 145 |

The herd's p99 follows the load machines' steal more than the fault: the three runs above 300 ms are those in which one lost at least 4 cores, and the two good runs without a fault had 1.5 and 2.3.
Two effects are the product's. A delayed node kept leaderships into the herd in two runs, so its cell's write p99 was 390 to 870 ms. A node with 5% loss was not fully avoided: restores that began there had a p99 of 295 to 350 ms.

| A zone down | Herd | Checks | Writes | Check p99 of clients that began at the slow node, against its best peer's |
| --- | --- | --- | --- | --- |
| one core | 243, 123, 188 | 434, 106, 144 | 169, 100, 140 | 3.0, 1.2, 1.0 |
| stops | 268, 266, 167 | 189, 297, 193 | 172, 221, 200 | 1.0, 1.1, 1.2 |
| slow disk | 248, 161, 121 | 762, 262, 91 | 1,565, 569, 492 | 5.1, 1.2, 1.0 |
| delay | 1,221, 1,122, 1,581 | 4,456, 1,647, 1,753 | 3,670, 3,293, 3,195 | 1.1, 1.7, 1.8 |
| loss | 391, 251, 272 | 582, 270, 146 | 330, 170, 134 | 0.8, 2.0, 2.2 |

## A billion records

The load of 1,001,457,854 records took 12 minutes. That includes 4 in which the S3 servers were down by a mistake in the setup. The five nodes of one cell then stopped on a full log volume,
which they could not watch because it was linked into their data directories. They restarted, three of the 16 parts were loaded again, and no later check was wrong.

After a restart of all live nodes, no restore timed out any more, against 17% [before](full-size.md) the [changes for a cold cache](cold-cache.md). But the herd took 2,130/4,325 ms
with 26 signature checks each, so most restores were certified twice. The fleet's checks took 5.3 s at the median, and 12% of all requests were hedges, probes or retries. A node read 464 MB/s.
The run with a fifth of the cache gave no result, because the script's barrier timed out.

## Reconciliation

The 100 million writes after the cursor ran at about 200,000/s, and were stopped after 39 million to stay within the machines' budget. After 34.3 million, every seventh document has changed,
so the answers no longer grow. But the 128 writers stopped at different, unrecorded indexes, and the tool then has no exact expected result. That was a mistake: a smaller, complete preparation would have had one.

| `--writes` given | Beside | Seconds | Failed | Results that differ from the expected ones |
| --- | --- | --- | --- | --- |
| 20 million | the fleet, for the first minute | 112 | 0 | 5,000 |
| 38 million | nothing | 48 | 0 | 1,011 |

Exactly 5,000 servers have documents beyond the first 20 million writes, whose trashed documents the model expects unchanged. The 1,011 fit a slowest writer that stopped at about 31 million.
The tool printed no differences, but [a later reproduction](background-proofs.md) supports that explanation. A local run of the same build, with 2 million records, 300 servers and all of 200,000 writes, had none. The run must be repeated with a complete preparation.

The servers received 122 GB. Beside the fleet, half of their requests were retries, and the fleet's checks took 131/2,023 ms.

## Measurements of earlier versions

These scenarios were not repeated on the current version. Unless stated, they ran on the reference deployment with 50 million records, before `dddd2cd`.

### The slowest requests

The fleet runs in all of these. Herds have the same arrival rate for 10 to 15 s. One run each of `c6bad92`, unless the row has parentheses.
Rows marked † are from faster VMs, and predate a change to failover, `1a02fa9`. No call failed.

| Event | Herd p99, ms | Check p99, ms | |
| --- | --- | --- | --- |
| A zone fails during the herd | 537 (582) | 643 (844) | The check p99 is within twice its earlier value after 2.0 (2.0) s; required 2 s, goal 0.5 s |
| A zone fails 200 ms ahead of it † | 307 | 332 | |
| The zone returns after 94 s | 1,147 | 227 | New clients reach nodes that still lag |
| A node pauses for 2 s, all zones up | 305 (326) | 160 (189) | Required 100 ms; the median second of these runs has 158 (169) |
| A node pauses for 5 s and catches up † | 123 | 82 | |
| A third node of a cell pauses for 2 s, so the cell must wait † | 2,163 | 3,375 | Drained 3.5 s after the pause |
| A node is cut from its peers for 6 s | 717 | 223 | |
| All nodes are killed and restarted | 2,753 | 4,424 | The fleet's checks have drained after 9.5 s |
| The most rewritten document has a third of the checks, and its shard a third of the writes; a zone down † | 272 | 243 | |

An MTU of 1,500 has run with the fleet only in [the fleet simulator](../docs/internals/testing.md#fleet-simulator). It cuts the VMs' bandwidth to about a quarter,
and the first release needed 9.5 s for an instant herd there, without a fleet.

### Overload

The same scenario † with a higher `--check-rate` for 10 s and `--timeout 5s`, one run each. No run had an election, and every restore and every revocation succeeded.

| Offered checks/s | Completed | Against the first row | Required | Herd p99, s | Revocation p99, s | Failed grants |
| --- | --- | --- | --- | --- | --- | --- |
| 2 million, which saturates the nodes | 1.35 million | | | 1.6 | 0.6 | 0 |
| 7 million, 5 times that | 1.60 million | 118% | 80% | 3.1 | 2.4 | 106 |
| 28 million, 21 times that | 0.95 million | 70% | 60% | 3.0 | 2.5 | 169 |

Waiting calls share larger requests, so a deeper overload can complete more. The excess calls time out. In the last two rows the load generator also dropped calls,
beyond 500,000 outstanding in a process, so the clients saw less than the offered rate.

### Scale

Commit `66544a6`, without a fleet, on VMs of one core, with 40,000 records for each node and all zones up. Checks are a closed loop of batches of 1,024, with four
callers for each node. The herd is 40 clients/s beside 1,000 writes/s.

| Nodes | Checks, thousands/s | For each core, against 5 nodes | Herd p50, ms | Herd p99, ms | Requests of a restore |
| --- | --- | --- | --- | --- | --- |
| 5 | 300 (278) | 100% | 82 (87) | 199 (238) | 2.2 |
| 15 | 717 (702) | 80% | 49 (53) | 128 (136) | 6.3 |
| 80 | 2,762 (2,737) | 57%; the goal is 80% | 33 (34) | 71 (78) | 28.5 |

A call is split into one request for each cell, so 80 nodes make 2.2 times the requests and 2.7 times the signatures for each check. With 96
callers and batches of 256 for each cell, the rates are 261, 717 and 2,915 thousand, which is 91% and 70% for each core.

### Storage

Commit `66544a6`, without a fleet. A node holds 17 million records. [Compact state](compact-state.md) has later sizes.

| | Goal | Measured |
| --- | --- | --- |
| Restart to active after `kill -9`, at 30,000 writes/s | 10 s | 2.0 (2.5) s |
| The same during a burst, one run | 10 s | 5.7 s |
| Rebuild of an empty node, at 30,000 writes/s | 500,000 records/s | 29 (37) s; 570,000 (450,000) records/s, counting only the 17 million loaded |
| `import` of 8 million rows from one machine, validation included | 1 million rows/s | 650,000 (570,000) rows/s |
| Four such imports at once, one run | 1 million rows/s | 1.27 million rows/s |

## Cost of the fixes since 0.2.0

`0b3306c` and `9682ecf` ran in turn on one 32-core AMD EPYC VM, three times each, with `--records 200000`. The first three rows use the
commands above with `--duration 5s`. The herd is `herd --clients 3000 --arrival-window 10s --write-rate 5000
--check-rate 20000 --fleet-clients 1000 --warmup 6s`, with a zone down. No call failed, and no answer was wrong. The
median throughputs are 2 to 8% lower, and the two commits' ranges overlap in each row.

| | `0b3306c` | `9682ecf` |
|---|---|---|
| Single writes, thousands/s | 31.5 (28.4) | 29.1 (26.5) |
| Single checks, thousands/s | 112 (108) | 107 (107) |
| Batches of 64, thousands/s | 636 (631) | 622 (610) |
| The herd's p99, ms | 22 (36) | 23 (24) |

Through the agent, a batch of 10,000 checks takes [about twice as long](check-memory-and-time.md), in two
runs of a debug build. Batches of 256 are unchanged. Single checks with 400 or more groups lose 4 to 32% of their throughput, on a busy host. With 64 shards and 50,000 deleted accounts, `audit --state` without a
new leaf takes about 1 s instead of 0.03 s. One import that [reorganized many folders](import-write-order.md) took 15 s instead of 9 s.
