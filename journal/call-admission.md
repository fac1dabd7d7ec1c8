# Restores are admitted whole

## Problem

Release 0.3.0 collapsed beyond its capacity. With five nodes on two cores, 500 restores/s completed at an offered 700, and at most 22 at 1,400. Of 400 restores of 5,000 checks, 3 completed. On the
reference deployment, [an instant herd beside the fleet](where-the-time-goes.md) had timeouts although its bytes take 2 s. There were three causes:

- The earliest expiry went first, so admitted requests had no time left for their follow-ups.
- Each of a large restore's 15 requests queued anew, and equal shares made all restores time out together.
- A waiting client made four TLS handshakes, which took a third of the nodes' CPU.

The requirement is 80%, 80% and 60% of the capacity at 2, 5 and 10 times that capacity.

## Where a restore waits

| Option | Assessment |
| --- | --- |
| Newest request first, and an admitted connection skips the queue | Measured earlier at 196 of 485 restores/s, and 279 with one connection for each client. Three cells would each pick their own newest call. |
| With its first request, after TLS | Counted: a handshake, an accept and a decoded request cost about 0.35 ms. At 10 times the capacity, nine of them equal one restore, so half of the capacity is the most. It remains for clients that already have a connection. |
| Refused at once, with a time to return | A return costs another connect race, about 12 packets. Holding costs a descriptor and 3 packets, and loses no call when the overload ends. A node refuses early only when a third of its connections wait. |
| **With its `ClientHello`** | Chosen. The header travels as an ALPN protocol, which older nodes and TLS passthrough ignore. The client already waited for all cells' greetings, so the handshake is a reservation: a call that one cell never admits costs the others one handshake and no proof. |

A waiting client must know that its node is alive, or it races the others. No TLS record can say that before the `ServerHello`, so a notice of 6 bytes precedes TLS. It is not authenticated. Whoever can forge it can drop packets too,
and its times are limited to 9 s. A header is not authenticated either, so it claims at most 4 MiB, for 200 ms, until the credential arrives. A host that reaches the port can still delay restores with about 100 connections/s, where it needed thousands of handshakes.

## The order

| Order | Fault |
| --- | --- |
| By deadline | The calls of an instant herd have one deadline, so each cell orders them by its own noise. A lasting overload serves every call at its last moment. |
| By a random rank that all cells share | In a burst at 105% of the capacity, the highest ranks starve although a queue would serve them in time. |
| By deadline plus up to 2 s of rank | The first version. Near the capacity it raised a simulated p99 from 774 to 2,260 ms. In a lasting overload it admitted calls just before their expiry, and 4,554 begun restores gave 2,615 complete ones. |
| **All three, by the length of the queue** | By deadline while the queue takes under 600 ms, by rank once some calls must expire, and by the sum in between. |

## Wrong guesses

These are single runs of real processes on a busy host: five nodes on two cores, 1,200 restores/s offered, and a capacity of about 300. Each row includes those above it.

| Build | Completed/s in the steady part | Restores begun, and completed | Revocations' p99 |
| --- | --- | --- | --- |
| The queue alone | 55 to 170 | 3,104 and 2,357, on 12,817 connections | 1.6 s |
| No connection for a call that has ended; a second handshake after 100 ms, not 5 | 130 to 200 | 5,278 and 2,692 | 1.6 s |
| Sockets polled every 2 tasks, not 61 | 85 to 150 | 4,438 and 2,273 | 2.0 s |
| The order by rank | 120 to 180 | 4,697 and 3,582 | 1.8 s |
| **The window follows the sockets' wait** | 190 to 310 | **4,881 and 4,874** | **0.24 s** |

- **The window did not see the longest queue.** It measured how long a certificate waits for a thread. Tokio polls tasks that another thread has woken ahead of its local queue, where sockets and timers wait. So certificates waited 50 ms, while
  a new connection or a revocation waited 500 ms, and the window grew to 16 MB where 1 MB was right. We found it because the metrics endpoint answered slowly. The lateness of the service's own tick now counts too. The simulator has one run queue, and could not show this.
- **A call that had timed out opened a connection.** Its expired jobs still asked for one, without a header, so each failed restore cost a handshake after all.
- **Admitted calls that wait for another cell blocked the node.** With small windows, three simulated cells kept 71% of their capacity. Admitting four times as many while the node is idle gave 78% of a higher capacity, but halved the goodput of large
  restores on real processes (96 against 190 of 300). The kept rule admits as much as the node has answered in the last 600 ms, which scales with a call's size. On 15 real nodes in a lasting overload, 207 to 454 restores/s completed with that rule and 495 to 609 without it, but turning it off while a node refuses calls gained nothing in one later run, and cut one simulated cell from 77% to 71% at 5 times its capacity. It stays.
- **Redirects began at once.** The members' estimates of their queues rise at different times, so on the reference deployment a fifth of a node's herd moved in the first half second, for nothing. An imbalance must now last 400 ms.
- **A second handshake after 100 ms was too late.** With one node that loses 5% of its packets, the simulated restores' p99 went from 52 to 150 ms. It now starts after 30 ms.
- **The client first waited for all cells until its deadline.** An independent model found that one overloaded cell then failed the checks of healthy ones. After a refusal the client then asked all others, with the last rank. On 15 real nodes at 2.5 times their capacity, that cut the steady goodput from about 370 to 140–240 restores/s, because nodes did reach that rank. It now keeps waiting if each connected cell had queued it too. A first version also kept waiting without any such cell, and the simulated single cell then fell to 77% at 5 times its capacity, so that test's 80% has little margin.
- **Large restores still wasted half of the capacity**, which only the runs on an idle machine showed (24 to 66%). A call announced half of its cost, counted as 2 MiB until its credential came, and could be admitted with 1 s left although it needed 2. It now announces
  both reads of each check, the rule of the recent rate counts all of that, and calls with half of their wait left go first.
- Restores of 0.3.0 clients have no header, but counted as work in progress, and so starved upgraded clients. Only admitted connections count now.
- An agent's single checks in its first 10 s each queued as a new restore, and 27 of 40 failed in a herd, as on 0.3.0. Small requests now skip that queue.
- To save packets, the next notice was first due after up to 9 s. An independent model paused a node, and 11 to 19 of 100 restores timed out beside four idle ones. It is now due after half of the time that the call may still wait.
- Those notices cost 10 packets of a call that is never admitted, and the simulated cell kept only 79.5% at 5 times its capacity. A call that an overload has postponed now gets no further one.
- Two further attempts on those 15 nodes gained nothing in single runs: admitting a call again after its announcement has ended, and suspending the race in all cells after one notice.
- Moving clients away from a delayed member while a zone is down was tried again, and again failed: the others' p99 rose from 1 to 3 s in the default model.

## The restores' share

On the reference deployment with a billion records, the fleet still got all of its 250,000 checks/s during an instant herd, and admitted restores waited 500 ms behind them. These are single runs beside the fleet, on hosts that
withheld 1.6 to 4.7 cores of a node. The floor's last client took 1.2 to 2.2 s, unless noted.

| Setting | Median, and the last, in s | Revocations' p99, in s |
| --- | --- | --- |
| Weight 12 against the reads' 7, partly cold log | 3.9, 7.2 | 0.31 |
| The same with a delay limit of 120 ms, not 50 | 3.9, 8.2 | 0.71 |
| The same with 8 windows of claims, not 3 | 3.8, 6.6 | 0.88 |
| Weight 12, warm log | 3.3, 5.5; and 3.9, 6.5 beside a floor of 4.8 | 0.35 |
| **Weight 36** | 2.7, 4.8; and 2.4, 4.0 | 0.35, 0.29 |
| Weight 12 without redirects | 10% timed out; and 4.0, 7.9 | |
| Weight 36 without redirects | 37% timed out beside a floor of 10.0; and 2.3, 6.9 | |

The first run without redirects, on quieter hosts, had been the best of all, and we nearly removed them. With 4.4 cores withheld from one node, they moved its clients and no call failed.
Taking the new weight from the other classes shrank their guaranteed parts even without a herd, and a delayed node then failed checks in the simulator. So restores have a whole window only while some wait for their admission, 32 parts against the reads' 7, and the others keep theirs. The cost is a check p99 of 2.6 to 3.7 s during such a herd, against 2.1.

## Elections at the start of an overload

An unrelated change of timing made the simulator's test of 20 times the checks' capacity fail with 8 elections. Release 0.3.0 has them on three of four seeds, so that test had passed by its seed. In the first second, the clients spend their old credits, the links drop packets, and TCP
repeats a heartbeat later than the election timeout. A follower now waits longer, by at most 900 ms, while even its fastest peer answers after 50 ms. A dead leader does not delay that peer. Eight of eight seeds then had no election. The cost is a slower failover
if a leader dies during such congestion.

## Result

[The manual](../docs/reference/benchmarks.md#overload-on-one-machine) has the goodput on one machine, and [the table](where-the-time-goes.md) the reference deployment. The requirement is missed. Each part was
[switched off](../experiments/call-admission-switches.patch) at `229e6ae7`, with five nodes on two cores, 3,270 restores/s offered and a capacity of about 650:

| Without | Completed/s in three runs | Revocations' p99, ms |
| --- | --- | --- |
| nothing, twice in each run | 366, 330; 392, 546; 474, 497 | 167 to 232 |
| the wait before the handshake | **0, 0, 0**, and 64 to 120 elections | failures |
| any order but by deadline | 76, 388, 364 | 285 to 532 |
| the order by rank alone | 252, 332, 350 | 157 to 322 |
| the sockets' wait in the window | 328, 368, 364 | 360 to 504 |
| the later second handshake | 304, 412, 374 | 188 to 328 |
| the frequent polling of sockets | 418, 487, 397 | 207 to 244 |
| admission by the recent rate | 378, 493, 482 | 165 to 183 |

Only the first part is decisive; the last two show no gain here. A run of the later fixes on the idle machine reached its time limit and gave no figure.

The tests of `crates/fleet-simulator/tests/restore_overload.rs` for sustained, large and three-cell overloads fail on 0.3.0. Its test of a survivor at half speed passes there too.

## Costs, and what stands in the way

- A restore whose first node is paused waits 30 to 200 ms for another, where it waited 5 ms. Other calls are unchanged.
- With one cell, admitted restores of 256 checks nearly all complete, so the loss is the cost of the others' connections: about 0.2 ms each, inferred from the goodput.
- **Three cells on shared cores keep only a quarter to a half of their capacity, and have 4 to 37 elections.** Their windows drift apart, probably because each reacts to the same CPUs, and a call needs the strictest of its three nodes. A completed restore then costs 7 to 12 handshakes. Separate machines were not tested in a lasting overload.
- A waiting call costs its node about 13 packets. Where packets are the limit, that bounds the goodput. The calibrated simulator keeps 85% at 5 times the capacity and 68% at 10 times with one cell, but 71 to 78% at only 3 times with three cells, each of which gets a third of a restore and all of its packets.
  The default model, with half the packet rate, still collapses at 20,000 new clients/s on three cells. One connection for each client, through a gateway, removes two thirds of those packets.
- An agent that is connected before its restore waits with its first request. No barrier then stops one cell from working for a call that another refuses; only the common rank does. Its wait also uses up the time in which it would send follow-ups. An independent model measured 65 complete restores of 5,000 checks through agents, against 132 through the library, and with a timeout of 1 s 634 at 300/s against 1,004 at 130/s, both before the fixes for large restores.
- Credits, the window and hedges remain for the other classes. They already keep the required goodput of checks in the simulator.
