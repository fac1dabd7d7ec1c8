# Signers exchange their floors

## Problem

R1 needs one head at or above three commit positions. At 10,000 writes/s in a cell those positions differ on some shard in 95 to 99% of the rounds,
so nearly every round took two trips and eight messages. [The stage times](restore-waits.md) put the second trip at 8 of a restore's 22 ms inside a node
on the reference deployment, and at 17 of 44 ms on slower hosts.

## Options

| Design | Trips | Messages | Result |
| --- | --- | --- | --- |
| A second proposal from the coordinator | 2 | 8 | The previous design. It remains for rounds whose pair fails. |
| **The two signers tell each other their floors, and both sign the highest** | 1.5 | 6 | Built and kept. |
| The same, but each signer also signs its own floors at once | 1 to 1.5 | 8 | Not built. With three leaders both signers are ahead in nearly every round, so the early signatures are wasted. |
| The coordinator proposes the end of its durable log | 1.5 | 4 | Not built. With three nodes that bounds both floors, but the read then waits for the slowest fsync. |
| One node leads all shards, which then commit in step | 1.5 | 6 | Built as a switch, with the exchange. It gained 2 ms, and puts every shard behind one election. Not kept. |
| The same, and signers sign each next head unasked | 1 | 4 to 8 | Not built. It needs that single leader, and an apply that is atomic over all shards. |
| Replicas delay their applies, so that the coordinator is always ahead | 1 | 4 | Not built. Three coordinators race for each apply, so it only moves the conflict. |

A restore's group reads take one trip beside the round, plus the client's time. So the last half trip would gain less than it seems.

## The rule

The exchange costs half a trip when no floor is higher, and saves half a trip otherwise. A coordinator uses it while a floor was higher in four of its last eight rounds.
Its pair is the only two peers that answer, or else the first two that replied to many rounds in a row.

A signer treats the result as any other proposal, and compares it with the floors that it recorded. So a partner has no more power than a coordinator, which R3 already distrusts.
The models let any node propose any heads, and needed no change.

A wrong first version kept an explicit state for the exchange in the coordinator, and left it at the hedge. A round that was merely slow then discarded both signatures and took
a further trip. The coordinator now keeps each peer's last signature, and its ordinary second proposal is simply not sent if they already cover it.

## Measurements

[The switches](../experiments/restore-wait-switches.patch) changed within running processes, with a zone down. All times are in ms.

One cell of 8-core VMs, 21 shards, 150,000 checks/s and 10,000 writes/s from 4,000 clients; runs of 7 s, alternating. Steal was at most 0.3 cores.

| | Herd p50 | Herd p99 | Round of the median restore | Check p50 |
| --- | --- | --- | --- | --- |
| second proposal | 34.0, 37.1 | 91, 71 | 9.0, 11.1 | 17.8, 20.6 |
| **exchange** | 31.1, 29.8 | 73, 63 | 6.8, 6.6 | 15.5, 15.0 |
| exchange, one leader, appends twice as far apart | 29.3, 27.3 | 70, 65 | 5.3, 5.5 | 13.9, 13.4 |

The reference deployment on slow hosts, where a bare round trip took 10 to 17 ms under the fleet; runs of 8 s, alternating:

| | Herd p50 | Herd p99 | Round of the median restore | Check p50 |
| --- | --- | --- | --- | --- |
| second proposal | 165, 165 | 319, 313 | 36, 38 | 88, 86 |
| **exchange** | 160, 151 | 307, 643 | 29, 25 | 81, 76 |

The run with a p99 of 643 ms had two nodes that lost 1.2 cores to steal. Where the network is saturated, a shorter round gains little: the other three trips are as slow as before.

In virtual time, the exchange makes exactly three signatures in a round.
