# The headline after gateways, spares and hierarchies

## Questions
The [first runs](gateways-and-healing-at-full-size.md) of these mechanisms failed calls even on three cells, where release 0.3.0 mostly does not. They had no control, and their hosts were busy.
Links and their packets set the limit, so one machine cannot answer these:

1. On the same machines, alternately, is the headline worse than with 0.3.0, on either route? If so, what takes the time?
2. Which change removes that, and what does it gain by itself?
3. Do 16 and 64 cells finish on the same cores, once replication sends fewer packets?

The smallest cluster has the ten live servers of 8 cores, five lost ones of one core, and 24 load machines of 4 cores, with 50 million records.

## Both builds fail on hosts that withhold half of the cores
The control is release 0.3.0 with today's benchmark tool and its account filter. *Before* is `835f12b7`. The first five rows were built without LTO. In every run, two to six of the ten servers lost 2.4 to 5 of their 8 cores, and two of them shared a cell.
Each row is one run, in this order. No answer was wrong. A run has about 820,000 check calls and 910,000 writes.

| Build | Restores: p50/p99 ms; failed | Failed check calls | Failed writes | Elections | Highest steals |
| --- | --- | --- | --- | --- | --- |
| before | 305/2,540; 0 | 250,762 | 41,736 | 0 | 3.2, 3.1, 3.1 |
| 0.3.0 | 274/timeout; **1,510** | 84,406 | 10,794 | 6 | 4.3, 3.8, 3.2 |
| before, through gateways | 375/1,163; 0 | 54,653 | 2 | 0 | 2.6, 2.4, 1.5 |
| a window of at least 8 MiB, 300 ms tolerated | 414/6,160; 7 | 1,940 | 3,931 | 29 | 4.3, 4.0, 3.4 |
| before | 279/2,196; 0 | 107,713 | 6,685 | 0 | 4.3, 3.9, 3.7 |
| before | 387/5,800; 0 | 219,669 | 47,126 | 0 | 5.0, 4.4, 2.8 |
| **a delay must last 5 ticks** | 247/1,122; 0 | **15** | **0** | 0 | 4.4, 3.2, 3.0 |
| 150 ms tolerated | 181/1,106; 0 | 0 | 0 | 0 | 3.9, 3.8, 2.0 |
| 10 ticks | 254/4,653; 0 | 14,790 | 1,464 | 0 | 4.3, 4.0, 2.3 |
| before | 161/2,228; 0 | 21,393 | 2,249 | 0 | 4.0, 3.7, 2.1 |
| **5 ticks** | 140/1,999; 0 | **0** | **4** | 0 | 3.5, 3.2, 2.3 |
| 5 ticks, 100 ms tolerated | 237/1,565; 0 | 0 | 21 | 5 | 4.3, 3.9, 3.8 |

**The window mistook steal for a queue.** While calls failed, the servers had 2.5 idle cores. A log of each tick showed a node at its least window, 256 KiB, whose round trips still jumped between 12 and 333 ms.
One delayed tick cut the window by a quarter, and a good one added an eighth, so it collapsed whenever a third of the ticks were delayed. Now it shrinks only after five delayed ticks in a row, and holds its size until then, as CoDel does with a standing queue.

A tolerance of 150 ms did as well in its one run, but it also admits a real queue of 150 ms in front of the peers' frames. The widest window had 29 elections. The run with 10 ticks failed because three of one cell's four nodes were short of CPU,
and the fourth reached its tunnel's limit at 96,000 packets/s.

**The p99 of these runs is a load machine's.** In the three reports that I read, 94 to 100% of the slowest 1% were on one load machine, which had 4% of the clients and lost two of its four cores. Later runs use 8 cores for each.

A healthy server's samples under this load: 45% idle, 25% client threads, 9% the tunnel, 7% apply threads, 6% the core thread, 2% the WAL. No function of the node has more than 1.1%.

## With paced peers, on 3, 16 and 64 cells
`e8731b20` adds the pacing of peers' frames, the pool of the state tree and the listing index. It ran on other VMs, with load machines of 7 cores. Each row is one run, and node 10 lost 3.4 to 5.3 cores in all of them.

| Cells, route | Scenario | Restores: p50/p99 ms; none failed | Failed check calls; writes | Servers' CPU, s |
| --- | --- | --- | --- | --- |
| 3, direct | headline | 87/260 | 0; 0 | 678 |
| 3, direct | two survivors on half of their cores | 103/358 | 0; 0 | 686 |
| 3, direct | instant herd; the last after 6.4 s, the floor's after 3.0 | 2,638/5,276 | 0; 0 | |
| 3, gateways | headline | 320/1,016 | 10,588; 0 | 1,014 |
| 16, gateways | half of the headline | 281/688 | 0; 0 | 841 |
| 16, gateways | headline | 672/1,753 | **596,460**; 23,455 | 1,158 |
| 64, gateways | a quarter of the headline | 1,655/5,472 | 46,687; 4,220 | 850 |

Sixteen cells no longer lose restores, and their packets equal those of three cells, 46,000 a second on a server. They now lack CPU.
**A part of that was the measurement's.** Each node's probe read all threads of its host four times a second. With five nodes on a host, that took one of its eight cores, and with 21 nodes presumably far more. Probes that share a host now skip the threads.

## The required figures
The same cluster, with load machines of 7 cores, must now answer whether the table of overloads holds in repeated runs, what listings cost the herd, and what 16 and 64 cells carry without the probes' overhead.

`49e26bf9` ran with 50 million records, in this order; some of these VMs had an older CPU. No restore failed, and no answer was wrong. Times are in ms.

| Cells | Scenario | Restores: p50, p99, last | The floor's p99, last | Failed check calls, writes | Revocations' p99 | Highest steal |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | headline | 159; 498; 946 | 68; 148 | 0; 0 | 573 | 3.6 |
| | with 400 listings/s | 102; 272; 494 | | 0; 0 | 381 | 2.1 |
| | the fleet alone | | | 0; 0 | 254 | 3.0 |
| | instant herd | 2,130; 3,801; 4,325 | 2,359; 2,982 | 0; 0 | 494 | 1.4 |
| | headline | 64; 239; 713 | 161; 1,049 | 0; 0 | 200 | 0.9 |
| | with listings | 118; 356; 614 | | 0; 0 | 508 | 2.8 |
| | the fleet alone | | | 0; 0 | 1,319 | 3.9 |
| | instant herd | 2,916; 5,603; 5,898 | 3,441; 4,489 | 0; 0 | 516 | 4.2 |
| | headline | 100; 251; 549 | 1,442; 2,998 | 0; 0 | 281 | 3.2 |
| | with listings | 248; 1,221; 3,211 | | **98,920; 11,933** | 6,652 | 4.6 |
| | the fleet alone | | | 0; 0 | 218 | 4.1 |
| | instant herd | 2,343; 4,620; 4,784 | 1,917; 2,933 | 0; 0 | 424 | 1.6 |
| | one survivor on half of its cores | 65; 183; 696 | | 0; 0 | 128 | 1.7 |
| | two | 78; 206; 379 | | 0; 0 | 172 | 1.1 |
| 16 | 0.7 of the headline | 146; 352; 578 | | 0; 0 | 230 | 1.1 |
| | headline | 221; 537; 1,876 | | 0; 0 | 383 | 0.3 |
| 64 | a quarter | 191; 750; 1,876 | | 0; 0 | 500 | 1.2 |
| | half | 344; 1,147; 2,343 | | 0; 0 | 660 | 1.1 |
| 3 | headline, after a restart | 203; 655; 1,155 | | **180**; 0 | 705 | 3.8 |
| 16 | the same | 442; 1,532; 2,228 | | **205,574; 615** | 959 | 2.8 |
| 3 | the same | 82; 202; 465 | | 0; 0 | 179 | 2.1 |
| 16 | the same | 432; 1,401; 2,073 | | **201,402; 114** | 1,081 | 3.5 |

- **The floor is too noisy for a ratio.** It runs seconds before its herd, with other steal, and its p99 ranged from 68 to 1,442 ms. The headline's ratios are 7.3, 1.5 and 0.2.
- **The instant herd** ends at 1.3 to 1.6 times its floor. But that floor took twice as long as [with 32 load machines](where-the-time-goes.md), and the herd is no faster than there. So this does not show the required 2.
- **Sixteen cells carry the headline only while no server loses cores.** Their servers use half as much CPU again as with three cells, or more. Each server holds voters of five cells, so one slow server delays nearly every batch. Both failed runs also followed a restart.
- **Sixty-four cells** put 21 nodes on a server, and need as much CPU for a quarter of the load as 16 cells for 0.7. The full load was not tried. On both, a restore has one connection and one request.
- **400 listings a second cost the servers 28% more CPU** in the two runs that completed, about 18 ms each. In the third, 42% of the listings failed too.

### Where the time goes
The second headline, which had the least steal:

| A restore, ms | Median | 90% | p99 | Last |
| --- | --- | --- | --- | --- |
| First request sent | 19 | 42 | 112 | 385 |
| Last response | 62 | 111 | 238 | 713 |
| **Ready** | 64 | 113 | **239** | 713 |
| The floor: 4 trips and 145 KB, against 217 KB | 33 | 73 | 161 | 1,049 |

A request waited 0 ms for the window, 20 ms for its round and 3 ms for its thread and its proofs. A bare round took 5 to 14 ms.
Until 90% were ready, a server computed on 2.1 cores, spent 2.1 in the kernel, waited for its disk on 0.1, lost 0.3 and left 3.4 idle. It sent 57 MB/s, and handled 53,000 packets/s.
Of the slowest 1%, 87% used the node with the most steal, which served 30% of all, and 62% started in one second. They had no more requests or bytes than others.

So the servers mostly wait for trips, which their packets slow down. **The next bottleneck is the fleet's 100,000 small requests a second**, at five packets each. Gateways [take them off the voters](four-times-the-machines.md).

### Goodput
`benchmarks/overload.py` ran three times on `a3f46f8e`, on an idle machine. At twice the capacity, restores of 256 checks kept 91, 83 and 90% of it, and those of 5,000 checks 67, 98 and 87%.
My limit of 110 s for each size cut off the higher factors, except two runs of 5,000 checks at five times the capacity: 22% and 124%.
