# Goodput at 2, 5 and 10 times the capacity

## Problem
[Admitting restores whole](call-admission.md) had ended the collapse, but 5 and 10 times the capacity were unmeasured since. The requirement is 80, 80 and 60%, for 256 and for 5,000 checks.
**Large restores now meet it. Small ones meet it only at twice the capacity.**

## Method
[`overload.py`](../benchmarks/overload.py) changed in four ways, so its percentages do not compare with the earlier ones.

- Clients share 200 backups in each process. Fetching each one's old heads had taken minutes. Failed clients are closed.
- One loaded cluster serves all runs.
- The capacity is the faster of two instant herds on warm nodes, which is stricter than one cold herd.
- Goodput counts restores by their end. Counting by their start mistakes a change of the wait for a change of the rate: one run had 63/s by start and 53/s by end. The script prints both.

## Where the capacity went
- **The window did not see the sockets' wait.** Its signal is the lateness of a timer. Tokio runs the last task that a poll of its drivers has woken first, and timers are polled last, so the tick overtook the queue that it measures.
  A log of each tick showed a window of 32 MiB and 60 admitted restores of 5,000 checks, of which 10 had a request that the node had read. The tick now wakes itself once, which puts it at the end of the queue.
- **Admission by the recent rate let in 1.2 s of large restores, or more.** It counted only their remaining cost, and took unread requests for idle capacity. Restores took up to 3 s after their admission, and many timed out.
  A call with a request in the node now counts whole, and that rule is off while sockets wait over 20 ms.
- **A refused client cost 80 us, against 2,300 for a restore.** At ten times the capacity, sending three notices took 11.5% of the nodes' samples, and closing, `epoll_ctl` and accepting 3% each.
  The first notice waited behind proofs, and refused clients returned, so 48,000 clients sent 71,500 `ClientHello`s.
- A restore that had received its dependent proofs still renewed its versions four times a second, until its deadline. That was about 1% of the samples, and its removal was not timed alone.

## Each change
Single runs on two cores of a VM, in % of the capacity. The first three rows ran beside others, and vary by about a quarter. [The switches](../experiments/goodput-switches.patch) need no new build.

| Build | 256 checks: 2x, 5x, 10x | 5,000 checks |
| --- | --- | --- |
| Before, by start and with a cold capacity, on a VM at half speed | 70, 83, not run | 68, 54, not run |
| An acceptor thread, which polls a socket only while it waits | 58, 42, 10 | 47, 34, 47 |
| And the tick, both rules of the claims, fewer notices and the early refusal | 57, 43, 22 | 80, 74, 27 with a saturated load generator |
| The same alone on the VM, with inputs accumulated for 5 ms, and no redirect in a greeting | 73, 62, 16 | |
| Without those two | 88, not run, 25 | |
| With the accumulation, and failed clients closed | 10x: 18 | |
| And a second handshake after 300 ms instead of 30; not kept | 10x: 42 | |
| Instead, the early refusal once the queue has reached its limit | 10x: 40 | |

- The gain for large restores comes from the third row's changes, which were not separated. In one pair of runs on one core, the tick and the rule for the sockets' wait cut the restores that began and failed from 220 to 12.
- **The acceptor thread shows no gain in goodput by itself.** In one pair of runs it cut the `ClientHello`s of a client from 1.44 to 1.17, and it keeps refusals out of the run queue that the window measures.
  Accumulating its inputs cut its CPU at twice the capacity from 0.23 to 0.18 cores, but that run completed fewer restores than the one without.
- **The early refusal** takes only a call behind 1.25 times what can begin before the last expiry. It starts once calls have expired, or the full queue is a second old, so a cold node loses no call to a low estimate of its rate.
  The client returns when it would have after an expiry. The kept trigger has that second of delay, which the last row lacks, and did not repeat its 40%.

## Result
`923030d2`, in turn with the capacity of 0.3.0. The figures in parentheses are by start. My time limit cut off the last two figures of the third run.

| Checks | Capacity; that of 0.3.0 | 2x | 5x | 10x | Elections at 10x | Revocations' highest p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 256 | 798; 625 | 88 (72) | 73 (73) | 25 (20) | 32 | 999 |
| | 818; 640 | 92 (75) | 67 (71) | 24 (28) | 79 | 455 |
| | 822 | 90 (76) | 78 (80) | | | 299 |
| 5,000 | 64.1; 60.8 | 106 (81) | 105 (103) | 106 (113) | 0 | 446 |
| | 69.0; 57.6 | 100 (83) | 100 (101) | 81 (84) | 0 | 561 |
| | 60.2; 56.5 | 104 (98) | 101 (96) | 96 (97) | 0 | 426 |

Over 100% shows that a herd of 80 large restores, which lasts 1.3 s, understates the capacity. Lower factors had no election.

## What stands in the way
- **A refusal still costs 75 us** on this VM, seven tenths of it in the kernel, where loopback also runs the client's receive path. At ten times the capacity that is a third of the two cores, and about 40% was the best goodput.
- **That state is not stable.** Once the acceptor is 30 ms late, clients send a second `ClientHello`, and it stays late. It then takes 1.15 of the two cores. A node's peers may declare it slow, and its shards move, which counts as elections.
  A later second handshake avoids this, but [triples the p99 beside a lossy node](call-admission.md#wrong-guesses). The early build of that entry kept 52 to 66% of a lower capacity; I did not run the old code at 10x on this VM, so **a loss at 10x is not excluded**.
  On one core of a busy host, single runs completed 154/s with the old code, and 94 to 279/s with the new one.
- **Three cells** kept 10 and 1% at 2 and 5 times their capacity on six cores before, and 32 and 44% on three cores with the third row's build. A completed restore still costs 13 to 16 handshakes, because cells admit different ranks.
  Through gateways on those three cores, no instant herd completed within its timeout.

## Wrong guesses
- The elections looked like a stalled core thread. A log of each iteration over 130 ms stayed empty.
- Omitting a greeting's redirects while all members have long queues saved some connections, and gained no goodput.
- On tmpfs, a restore's profile had 8% in `futex` and 16% in page faults, from disk reader threads. On a disk it has neither.
