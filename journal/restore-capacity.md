# The size of the restore window

The restore window is replaced by one window for all requests: see [load-control](load-control.md).

## Problem

With a listen backlog of 128, two of three [instant herds](instant-herd.md) changed leaders. We first documented that as a limit of a wrong setting. It was a defect under the defaults:
that backlog only forces the small segments that a network with an MTU of 1,500 always has, and our test VMs had an MTU of 60,000.

The window was fixed at 16 MiB, which is over 11,000 such segments, and the VMs' transmit queue holds 2,000. Peer traffic was dropped with the responses, and one retransmission timeout is most of an election
timeout. On a slow link the window also took longer than its hold timeout of 0.5 s, and then limited nothing. The runs with a zone down had hidden this, since a pre-vote among three nodes needs the leader's own vote.

## Method

Every run is one cell's share of the instant herd: 21 shards and `herd --arrival-window 0s --working-set 85 --write-rate 10000`.

- **VMs:** five nodes with 17 million records, and 11 load machines, all of 8 cores. **Small segments** is the backlog of 128 with all zones up. **Large segments** is the default backlog with a zone down.
- **Shaped:** one 32-core VM with 2 million records and `--timeout 30s`. Each node has its own network namespace on a bridge, and sends through `tc qdisc ... tbf rate 200mbit burst 256k limit 750k`, or `limit 32m` for a long queue.

## Options for the size

Shaped, one run each, as short queue / long queue:

| Window | Last client ready, s | Write p99, s | Leadership changes |
| --- | --- | --- | --- |
| fixed | 19.3 / 17.7 | 15.5 / 15.2 | 25 / 11 |
| fixed at a quarter | 15.9 / 15.0 | 1.9 / 1.9 | 0 |
| fixed at a sixteenth | 17.4 / 17.1 | 0.3 / 0.3 | 0 |
| shrinks above a queue delay of 50 ms | 16.0 / 16.0 | 1.3 / 1.0 | 0 |

A small fixed window would limit a fast network, so the size must adapt. The signal is the time from a restore's admission to its response, above the least of the herd. That time includes a round, so it measures
what must be protected. The time of delivery was not used, because distant or failed clients raise it.

On the VMs, each row alternated with the fixed window, whose figure is in brackets. They are medians of three to six runs.

| Rule | Small segments: dropped packets | Their write p99, s | Large segments: last client ready, s |
| --- | --- | --- | --- |
| Delay of 50 ms; a restore adds half of its cost | 3,700 [45,000] | 0.49 [1.27] | **2.57** [2.17] |
| Delay of 100 ms; it adds all of its cost | **38,000** [45,000] | 1.30 [1.27] | 2.14 [2.17] |
| Delay of 100 ms, or of 20 ms with a loss; it adds an eighth, and a delay subtracts less | 2,600 [45,000] | 0.62 [1.27] | 2.13 [2.14] |
| **The same; it adds a sixteenth** | 480 [45,000] | 0.51 [1.27] | 2.19 [2.14] |

Neither delay worked alone: the busy hosts' own jitter exceeds 50 ms, and the queue overflows near 100 ms. Retransmissions, from `TCP_INFO`, tell the two apart.

## Duplicate answers in a long herd

With a good size, the shaped herd still took 16 s and had 29,000 hedges. After fast handshakes a client hedges at 1 to 1.5 s, but a restore may wait for 1.8 s, so many were answered by two nodes.

| Option | Shaped: last ready, s; hedges | Large segments: last ready, s, against 2.01 for the fixed window; four runs |
| --- | --- | --- |
| None; the delay rule of 50 ms | 16.0 / 16.0; 29,000 | |
| The node refuses after 0.7 s | 12.6 / 11.8; 67 | 2.46 |
| That refusal with the fixed window | 17.9 / 16.4; 16,000 | |
| The refused client also connects to another node | | 2.31 |
| The same, but restores near the front of the queue stay | | 2.13 |
| **After a refusal, a first read hedges only after 2 to 3 s**; the final size rule | 12.9 / 13.6; 4,300 | see above |

We blamed the early refusal for its 2.46 s, but it ran with the 50 ms rule, which later cost as much by itself. It was not tried with the final rule. The chosen option sends no further packets.

One VM often sends half as fast as the others, and then sets the last second of a herd. Moving clients did end the three nodes together, but its handshakes halved their rate for 0.4 s.
[The patch](../experiments/restore-window-policies.patch) has these options.

## Independent review

Its figures are from a model of the link in virtual time.

| Finding | Fix |
| --- | --- |
| With 2% of the restores large and slow, the window collapsed on an idle link: 8.6 s instead of 1.0 | A restore's latency counts for at most that of a later one: 1.2 s |
| A timeout could become the base latency, and a stall then grew the window | The base is at most 300 ms |
| One refusal delayed a client's hedges until its first answer, also for writes | Only reads, and only for 2 s |

## Result

`9e6ea23` against `7ea3ab1`, alternating, with all zones up:

| Network | Build | Last client ready, s | Write p99, s | Leadership changes |
| --- | --- | --- | --- | --- |
| VMs, MTU 1,500 | before | 9.5, 8.3; 1,142 clients timed out | 5.4, 4.1; 4,280 failed | 0, 8, 1 |
| | after | 6.1, 5.9, 5.8 | 1.5, 0.9, 0.9 | 0 |
| Other VMs, MTU 1,500 | before | 8.5, 7.7, 5.8 | 3.6, 3.6, 2.8 | 4, 5, 0 |
| | before the review's fixes | 4.2, 4.2, 4.5 | 0.6, 0.7, 0.6 | 0 |
| Shaped, short queue | before | 27.2, 22.5, 21.9 | 15.0, 17.4, 17.3 | 25, 14, 29 |
| | after | 13.5, 13.5, 14.2 | 1.1, 1.2, 1.2 | 0 |
| Shaped, long queue | before | 19.6, 22.5, 18.0 | 14.6, 21.5, 15.7 | 20, 29, 13 |
| | after | 14.6, 13.8, 14.1 | 1.2, 1.2, 1.1 | 0 |
| Shaped to 400 Mbit/s | before | 5.7, 6.9, 6.8 | 2.4, 3.8, 3.9 | 0 |
| | after | 5.8, 5.7, 6.0 | 1.0, 0.9, 0.8 | 0 |

The reference deployment, with large segments and a zone down, neither gains nor measurably loses:

| | Before | After |
| --- | --- | --- |
| Instant herd, s; bare 2.3, 1.6, 2.0 | 2.32, 2.12, 1.88, 2.03, 2.00, 2.18 | 2.07, 2.05, 2.35, 2.53, 1.71, 1.75 |
| 4,000 clients in 10 s: p99, ms | 74, 76, 76 | 74, 82, 70 |
| Working sets of 5,000, not alternating: p99, ms | 235, 188, 180 | 257, 201; one run did not start |

## What remains

These are from the model, or from reading the code.

- The initial 8 MiB queue for 0.36 s at 200 Mbit/s and 0.8 s at 100 Mbit/s. Such links need a lower `restore_window_reads`.
- If rounds become over 100 ms slower during a herd, the window shrinks to its least size before it takes the new base: 7.0 s instead of 2.6.
- A host's share is a part of the largest size. One host can therefore hold all of a smaller window, for 0.5 s at a time if its clients do not read.
