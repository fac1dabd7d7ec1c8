# Work leaves a slow node

## Problem

In two of three headline runs of `dddd2cd`, one node lost half of its CPU. Its clients waited 3 to 9 s and never left, while its peers answered in 0.1 to 0.2 s.
A client stayed with any node that sent notices. Hedges, which `3582383` had, [overload the cell](fleet-simulation.md#the-collapse-of-3582383). Neither compared the nodes.

## Options

**Shares.** The members exchange their delays, and tell a growing share of an outlier's clients to use their spares. [The manual](../docs/internals/architecture.md#load-control) has the rules.

**A second request** ([patch](../experiments/second-request.patch)). A client abandons a request that takes twice its usual latency, at least 40 ms, repeats it on its spare,
and sends those shards there for 1 to 5 s. It does so for at most one request in 20. The node is not told, so it still does the abandoned work. Leaderships move as with shares.

Single runs of the fleet simulator with `--scale 32`, before the last changes to the thresholds. Each cell has the p99 of checks from 1 s after the fault and of the herd in ms, and the retries.

| Slowdown | Shares | Second request | Shares, a zone down | Second request, a zone down |
| --- | --- | --- | --- | --- |
| none | 49, 51, 0% | 48, 51, 0.2% | 75, 96, 0% | 84, 122, 0.5% |
| one core | 52, 63, 0% | 54, 88, 0.2% | 100, 113, 0% | 155, 112, 1.3% |
| stops | 53, 83, 0% | 67, 70, 0.8% | 198, 157, 0% | 240, 174, 4.9% |
| slow disk | 48, 57, 0% | 121, 143, 1.6% | 98, 105, 0.5% | 216, 156, 6.6% |
| hung disk | 56, 55, 0.4% | 1,840, 92, 5.5% | 1,540, 269, 7.4% | 3,844, 2,329, 15.9% |
| delay | 62, 68, 0.4% | 125, 68, 1.7% | timeouts, 2,043, 6.0% | timeouts, 3,085, 23.3% |
| loss | 80, 64, 0.2% | 239, 216, 1.1% | 224, 348, 0.1% | 280, 228, 2.8% |
| all nodes: slow disks | 219, 221, 0% | 235, 223, 7.8% | | |

Shares were kept. A light client's budget is gone after one request, a restoring client has no spare, and when all nodes are slow the whole budget is spent for nothing.

## Failures and wrong guesses

- **Load moved leaderships.** The first build failed 7 of the 17 recovery tests, with up to 29 elections. An overload reaches the members' quantiles one after another, and their queues drain
  at different times. A member now counts as slow only after 400 ms, later if load could explain its delay, and not within 1.5 s of congestion.
- **Shares slowed the instant herd.** Its median restore over eight seeds rose from 3,650 to 4,200 ms, and to 3,820 without shares. A flag in the report now shows congestion at once.
  It then took 3,800 ms. At first that flag hid a delay of 300 ms for 120 s on saturated cores, so it now applies for only 1 s.
- **A third connect after 50 ms without any** raised that median to 4,800 ms, through second handshakes. It now starts only beside a handshake that followed a fast connect.
- **A full link drops packets too**, which made overloaded nodes outliers by their loss. A congested node reports none.
- **The round trip hardly shows 5% loss**, because peers recover by fast retransmit. Only clients wait 200 ms, so the host's retransmission rate is a cause of its own.
- **Subtracting the shortest recent round trip hid standing queues.** The distance now rises by at most 1.2 ms a minute.
- **A leader with a hung WAL handed over although most WALs hung**, and the election needed their syncs.
- **A peer whose pongs were 300 ms late counted as silent.** With a zone down, no node then had a quorum or sent notices, and 34% of the requests were retries. That left 6 to 7%.
- **A window multiplied by the slow peer's round trip** was meant to end the timeouts of that case. Its bursts congested the two other nodes, and more calls failed. It was removed.
- **On one cell of machines**, the share of a pinned node settled just below its threshold: it kept 2,100 requests/s, and its restores had a p99 of 243 ms against 60. The core's wait in the run queue,
  the lower threshold for a slow node, and the larger share for new clients followed from that run.

## A zone down and 300 ms of delay

In `slow-node-zone-down --slowdown delay --scale 32 --warmup 6s`, 679 calls timed out. A trace of the stages showed that a read waited 2.3 s for the window,
and that a round took only 0.4 s. There were three causes:

1. The window is a rate times the duration of a round, and that duration had grown fortyfold.
2. All clients left the delayed node. With an open window, the links of the two others then queued for over 100 ms. The share fell and rose again,
   and each rise repeated the requests in flight.
3. The delayed node took its delay for a queue, and shrank its window. So it could not serve the clients that returned.

Single runs with seed 1. A failure is a timeout after 5 s.

| Change | Failed checks | Failed grants | Median check, ms | Retries |
| --- | --- | --- | --- | --- |
| none | 574 | 105 | 4,602 | 6.7% |
| further rounds every 12 ms once the pipeline is full | 421 | 68 | 4,349 | 4.6% |
| that, and 8 times the window | 116 | 4 | 2,938 | 5.8% |
| that, and longer timeouts of proposals, rounds, lag and write retries | 120 | 3 | 2,374 | 6.1% |
| that, with 64 times the window | 0 | 8 | 807 | 11.0% |
| only a window that grows with the delay, on the two other nodes | 160 | 41 | 3,248 | 11.5% |
| such a window on all three, and clients stay | 0 | 10 | 808 | 0.1% |
| **that, and twelve rounds in each delay (kept)** | 0 | 6 | 690 | 0% |
| that, and longer timeouts of proposals, rounds and write retries | 0 | 5 | 690 | 0% |
| that, and notices after 600 instead of 400 ms | 0 | 8 | 689 | 0% |

With seeds 1 to 6, no check, revocation or restore fails, and the retries stay below 0.1%. The p99 of checks from clients that began at the delayed node is
1.4 to 2.1 times that of the others. The retries count only until the fault ends. When the share applies again, up to 73 requests moved in these experiments.

**Grants still time out:** 4 to 7 of about 930, and 59 of 3,213 if the delay lasts 20 s. With seeds 1 to 5, each of the 26 had been rejected two to four times.
An attempt takes about 0.8 s, so it outlasts the expiry and the send time of 400 ms, and any revocation on its document in that time rejects it. That bound is a guarantee, and stays.

The detection took four tries:

- It first ignored silent peers. The delayed peer is often silent for 100 ms, so the window and the shares flapped.
- It then required a steady round trip, to exclude queues. Samples vary at the onset, so the nodes began at different times or never, and up to 350 checks failed.
- It then required exactly one congested member. That also held in nine of ten herds (`instant-herd` and `short-queues`, five seeds each).
- It now also requires a short round trip between the two others, and holds in none of those ten.

None of this has run on real machines. `UNCOMMITTED_ENTRIES_MAX`, `PONG_TIMEOUT_TICKS` and the clients' timers were not varied.

## Open

- The timeouts of grants led to [deferred revocations](deferred-revocations.md). A delay below 200 ms gets no larger window, and was not measured.
- With a zone down and a hung disk, the retries exceed 5%.
- Evening out the load is slow where the empty nodes hold no spares. In `uneven-load --scale 64 --check-rate 120000`, one node's part of the requests fell from 35% to about 25% in 40 s.
- A same-zone spare that was opened while a zone was down stays until its rotation, 5 to 15 minutes later.
- Client threads still run at a niceness of 5, so eight of them outweigh the core thread on one core until their clients have left.

## Each slowdown in the fleet simulator

`--slowdown` gives node 2 one core, stops of 30 in every 60 ms, 100 ms for each disk operation, a hung disk, 300 ms of delay, or 5% loss in both directions.
The summary's `settled` covers the time from 1 s after that begins. These are single runs with `--scale 32 --warmup 6s`, and each figure is a p99 in ms.
A herd has 50 restores, so its p99 is its slowest one.

| Slowdown | All zones up: checks | Writes | Herd | A zone down: checks | Of clients that began at the node, and of the others |
| --- | --- | --- | --- | --- | --- |
| none | 58 | 55 | 91 | 73 | 58, 82 |
| `one-core` | 58 | 58 | 51 | 155 | 170, 144 |
| `stops` | 65 | 63 | 102 | 173 | 163, 178 |
| `slow-disk` | 62 | 58 | 104 | 80 | 77, 83 |
| `hung-disk` | 61 | 61 | 104 | 111, and writes time out | 114, 108 |
| `delay` | 68 | 61 | 117 | 1,540 | 1,709, 1,201 |
| `loss` | 61 | 62 | 91 | 286 | 285, 286 |

With a zone down, one core makes the checks 2.1 times as slow, and 1.4 and 1.3 times with seeds 2 and 3. The two other nodes cannot carry all clients there.
The model has no run queue, so one core slows a simulated node far less than a real one.
