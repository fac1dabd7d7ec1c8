# One load control, decided by the node

## Problem

Release 0.1.0 had 21 mechanisms with about 114 constants, each tuned with a few busy clients. With the same load from 12,000 clients, the herd's p99
on the reference deployment was 8.1 s, 4.2 s and 391 ms in three runs. [The simulation](fleet-simulation.md#the-collapse-of-3582383) traces an episode:
hedges start it, and refusals with fast retries sustain it. A first run of 15 s on machines had no episode, so short runs do not show the defect.

## Options

| Design | Result |
| --- | --- |
| Keep everything, and remove hedges and probes | Recovers in simulation, with a herd p99 of 0.2 to 3.3 s after a slow host. Leaves the limiters that guess each other's state |
| One deadline queue in the node; clients send at once | Under 1,000 checks/s in a simulated overload, with 36 to 56 elections. A queue cannot protect the link in front of it |
| **A weighted queue, one window, and credits in each response** | 0.3 to 0.5 s after a slow host. Kept |

[The simulation](fleet-simulation.md#each-mechanism-by-itself) also removes each part by itself. [The manual](../docs/internals/architecture.md#load-control) describes the result.

Ten mechanisms remain. In the node: the queue, the window, credits with their notices, and the memory budgets. In the client: the gate for calls, batching,
the retry backoff, the spare with its reports, the silence timeout, and the connect race. They have 51 named constants, or 58 numbers if each class weight
and each backoff bound counts.

The bulk class needs no pacing of its own: it has the smallest weight, and its credit limits it like any other.

## Wrong guesses

The first build ran on machines with a herd p99 of 594 ms and a check p99 of 3.9 s, and an instant herd had 3,042 timeouts. Three things were wrong.

- **The window followed the latency of whole rounds.** One slow peer then shrank the windows of the healthy nodes, which cost a third of the goodput and did not help that
  peer. The signal is now the round trip to the *fastest* peer plus the local wait for proofs. Both rise only with the node's own queues.
- **Credits added up to two windows.** A short overload then waited in 12,000 clients, where nothing orders it. With eight windows it waits in the node, by deadline.
- **A call with credit could overtake one without.** Calls that need all three cells starved for up to 9 s. Calls now start in order.

With those fixes, one run of 10 s had 279 ms and no retry, using `--first-attempt-expiry`. An instant herd took 5.3 s without a timeout.
A batch delay that followed the latency gained nothing in simulation, and was removed.

## On machines

Herd p99 in ms, with the fleet and a zone down, after [the shorter restore](restore-trips.md) and [the compact encoding](response-bytes.md). None of these runs had a timeout or an election.

| VMs | Build | Herd | Each run |
| --- | --- | --- | --- |
| A, a newer CPU | before `1a02fa9` | 10 s | 140; 172 with `--first-attempt-expiry`; 148 with half the fleet's load |
| B | `1a02fa9` | 30 s | 444, 393 and 224, each 30 s after a restart; then 230 and 350 |
| C | `c6bad92` | 30 s, at 15/16 of the load, because one load machine missed its start | 412, 383, 255, 260, 225 |
| C | `c6bad92` | 12 s | 541 and 647 after a restart; 297 |
| C | a first window of 16 MiB and 12 rounds in the pipeline, in place of 4 MiB and 4 | 12 s, alternating with the row above | 319 and 356 after a restart; 508 |
| C | the same | 30 s | 483, 356, 446, 356, 369 |

A further run on B was lost, because four load machines missed their start.

The short runs suggested that the larger limits help, with medians of 101 to 127 ms against 125 to 177. The full runs did not confirm it. That build also lost 1,574 revocations
and 40% of the goodput at 7 million checks/s, against set A, and 50 restores of an instant herd. It failed a recovery test of the simulator too, so we dropped it.
We did not try the two changes separately.

## What limits it now

- **Packets and the hosts.** A node at 12,500 requests/s handles about 48,000 packets/s. About 11,000 are the clients' acknowledgements, and 5,000 are for its peers.
  A node that answers in 12 ms sends 400 bare acknowledgements a second; one that needs over 40 ms sends 7,000, so a slow node gets more work. Fewer requests for each check would remove most of these.
- **Reads starve first on a slow node.** On set C, four of eleven runs at the full load had a check p99 of 0.9 to 4.5 s while writes stayed under 0.7 s. Reads have 7/32 of the window for most of the traffic;
  we did not confirm that this is the cause.
- **Clients do not move to a less loaded node.** Responses do not state the members' load.
- **An instant herd wastes work.** Follow-ups arrive after their 250 ms of retention and are refused, so a restore takes 6.9 certified requests in place of 3.9.
  It took 7.7 and 9.0 s, against 5.3 s on other VMs before follow-ups existed.

## The design with whole restores and gateways

A node's *admission limit* bounds the work in progress, and shrinks when its network or CPUs queue. Restores are
guaranteed 12 parts in 32, or a whole limit while a herd waits, other reads 7, narrowings 6, other writes 6, and bulk work such as imports 1. Each response
grants the client *credit* for further requests, so a lasting overload waits in the clients and times out there.
Proofs for bulk reads have the lowest CPU priority. While its network or CPUs queue, a voter batches its frames, rounds and appends, at
intervals of up to 4 ms, or 24 ms on a host with many cells.

A restore is useful only whole, so a node admits it once, and lets it finish before new ones begin. A new client waits with its
`ClientHello`, which costs the node no cryptography, and sends requests only when all cells have admitted it. After a refusal it asks those that had no queue. Each call has a random *rank*. The longer the queue, the more
that rank decides, so all cells choose the same calls. A call is refused when a fifth of its timeout, or 1.5 s, is left. A node sends waiting
clients to a peer whose queue is far shorter.

A long-lived client keeps a spare connection in another zone, whose node reports when the first is silent for 100 ms or
far slower than its peers. The client then moves without a handshake. It also moves a late request by itself, which is a
*hedge*, at most about once in 100 answers. No peer watches a gateway, so its client pings it after 100 ms of silence.
