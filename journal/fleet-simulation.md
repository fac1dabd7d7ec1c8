# Load control in the fleet simulation

## Problem

With the headline's load from 12,000 clients, commit `3582383` fell into episodes of 7 s or more without a new fault. On real machines an episode
occurs in some runs only, and cannot be replayed. [The fleet simulator](../docs/internals/testing.md#fleet-simulator) makes it a function of a seed.

Unless stated otherwise, a figure is the median of seeds 1 to 3, with the worst in parentheses, on one cell at scale 64. Overloads use scale 32.
Calls have a timeout of 5 s and restores of 10 s. The builds for these runs shared verified signatures between clients, which saves real time only.
Most runs predate the last commits before the patches' base, so a repeated run gives similar figures, not the same ones.

## Building the model

| Choice | Result |
| --- | --- |
| 100,000 packets/s in each direction separately | Matched the instant herd (2.8 s against 2.1, and 7.7 against 6.9 beside a fleet), but the old policy did not collapse. It did at 75,000 with more stalls. |
| **One queue for both directions** | Monitoring showed that a real node's traffic passes one thread. The headline from 96 clients then matched, and the instant herd became twice too slow. We kept it, as the stricter model. |
| A pause of 200 ms as the trigger, with separate directions | The old policy recovered within a second. |
| **Half of one machine's time withheld for 2 s**, as the real hosts do | It collapses. |
| Four load hosts at scale 128 | Overloads collapsed, but those hosts had less link capacity than the nodes. There are now 16. |
| Scaling only the window's maximum | An overload began with eight times the window, and its goodput was less than half. `Service::with_window_divisor` scales all of it. |

A first rule counted every election later than 4 s after a fault. That included the planned return of leaderships to a restarted node, which a
congestion can postpone. Such transfers counted as explained for one release, which [hid a defect](restored-load-tests.md).

## The collapse of 3582383

[The patch](../experiments/hedging-client.patch) has that commit's hedges, budget, probes, avoidance, connections to every node, two-request writes and
refusals. It lacks its client throttle, reachability check and lowered read budget, and approximates its restore window with the new one.
The throttle may be why real episodes ended; simulated ones do not.

`cpu-steal` at scale 8, with counts multiplied to full size. One of the three live machines runs at half speed from 0 to 2 s.

| Time, s | Link queue, ms | Rounds/s | Hedges/s | Handshakes/s | Refusals/s | Requests/s | Checks completed/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| -0.1 | 3 | 1,920 | 160 | 1,400 | 0 | 34,000 | 87,000 |
| 0.2 | 15 | 490 | 3,400 | 2,200 | 0 | 39,000 | 58,000 |
| 0.5 | 55 | 130 | 13,000 | 5,500 | 560 | 54,000 | 32,000 |
| 1.1 | 150, drops | 50 | 23,000 | 8,800 | 8,600 | 63,000 | 16,000 |
| 4 | 150 | 0 | 37,000 | 2,200 | 85,000 | 126,000 | 500 |
| 15 | 150 | 0 | 21,000 | 0 | 110,000 | 87,000 | 0 |

**What starts it.** Every round needs the slow machine, so latency doubles on all three nodes. A light client has one request in progress, so each late
request looks like a silent node. Each client has ten hedges saved, and opens a connection for the first. Within half a second the requests are up by 60%.
Rounds wait in the same queue, which makes more requests late.

**What sustains it.** Once latency exceeds 1 s, hedges need no budget. The full queue drops the peers' packets, rounds time out and leaders are lost.
Nodes then refuse, and clients retry within 200 ms. That keeps the requests at three times the normal rate, long after the machine is back.

| `cpu-steal`, scale 32 | Runs that never recovered | Herd p99 in each run, ms |
| --- | --- | --- |
| 3582383 | 2 of 3 | 441, timeouts, timeouts |
| without probes | 2 of 3 | 981, timeouts, timeouts |
| hedges only after 1 s | 0 | 171, 1,919, 2,125 |
| without hedges | 0 | 247, 2,148, 3,265 |
| **the new design** | 0 | 327, 472, 506 |

With all 12,000 clients, one run of the old policy lost 93% of the restores and did not recover.

## Three defects of the new design

| Defect | Fix | Before | After |
| --- | --- | --- | --- |
| At the start of an overload, every client holds a credit from quiet times, and sends a request for each call. Those packets alone fill the link, and no window limits them | A client sends at most two small requests until the node speaks again | 20x: 171,000 (131,000) checks/s, 8 (12) elections | 364,000 (358,000), none |
| After a restart, nodes refuse and each job is retried within 200 ms. The retries fill the links, so the cell cannot regain its quorum | The delay of all attempts doubles while a cell only refuses | 3 of 4 selected `random` seeds did not recover; `restart` p99 3.8 (4.3) s | all recover; 2.1 (2.1) s |
| A congested node takes its peers for silent, and its reports cause retries and handshakes | No reports while the fastest peer takes over 100 ms | 20x: 417,000 (383,000) checks/s; 52 of 168 restores failed in one `random` seed | 427,000 (412,000); none |

Other attempts at the first, on one seed of 20x: a batch delay that doubles with each unanswered request gave 224,000 checks/s. Starting the newest calls
first after 100 ms gave 178,000. A strict limit of two unanswered requests gave 384,000, but would let a stalled shard block the others. Together those two gave
445,000, and with a quarter of the credits 451,000.

## Credits against a deadline queue

[The alternative](../experiments/deadline-queue.patch) keeps the window and the failover, but has one queue by deadline, and clients send every request at once.
Both predate the second and third fix and the one-request write.

| Scenario | Figure | Credits and classes | Deadline queue |
| --- | --- | --- | --- |
| `headline` | herd p99, ms | 185 (223) | 368 (812) |
| `zone-before-herd` | | 216 (233) | 205 (381) |
| `zone-ahead-of-herd` | | 218 (265) | 531 (558) |
| `zone-during-herd` | | 260 (322) | 436 (662) |
| `cpu-steal` | | 438 (476) | 1,848 (1,876) |
| `cpu-steal` | check p99, ms | 1,154 (1,290) | **408 (543)** |
| `pause` | | 102 (179) | 107 (140) |
| `lag` | | 231 (233) | 241 (274) |
| `peer-partition` | | 81 (100) | 1,114 (1,126), cause not traced |
| `restart` | | 3,365 (3,567) | 3,120 (3,425) |
| `instant-herd` | failed restores; revocations; checks | 2%; 0%; 22% | 27%; 8%; **11%** |
| `short-queues` | | 1%; 0%; 24% | 22%; 4%; **10%** |
| `small-packets` | | 1%; 0%; 1% | 0%; 1%; 1% |
| `overload5x` | checks/s; failed revocations | 467,000 (419,000); 0% | under 1,000; 91% |
| `overload20x` | | 364,000 (358,000); 0% | under 1,000; 100% |

A queue in the node cannot protect the link in front of it. In an overload the requests displace the peers' packets, and each run had 36 to 56 elections.

## Each mechanism by itself

[The switches](../experiments/load-control-switches.patch) remove one at a time. The overload column has the first fix, and the others have none.

| Without | 20x: thousand checks/s | `instant-herd`: failed restores; checks | `cpu-steal`: herd p99, ms | Elsewhere |
| --- | --- | --- | --- | --- |
| nothing | 364 (358) | 2%; 21% | 462 (547) | |
| credits | 0, 37 elections | 5%; 23% | 312 (634) | |
| the call gate | 11 (8), 8% of revocations fail | 0%; 21% | 462 (547) | |
| class weights | 282 (247), 10% of revocations fail | 21%; 11% | 2,027 (2,081) | |
| early notices | 202 (177) | 0%; 18% | 497 (606) | `small-packets`: 16% of grants fail, against 5% |
| the controller: a fixed 32 MiB | 149 (138) | 0%; 13% | 1,240 (1,470) | `small-packets`: 37% of restores fail, against 1% |
| the controller: a fixed 4 MiB | 361 (344) | 0%; 24% | 533 (544) | `small-packets`: 6% of restores fail, but no check |
| the loss signal | 358 (338) | 4%; 19% | 499 (727) | `short-queues`: 1,459 drops against 968; herd p99 9.8 s against 9.1 |
| the spare's watch | 431 (429) | 0%; 25% | 398 (627) | check p99 of 1.5 to 1.7 s in a pause, a partition or a zone's failure, against 0.1 to 0.2 |
| the batch delay that follows latency | 360 (354) | | | |

- **The controller gains nothing over a fixed 4 MiB**, the size that suits these machines. A window eight times too large does real harm, so its only value
  is to find the size on other machines.
- **The loss signal gains almost nothing:** a third fewer drops with short queues, and 7% of the herd's time.
- **The batch delay that follows latency gains nothing** in the one scenario that was run, once the first fix exists.
- The watch cost 15% of the goodput at 20x through false reports, which led to the third fix.

## Where the design does badly

The final build recovered in 41 of 42 runs of the named scenarios. In the other, the later p99 was 169 ms against a limit of 157; the deadline queue has
161 ms with that seed's stalls. It recovered from all of 32 `random` seeds.

| Scenario | Result | Cause |
| --- | --- | --- |
| `lag` | Write p99 4.0 s; checks take 228 ms | The lagging node holds a write until its request timeout. A client leaves it only after a refused read. Before the one-request write, the read of the base did that, and the p99 was 294 (3,550) ms |
| An overload of 4 s with a timeout of 2 s; one run | 50% of the capacity at 5x, and 29% at 20x | The window shrinks in the first burst of requests, which it cannot affect, and needs about 2 s to grow back. Presumably the queue also serves first steps so late that their second steps expire |
| `instant-herd` | Last restores after 9.2 (10) s. Meanwhile 14 (16)% of the fleet's checks and 3 (6)% of its grants fail | The load exceeds the capacity for that long, and restores have the larger share. Notices are more than the requests in those seconds |
| `small-packets` | 1 (5)% of the restores fail | The same, with 40 times the packets |
| `restart` | 1 s of downtime costs 2.1 s at p99, and half of the requests are retries. Beside a large herd, calls fail for about 6 s | The fleet's handshakes fill the links before the cell has a quorum, and each refusal sends a client to a further node |
| `cpu-steal` | Check p99 407 (723) ms, above the writes' 326 | Reads have the smallest share for their volume |
| A zone returns | Single calls take 1 to 1.5 s | Not traced |
| `pause` | Check p99 81 (185) ms, and 97 ms at scale 8 | The report takes 100 ms, so the requirement of 100 ms holds only because few calls meet it |

## The default model against measurements

Measured figures are from the reference deployment. Simulated ones are single runs of one cell unless they say otherwise. The
[earlier policy](../experiments/hedging-client.patch) is that of commit `3582383`.

| | Measured | Simulated | Scale |
| --- | --- | --- | --- |
| Earlier policy, load from 96 clients: herd p50 and p99, ms | 36; 82 to 89 | 37; 78 | 8 |
| Its write p99, ms | 45 | 64 | 8 |
| Earlier policy with the fleet on three cells: requests/s | 117,000 to 137,000 | 149,000 | 32 |
| Its MB/s of responses | 565 to 645 | 720 | 32 |
| Earlier policy with the fleet: herd p99 in a run without a collapse, ms | 606 | 77 to 127 | 8 |
| Restores that timed out in a run with a collapse | 2 to 35% | 93% | 1 |
| Earlier policy, instant herd without the fleet: last client ready, s | 2.1 | 4.7 | 16 |
| The same beside a third of the fleet's checks, s | 6.9 | over 10 | 16 |
| First build with credits, instant herd beside the fleet: restores that timed out | 25% | 0 to 4% | 64 |

The model is close in steady operation, and shows the same collapse. It does not predict the size of an episode. A real tunnel gets cheaper for each packet
as its batches grow, so the model is too slow at saturation. Real hosts withhold up to half of the CPU time for seconds, which only `cpu-steal` includes.

A later trace led to [a calibrated model](fleet-calibration.md).
