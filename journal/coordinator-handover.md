# Moving to a faster coordinator

Replaced: nodes now tell a client when to move. See [failover](failover.md) and [slow-nodes](slow-nodes.md).

## Problem

One cell of five 8-core VMs served 333,000 checks/s to 8 clients, beside 10,000 writes/s. The median was 44 ms, but
p99 was 590 ms, with 8,792 retries and only 3 hedges. The nodes were half idle.

A trace of the client showed the cause. Probes made it prefer another node while requests were in progress on the
first. The new node's first answer superseded all of theirs. Each superseded answer was verified, discarded and
requested again, and also started its own consistency proof to detect a fork: about 3,000 extra requests a second from
one client, each a job for a disk reader on the node. That backlog made the new node look slow, so the client moved again.
The trace itself slowed the clients, and the cycle then lasted for up to 2.7 s.

## Options

| option | assessment |
| --- | --- |
| move only when no request is in progress | A busy client would never leave a slow node. |
| send to the new node at once, and hold its answers until the old ones arrive | Those answers link to outdated heads, so each shard needs a further round trip, which costs as much as a pause. |
| deliver an older head if the nonce is fresh | It is linearizable, but the client would deliver a head below one that it has delivered, which P3 forbids. |
| **pause until the requests in progress end, for at most the hedge delay** | Chosen. A move delays the calls of about one latency, once. |
| **one fork-detecting proof at a time for each shard**, instead of 256 in all | Chosen. Crossing heads come from one connection, where each is linked to the one before. |

## Result

Alternating runs of 8 s on the same machines, with both changes together. One run of the old client did not start.

| clients, checks in a call | | retries | p99, ms |
| --- | --- | --- | --- |
| 8, 85 | before | 7,065; 23,532 | 328; 1,597 |
| | after | 1,231; 3,164; 429 | 320; 975; 485 |
| 32, 21 | before | 3,544; 7,650; 7,544 | 170; 186; 251 |
| | after | 1,864; 1,931; 8,011 | 106; 157; 504 |

The median of the retries fell by a factor of 4 or more. The p99 is within the noise of these machines, whose hosts took
up to 27% of their CPU time. The mock test `move_to_a_faster_coordinator_repeats_no_request` fails without the pause.

## What remains

A hedge away from a silent node cannot wait for that node, so it still crosses replies. On these VMs a stall of 10 ms
is common enough to cause several such moves a second.

We suspected BBR's pacing on busy connections. Two alternating pairs of runs, with a cold cache, gave a p99 of 310 to
640 ms for each client machine with BBR, and 420 to 4,500 ms with CUBIC. The product sets no congestion control.
