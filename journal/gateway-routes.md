# When a client uses a gateway

## Problem

[The design](design-gateways.md) sends every call through a gateway, except restores on up to three cells, and builds the direct path from the same code. It left that rule to a measurement.

## Real processes

All nodes and clients shared three cores of a host with a load average of 60 to 190, so only counts and large differences mean anything. Each figure is one run, and no answer was wrong.

| Load, cells | Direct: requests, trips, bytes of a call | Gateway | CPU of a call in us, servers + client: direct; gateway |
| --- | --- | --- | --- |
| 16 checks, 90% in folders, 200 clients in a closed loop; 1 | 2, 2, 26,300 | 1, 1, 24,100 | 1,448 + 1,149; 1,433 + 716 |
| The same; 3 | 6, 2, 27,900 | 1, 1, 25,400 | 4,418 + 2,276; 4,007 + 1,467 |
| One flat check; 1 | 1.05, 2, 1,030 | 1, 1, 1,520 | 331 + 202; 371 + 209 |
| The same; 3 | 1.71, 3, 1,200 | 1, 1, 1,970 | 2,860 + 673; 1,361 + 411 |
| A flat restore of 256 checks, 50 a second; 1 | 2.04, 3, 95,000 | 1, 1, 127,000 | median 19 ms; 28 ms |
| The same; 3 | 6.06, 3, 96,000 | 1, 1, 132,000 | median 36 ms; 57 ms |

The restores preceded the declaration of frontiers in calls, whose gain was not measured. Twelve cells overloaded those cores on both routes.

With the servers on 12 quiet cores, and 1,000 clients with batches of 16 checks in folders, at `9a0cf7e9`. The gateway's figures on 3 and 12 cells are medians of three runs, and the others single runs:

| Cells | Direct: checks/s; server CPU of a check in us; client's | Gateway |
| --- | --- | --- |
| 1 | 320,000; 37; 58 | 170,000; 70; 41 |
| 3 | 197,000; 61; 97 | 174,000; 69; 54 |
| 12 | 65,000; 186; 305 | 105,000; 113; 161 |
| 64 | 1,800; 9,496 | 13,600; 988 |

## The fleet simulator

`headline --calibrated --scale 16`, flat data, a zone down, 250,000 checks/s and 30,000 writes/s, or a third of that on one cell. Each node is a machine of its own, and all gateways are voters. Their window of calls was fixed
at 32 MiB. One seed; times are p50/p99 in ms, and no call failed.

| Cells | Checks: direct | Gateway | Restores: direct | Gateway | Links in use: direct; gateway | Handshakes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 16/60 | 359/1,903 | 43/72 | 336/897 | 43%; 88% | 171; 172 |
| 3 | 32/135 | 132/254 | 66/108 | 138/253 | 47%; 68% | 269; 80 |
| 6 | 38/103 | 59/135 | 105/148 | 102/180 | 29%; 61% | 946; 74 |
| 12 | 69/200 | 57/121 | 174/277 | 102/160 | 23%; 57% | 3,471; 74 |
| 64, at scale 32 with the adaptive window | not finished | 88/296 | | 189/395 | 57% | 57 |

The model has no loopback, so a gateway fetches even its own cell's proofs over its link. That overstates the cost on few cells. It also lacks the limit of a gateway's threads, and its 6 us for each read are an estimate.

## Decision

A client goes direct on up to three cells, where a voter would send most bytes a second time. Six cells are about even in latency, and the gateway saves nine in ten handshakes. Two things override that:

- **Dedicated gateways.** An operator adds them to be used.
- **Hierarchies.** A direct check takes a trip for each unhinted ancestor and each level of groups. So a client that searches nested groups, or still lacks an ancestor after two steps, turns to a gateway, until 1,000 answers in sequence have no such search.
  A call that is open after two steps moves too, and the file beside the head file keeps the choice for a restore. Without that file, a first restore on a small cluster still takes a trip for each level.

The zone is not configured. A client races one gateway of each zone, and the first TCP connect wins.

## Wrong guesses

- **Gateways for checks from two cells on.** On loopback they were as cheap or cheaper, as the first table shows. On [separate machines](gateways-and-healing-at-full-size.md) links and trips decide. The simulator could not run gateways then.
- **Any folder is a reason for a gateway.** The first table showed equal CPU on one cell, but its direct client was saturated. On quiet cores the gateway halves the throughput there, to save one of two trips.
- **A call that a gateway leaves unanswered for 1 s moves to the spare.** In an overload that is every call. In the simulated collapse, 54% of the checks failed with those copies, and 30% once each cost a hedge's budget.
- **Refused items retry like a cell's shards.** Each refused part of a restore became a call with the cost of the whole, 22 for a restore on real machines. They now wait together, twice as long each time, and a late pong
  lengthens the next ping's timeout. In one simulated overload that cut the failed checks only from 28% to 26%; real machines have not run it.
- **Another gateway reaches the cell.** An independent model put a firewall between two cells, and three of four checks failed for as long as it lasted. A client now asks a cell directly once both gateways have failed it,
  which takes about 3 s, until a probe through the gateway succeeds. Going direct to all cells would let one dead cell overload the others.
  A gateway that completes no TCP connect to a cell for 800 ms now names it, and its clients bypass it at once. When a firewall cuts established connections, the first calls still wait 2 to 3 s.

## Superseded heads

Under load, some checks in hierarchies took up to 23 trips. In a trace on one saturated core, each of 1,218 superseded heads of checks had lost to a head from another node, so the client had calls in flight on two gateways.
It drops the proofs of such a head. A check that so lacks a shard, beside ancestors, now goes to the gateway once more. In two such runs batches took 2 trips at p99, and at most 2 and 9. I did not run that load without the change.

## A restore's connections

100 restores on 12 cells opened 100 connections and sent 100 requests (`herd --nodes 60 --no-fault`). On real machines with 16 overloaded cells, 12,000 restores opened 12,035. A client that stays in use opens one spare.
With 64 cells, 320 nodes did not finish a run in time on one machine, twice, so that figure is missing.

## Not done

The direct path is still its own code, with greetings' sizes, hints and follow-ups. It is the default for the headline, the only path before format 5, and its steps finish every check that a gateway leaves open.
A gateway inside the client would prove each read a second time, and its restores would need anchors in greetings. It would also cost the servers more: on real machines with three cells, gateways took 1.5 times the CPU.
On one cell, [dependent proofs](dependent-proofs.md) replace the hints and follow-ups of large calls, but two and three cells still need them, so nothing was deleted.

A paused gateway costs a simulated p99 of 312 ms, against 49 for a paused node of the direct path, whose peers report it. A client of a gateway has only its own ping.
