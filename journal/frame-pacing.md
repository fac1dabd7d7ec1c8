# Frames and wake-ups on many cells

## Problem

On the same machines and load, [16 cells collapsed](gateways-and-healing-at-full-size.md) where three did not. Appends and rounds were spaced by each node's own rate.
A cell with a fifth of the load fell below those thresholds, so each write paid for its own forward, appends, acknowledgements, commit positions and round. Nothing slowed down when the network did.

## Counts

Voters now count their frames by kind. A frame counts for the first kind that it holds, in the order of this table, and also if its peer is down.
The fleet simulator ran the headline at scale 1 on 15 servers with a zone down, for a herd of 1 s, before any change. Rates are for the whole cluster and one second.

| | 3 cells, direct | 16 cells, gateways |
| --- | --- | --- |
| Rounds | 961 | 4,608 |
| Frames: proposals; floors; replies | 2,762; 846; 1,547 | 14,423; 5,988; 7,869 |
| Appends; acknowledgements | 4,640; 2,381 | 9,817; 9,048 |
| Heartbeats | 1,344 | 7,796 |
| Forwards; commit positions; clocks | 2,850; 184; 271 | 3,506; 3,190; 1,736 |
| Packets between peers, with data and empty | 14,823; 7,461 | 51,141; 25,685 |
| Packets between gateways and cells | 0 | 42,169 |
| Packets of clients | 461,691 | 225,759 |

The protocol needs six messages for a round and five for an entry with a zone down, but no number of rounds or entries. If each node sent all of its messages together, it would need two frames in an interval.
An idle node sends 115 frames a second, all of them heartbeats. Heads are 11 to 14 MB/s, beside about 750 to clients.

On real processes **a wake-up costs more than its work**: the core threads used 113 us for each, and the largest symbols of their profile were the kernel's interrupts.

## Design

A voter sends to its peers at most once in an interval. Rounds and appends begin only at those instants, so they are as large and as recent as possible. Heartbeats and elections do not wait.
While frames wait, the core thread sleeps, and takes its inputs twice in an interval. No other thread then has to wake it.

The interval is half of the queueing delay, up to 4 ms, times the square root of the cells on the host, up to 24 ms. That delay is the round trip of pings beyond the distance, or the wait for a busy CPU.
It is zero on an idle host, and a node that has been quiet may send four times at once.

## Real processes

[`peer_traffic.py`](../experiments/peer_traffic.py) on a quiet machine of 32 cores, with a zone down, 300,000 records and 1,000 clients. `5660eebe` ran with `DELAY_FRACTION` at 0 and at 0.5, alternately, three times each.
The cells show ranges. No call failed, and no answer was wrong.

| Cells, servers' cores; checks/s, writes/s | Pacing | Frames/s, thousands | Core threads; all, in cores | Checks p50; p99 ms | Writes p99 | Restores p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 3, 12; 60,000, 7,500 | off | 36 to 39 | 3.3 to 3.5; 8.7 to 9.0 | 12 to 13; 46 to 55 | 47 to 54 | 83 to 87 |
| | on | 19 to 20 | 3.1; 8.7 to 8.8 | 8 to 9; **23 to 25** | 26 to 29 | 55 to 56 |
| 16, 16; 30,000, 3,750 | off | 48 to 50 | 5.5 to 5.7; 12.1 to 12.3 | 168 to 171; 532 to 573 | 326 to 393 | 477 to 610 |
| | on | 32 to 35 | 4.7; 11.5 to 11.7 | 157 to 184; **549 to 651** | 393 to 449 | 524 to 836 |

So three cells halve their p99 at the same CPU, and **16 cells on one machine save a third of their frames, but no time**. In closed loops on five nodes, batched checks made 652,000 to 804,000 a second
against 783,000 to 837,000 without pacing, a loss of 9% at the median. Batched writes and a lone writer stayed within the noise, apart from one run that was 10 to 20% slower. The CPU of a batched check or write did not fall.

### Earlier variants

Each row is **one run**, and only adjacent rows compare. These builds counted the nodes on the host instead of its cells, so their intervals were 2.2 times as long.
That did better on 16 cells, so a host with many cells may deserve more than the square root.

| Cells, servers' cores; checks/s, writes/s | Variant | Frames/s | Core threads; all, in cores | Checks p50/p99 ms | Writes |
| --- | --- | --- | --- | --- | --- |
| 3, 12; 60,000, 7,500 | no pacing | 26,900 | 3.3; 9.3 | 21/91 | 22/88 |
| | paced frames, without the sleep | 5,600 | 2.3; 8.1 | 20/48 | 32/61 |
| | with it, and the first signal | 9,000 | 2.2; 8.3 | 13/30 | 23/40 |
| 3, 16; the same | no pacing | 49,900 | 4.5; 10.9 | 6/23 | 8/27 |
| | the corrected signal | 20,600 | 3.5; 9.9 | 7/20 | 12/25 |
| 16, 16; 30,000, 3,750 | no pacing | 50,400 | 5.7; 12.2 | 168/610 | 64/420 |
| | the corrected signal | 28,200 | 3.9; 11.5 | 99/336 | 49/218 |
| 16, 12 or 16; 60,000, 7,500 | any | 19,000 to 30,000 | 2.9 to 3.6; 9 to 12 | **most fail** | |

In the last row the cells answered a read in 15 ms and a write in 70, but calls stayed in the gateways for 600 ms. On [separate machines](headline-after-the-redesign.md#with-paced-peers-on-3-16-and-64-cells), 16 cells now send as many packets as three, and lack CPU.

Closed loops on five nodes and 8 cores, one run of 2 s each, in operations/s:

| | No pacing | The first signal | Corrected |
| --- | --- | --- | --- |
| One writer | 463 | **180** | 499 |
| One reader | 1,250 | **458** | 1,514 |
| 32 writers | 5,447 | 2,401 | 5,348 |
| Batches of 64 checks | 770,000 | 517,000 | 704,000 |
| Batches of 256 writes | 115,000 | 112,000 | 105,000 |

**The first signal was wrong.** It took the core thread's total wait for a CPU, which includes the time to wake an idle one. A lone caller thus paced itself. The first 100 us of each wait no longer count.

## The fleet simulator

| Run | Without | With |
| --- | --- | --- |
| `tests/many_cells.rs`: eight cells on three servers with 25,000 packets/s each | most checks and grants fail | checks 53/177 ms, none fails |
| The same with 40,000 | 514/1,353 ms; 225 grants fail | 19/59 ms |
| The headline on three cells at scale 8, with an interval of a quarter, **half** and all of the delay | 69/183 ms | 57/161, **52/130**, 53/135 |
| Three cells through gateways, whose links are full of bytes; three seeds | checks' p99 448 to 512 ms | 426 to 473, and the grants' is 50 ms higher |

A limit of 16 ms on every host raised that last p99 to 605 ms. Beyond 4 ms a lone node has no packets left to save.

## Smaller changes

| Change | Its own effect |
| --- | --- |
| The hosts of a zone get equally many gateways, each with its host's threads | Two of ten servers had two with 16 cells, and four with 64, where a gateway also had only two threads. Not timed. |
| A leader waits longer for its majority if its fastest peer has answered late | Elections on simulated links with heavy loss fell from 58 to 20, and from 10 to 0. On one real server, four nodes were found slow and handed over their shards, which counts as elections too. |
| A peer whose pongs are late like all others still counts as stable | After a partition in an overload, leaderships returned within 4 s in six of six simulated runs, and before in three of six. |
| A round whose only two peers are late does not ask them again | Saves their second signature; 3% of the replies' bytes in the simulator. |
| No proposal goes to a peer that has long been silent, if two others answer | Saves only its encoding. Without that condition, reads waited for a timeout after a third node's pause. |
| Storage threads sleep without the runtime's timer | 53 idle nodes: 9,200 context switches a second instead of 13,600. |

## Not built

- **Only changed heads in rounds.** Their bytes are 2% of a server's, and the core's profile is flat: no function has 4% of it.
- **One connection in both directions**, which would save the empty third of the peers' packets. With pacing that is 1 to 3% of all.
- **One connection between two hosts.** With 16 cells they share about one pair of peers.
- **Priority for peers' frames.** They have their own thread and sockets. What they share with clients is the queue of the link, which only the admission limit shortens.

## What stands in the way

A gateway's requests grow with gateways times cells: on one machine, 16 cells took one for every three or four writes, and each costs several wake-ups on both sides. A check also waits for the slowest of its cells, and so for any host that is short of CPU.
The required p99 on 16 and on 64 cells is missed, and the load on four times the machines was not measured.
