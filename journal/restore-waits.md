# Where a restore's time goes

## Problem

On the reference deployment the fleet made a restore three to five times slower, and nothing said where. The suspects were fsync, the queue of writes, and the nodes' CPUs.

## Method

Nodes now time [each stage of a request](../docs/internals/architecture.md#load-control), and log the stages of each restore. Beside each run, a separate process at a high priority sent a UDP
datagram to one node every 2 ms: the **bare round trip**. Runs lasted 7 to 10 s, with a zone down unless stated. All machines are VMs with 8 cores on shared hosts,
and each set of VMs is different, so only rows of one table compare. Times are in ms.

## The trace of dddd2cd

The reference deployment, with the stage times as its only change. Steal was at most 1.5 cores on one node, and under 0.5 on the others.

| Beside the herd | Herd p50, p99 | Bare trip p50, p99 | The median restore in a node | The slowest 1% in a node |
| --- | --- | --- | --- | --- |
| nothing | 17, 40 | 1.5, 3.0 | 2.5: hints 0.5, round 1.9, proof 0.1 | 7 |
| the checks | 26, 87 | 3.5, 11 | 5.8: hints 0.6, batch 0.9, round 3.8, proof 0.5 | 27: batch 12, round 11 |
| the writes | 42, 129 | 3.1, 9.5 | 12: hints 0.9, batch 0.6, trips 5.0 and 4.7, proof 0.6 | 59: batch 25, trips 17 and 12 |
| both | 82, 174 | 7.2, 20 | 22: hints 1.2, batch 1.5, trips 9.4 and 8.3, proof 1.5 | 59: batch 7, trips 22 and 23, proof 5 |
| both, again | 64, 130 | 5.4, 13 | 20: hints 1.2, batch 1.2, trips 8.4 and 7.7, proof 1.7 | 45: batch 4, trips 16 and 18, proof 5 |

- **The fleet makes every trip three to five times longer, also for a process that shares nothing with the node.** A restore made five trips, waited for the slowest of three cells, and
  in a quarter of the cases made three more under a second nonce.
- **Writes add the second trip of the round**, and that second nonce.
- A restore never waited in the queue at the median. The node's own work, the hints and the proof, was 3 of 64 to 82 ms.
- The herd alone spends half of its time in the client: 7 ms of CPU for a restore of one cell, of which 2 ms are page faults.

## Wrong guesses

One cell with 10,500 requests/s for each node, two runs each, alternating. [The switches](../experiments/restore-wait-switches.patch) changed within running processes.

| Guess | Test | Herd p50 | Herd p99 |
| --- | --- | --- | --- |
| | none | 31.1, 29.8 | 73, 63 |
| Reads wait for fsync | no fsync | 31.9, 29.1 | 79, 59 |
| Rounds and their acknowledgements fill the link | rounds 3 ms apart, delayed acknowledgements between nodes | 32.0, 30.7 | 66, 66 |
| Five leaders make too many appends | one leader, appends twice as far apart; 160 syncs/s instead of 1,000 | 29.3, 27.3 | 70, 65 |

No read waits for a sync in the code either. Traffic between nodes is under a fifth of a node's packets.

Another cell, with 13,000 requests/s for each node, tested whether the node's threads delay the VM's network threads. Steal explains the differences better than any setting does.

| Node | Herd p50 | Bare trip p50 |
| --- | --- | --- |
| unchanged | 32, 45 | 3.2, 5.6 |
| on six of eight cores | 55, 39 | 3.5, 5.2 |
| on four | 42, 46 | 5.1, 4.7 |
| client threads under `SCHED_IDLE` | 40, 53 | 4.8, 6.2 |
| under `SCHED_BATCH` | 40, 38 | 3.3, 4.5 |

Nor is it the number of packets or bytes alone. Seven machines sent one idle node 42,000 bare requests/s, or 28,000 with 4 KB responses, and the median trip stayed at 2.0 to 2.4 ms.
Those came in bursts on a few connections. The fleet's are spread over time, 4,000 connections and 16 machines, which the VMs' tunnel cannot batch, and its clients keep 60 further cores of the same hosts busy.
We did not separate these causes.

Huge pages cost the load generator 11 ms of the lone herd's p99 (43 and 48 with them, 31 and 38 without), since a first access to one takes about that long in a VM. The generator is unchanged,
so that both releases pay the same.

## What was built

| Change | Removes | By itself |
| --- | --- | --- |
| [Signers exchange floors](floor-exchange.md) | half a trip | herd p50 from 34 and 37 to 31 and 30 on one cell |
| The round starts before the hints are built | the hints from the critical path | the stage `dispatch` from 1.2 to 0.2 for 256 checks, and from 0.5 to 0.3 for 85 |
| [No second nonce for a version or a late handshake](restore-trips.md) | 2.5 trips of a quarter to a third of the restores | requests of a restore from 3.8 to 3.00, signature checks from 14.5 to 12.0 |
| [The account's status beside the document](account-filter.md) | a cell of most single checks | requests of a single check from 1.7 to 1.05 |
| [A send time in the first attempt](send-time.md) | most reissues | requests of a write from 1.24 to 1.01 |

The last two together lower the fleet from 110,000 to 91,000 requests/s, and from 440 to 360 MB/s. Their latency was not measured one at a time.

## Equalizing the members' waits

Every round needs the slowest of three nodes, and its round trip grows with its own clients. So [a switch](../experiments/equalize-waits.patch) moved clients away from any member whose waits were a quarter
above another's, although it had no more requests. It ran on the reference deployment, on hosts that stole up to 3.5 cores of one node.

| | Herd p50 | Herd p99 | Check p99 | Highest steal, cores |
| --- | --- | --- | --- | --- |
| without | 110, 114, 134 | 220, 268, 261 | 207, 305, 557 | 1.1, 1.6, 1.3 |
| with | 115, 150, 159, 150 | 210, 537, 582, 410 | 207, 5,341, 3,867, 516 | 2.0, 1.8, 3.4, 3.5 |

Steal was higher in the runs with it, so they do not prove a loss, but they show no gain. The nodes that took the clients reached twice the requests of others, and their reads then queued for seconds.
With a zone down, this deployment has no spare capacity to move load into. It was not kept.
