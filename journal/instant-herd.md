# The instant herd

The restore window is replaced by one window for all requests: see [load-control](load-control.md).

## Problem

12,000 clients that start in one instant, with a zone down, needed 3.0 s; 2 s is required. The nodes' CPUs were mostly idle, and the bare
traffic took 1.3 to 2.2 s. Timing the client's steps had [explained nothing](machine-limits.md#the-instant-herd-from-32-load-machines).

## Method

We captured the TCP headers on the nodes and the load machines, and classified every packet. The first runs used one cell of the reference
deployment with its share of the load machines, 11. A [temporary build](../experiments/instant-herd-switches.patch) switched each change at run time.
The hosts were shared, and one setting varied by 30% within minutes, so only alternating runs are compared.

## Finding

The node that is alone in its zone served about 4,000 restores:

| | Needed (computed) | Captured |
| --- | --- | --- |
| Packets | 56,000 | 205,000 |
| SYN, SYN-ACK and reset | 8,000 | 64,000 |
| MB sent | 365 | 594 |
| MB of requests | 36 | 69 |

A node's network carries about 50,000 packets or 300 to 450 MB a second. The first second went to the connect race and its repetitions. Then all
responses left at once, since each fits into a new connection's initial window, and overflowed the node's transmit queue. Rounds waited behind them.
The handshakes had measured round trips of 150 ms, so each loss cost 0.5 to 2.5 s of retransmission timeouts. That was the tail.

## Changes

- **Window.** A connection's first large read waits for a share of a window, and holds it until the response is acknowledged (`SIOCOUTQ`).
  A client allows for that wait after slow handshakes.
- **Connects.** Two zones race instead of three. A slow connect postpones the second handshake, and omits the overlapped one and the reachability check.
- **Socket options.** The TLS Finished shares a packet with the request. As two packets, they had also triggered an early loss probe, which
  repeated the request. The node delays its acknowledgements, and writes a response at once instead of 64 KiB at a time.
- **Descriptor table.** It grows at the start of the process.

Each by itself on the reference deployment, in three alternating runs while the hosts were busy. Counts are the mean of the runs, for the ten live nodes
over 4.5 s, with the background writes; they omit the end of the longer runs.

| Enabled | Last client ready, s | Packets, millions | Retransmissions |
| --- | --- | --- | --- |
| none | 8.0, 3.4, 6.0 | 1.65 | 48,600 |
| descriptor table | 5.3, 3.9, 4.1 | 1.67 | 41,600 |
| socket options | 3.0, 3.4, 4.8 | 1.48 | 33,800 |
| connects | 3.9, 3.4, 3.3 | 1.45 | 19,300 |
| window | one did not start, 3.7, 3.2 | 1.36 | 3,300 |
| **all** | **2.0, 2.4, 2.7** | **1.05** | **2,900** |

No change suffices alone. The first runs of the first two rows had 9 and 2 elections, which a herd must never cause; no run with the window and the default listen backlog had one.
The descriptor table is within the noise here. By itself, opening 4,000 descriptors in a process with two threads took 130 to 138 ms without it and 3 ms with it.

On quieter hosts, none took 3.5 s and all 1.8 s. The headline herd, 4,000 clients in 10 s, went from a median of 39 ms and a p99 of 92 ms to 35 and 69 ms (one run each).

## The window's rules

| Rule | Why |
| --- | --- |
| It counts until the acknowledgement | We expected the round to clock the window, because it shares the node's queue. But a slow path to one host has its own queue, where up to a fifth of the segments were lost. |
| A host gets an equal share, and at least a sixteenth | The bare program lost nothing with 48 responses in flight to one host, and waited for a timeout with 64. A fixed share would slow clients behind one address. |
| It gates the admission, not the write | Waiting restores then cost no proof, memory or budget. Refusals fell from 22,000 to a few hundred. Gating the write was not built. |
| Only the first large read waits | TCP controls an established connection. A restore's second step, a single check and a write must not queue behind the herd. |
| A refusal says `NoQuorum` if no restore was answered during the wait | Found in review: `Overloaded` kept clients on a node without a quorum until their timeout, since each retry restarted the hedge's timer. |
| A request counts for at most a sixteenth | Also from review: one large listing could take the whole window. |

Last client ready on the reference deployment, in seconds. Only the runs of one column alternated.

| Restores in the window, and for each host | Quiet hosts | Other hosts |
| --- | --- | --- |
| 160, 16 | 1.8, 1.9 | |
| 160, 8, without waiting for the acknowledgement | 2.3 | |
| **200, 12** | 1.8 | 1.9, 1.7, 2.3 |
| 256, 10 | 1.9, 1.8 | |
| 256, 32 | 2.9 | |
| 256, no limit | 2.3 | |
| 320, 20 | | 2.3, 1.7, 2.0 |
| 512, 16 | | 2.4, 2.0, 2.2 |

Some runs of the first column had the loss probes below. With 11 load machines, losses remained at 24 for each host, and most runs took 2.0 to 2.7 s.

The window bounds the rate at its size divided by a restore's latency. With zones 30 ms apart, that is about 2,000 restores/s for each node (computed), so the size is a setting.

## Tried without a gain

| Option | Result |
| --- | --- |
| A tiny frame every 40 ms while a response is unacknowledged, so that its SACK starts a fast retransmit | 2.2, 2.1, 2.3 s against 2.3, 1.7, 2.0 at a window of 320; 1.8, 1.9, 2.7 against 2.4, 2.0, 2.2 at 512 |
| [A restore that waited 0.9 s moves to another node](../experiments/shed-restores.patch), since the slowest node ends up to 0.6 s after the others | median 2.24 s against 2.31 in five runs each, for 4,300 to 5,700 refusals |
| CUBIC instead of the machines' BBR | 2.1 s against 1.8. Write p99 41, 49, 49 ms against 50, 41, 55 |
| A race timeout of 500 ms | a lost SYN then set the tail |
| The load generator's allocator keeps its memory. Clearing new pages is 42% of a load machine's first 0.35 s. | 1.9, 2.0, 2.0 s against 2.2, 1.9, 2.0 |

## Distance to the roofline

A node of a cell with three left sends 367 MB. On established connections, those bytes alone took 1.2 and 1.6 s on the slowest of six such nodes. Before them come about
32,000 packets of handshakes and requests, which keep its network busy for 0.4 to 0.6 s, and after them the group step takes 0.1 s. That is 1.7 to 2.3 s. In the same minute
the product took 2.3 and 2.4 s, and the bare program with its connects 2.2 s twice. The goal of 1 s needs a faster network.

## A short listen backlog, and a cold cache

Together they had timed out a fifth of an instant herd. Now no client fails. With all zones up:

| `net.core.somaxconn` | Cache | Last client ready, s | Leadership changes | With the rejected move to another node, on other VMs |
| --- | --- | --- | --- | --- |
| 4,096 | cold | 2.2 | 0 | 3.4 |
| 128 | cold | 6.2 | 7 | 6.8 |
| 128 | warm | 6.3, 6.1 | 5, 0 | 6.2, 7.4 |

We first published the last column as the product's, although its build had that patch; it had no leadership change. The others are from `9e6ea23`. [restore-capacity](restore-capacity.md) has
the cause of their leadership changes, and the fix.

We had suspected the accept queue. The larger cost is SYN cookies, which a full backlog turns on: they limit a segment to 1,448 bytes, where these machines use 59,948. A network with an
ordinary MTU has that segment size anyway.

## The final runs

A third set of VMs, at `9e6ea23`, took 1.97, 2.12, 2.55, 2.37, 3.11, 3.39, 1.89 and 1.88 s, and the bare program between them 1.6 to 2.2 s. That set misses the required 2 s at the median.
The last three runs were monitored. In the two fast ones, the hosts withheld at most 7% of a node's CPU time. In the slow one they withheld 24% and 34% from two nodes of one cell, whose third node
slowed too, because every round needs all three. The other monitored cell finished its responses after 1.4 s. The bare program uses little CPU and has no rounds, so it does not see this.

Two further sets were started for other rows, and ran the same build: 1.77, 1.90 and 1.90 s; and 2.01, 1.88 and 1.75 s, beside 1.5, 2.1 and 1.7 s bare. Before the last set we decided to report the median of all 14
runs, whatever it would be. It is 1.93 s. The margin is smaller than the difference between sets: on the busy hosts of the tuning runs, nearly the same code took 2.1 to 2.6 s.

What remains to try: gate the write instead of the admission, so that a stalled round does not idle the link; and spread the handshakes over the herd, since the link is nearly idle during their 0.5 s.

## Overload

The changes could affect an overload, whose clients also connect at once. On five one-core VMs, offered five times their capacity, the two builds alternated, and so did checks and writes:

| Completed a second | `7b9d10f` | `9e6ea23` |
| --- | --- | --- |
| Checks | 46,000, 56,000, 47,000 | 68,000, 72,000, 85,000 |
| Writes | 4,260, 5,790, 5,600 | 5,610, 7,000, 3,610 |

Without the checks in between, and with one build on the VMs, writes had completed 9,300, 9,720 and 8,970. Why an overload lowers the next one's goodput, on both builds, was not traced.

## A side effect

On one machine with all cores shared, the p99 of 4,000 clients in 10 s fell from 63 to 26 ms between two measurements with the same command. The likely cause is the descriptor table,
whose growth had stalled the load generator and the nodes. The changes were not separated there.
