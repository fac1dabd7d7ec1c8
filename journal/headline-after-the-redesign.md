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
