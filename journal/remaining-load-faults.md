# The faults that the reference runs left

[Those runs](reference-runs.md) missed their figures for a delayed node, a lossy node, the instant herd and the agent. None of the changes below has run on the reference deployment.

The *namespace* runs have one cell of real processes on a busy host. Each node is in its own network namespace, behind a relay that adds 0.7 ms each way, and the delay, loss or
rate limit. A fleet of 800 clients sends 16,000 checks/s and 3,000 writes/s. The others are from the fleet simulator, with one rule switched at a time. Times are in ms.

## A delayed leader

The delayed node learns of its own delay from its peers' reports, which answer its delayed requests. In simulation it counted itself slow after about 1.3 s, and a
handover takes a further 300 ms. Most shards moved sooner only because the first gap in its frames equals the election timeout. So each shard's time was chance, and
in namespaces the write p99 was 549, 99, 28, 53 and 36.

Followers now drop the appends and heartbeats of a leader whose last timely pong is 350 to 1,200 ms old, if a majority without it answers within 100 ms. An ordinary election
with a pre-vote follows, so a minority cannot depose the leader, and follows it again afterwards. A test has the new leader within 500 ms. The write p99 was 50, 54 and 52, against 41 without a fault.

A forced campaign by the successor was not built: the old leader's appends would keep arriving, and put the voters' logs ahead of the candidate's.

## A lossy node

We printed each member's delays and share at every heartbeat, in namespaces and in simulation.

| Finding | Change |
| --- | --- |
| Two round trips above 25 ms erased all loss samples, also if a wait for a CPU caused them. The share fell from 100% to 0 in 1.1 s while the loss went on | Congestion only stops the rate from rising, and excludes the CPU wait |
| A loss of 5% measured as 3.3%, and below 3.5% a handover waited for 2 s | That limit is 2.3% |
| The peers retransmit too, so the rate was little above its threshold, and the share reached 100% after 1.1 s | After four heartbeats it rises at full speed |

Before these changes, three runs in namespaces had a check p99 of 111, 25 and 223. With only the first change, two had 154 and 48, and the former was slow only in its first 0.5 s.
With all three, checks had 70, 39 and 38 and writes 122, 48 and 44, against 37 and 41 without a fault. The first of those runs, beside a build, misses the factor of 2 in its first second.
These sets did not alternate. In simulation, four seeds have a write p99 of 32, 53, 34 and 43, against 53, 38, 32 and 36 before all changes: the model lacks the CPU waits of the first finding.

## New clients of a slow node

A connect of over 3 ms postpones a second handshake, which a stopping node needs. With 20 ms instead, the simulated reference herd's p99 beside `stops` was 89, 83 and 115,
against 90, 127 and 101, and 84, 78 and 78 without a fault. The instant herd took 4% longer. It was not kept: both are within twice the p99 without a fault.

## The instant herd

Its 8% of hedges, probes and retries were watches. A restore that had queued for over 1 s opened a spare with its follow-up, which costs a handshake and two watches. The runs below are of restores that open none.

**That was reverted.** Only a spare's node tells a restore that its own is slow. In the fault test's `one-core` scenario, with all zones up, 1,000 restores took 52 to 83 s without spares, 17 s with them in two runs, and 15 s at `368ab8d`.
It probably also caused the timeouts of [one instant herd](reference-runs.md#release-020), which was not repeated.

In namespaces, 3,000 clients arrived beside a fleet of 1,000, with a zone down. A link carried 100 MB/s, less 40 µs for each packet. Three alternating runs:

| | Last ready | The herd's connections | Hedges, probes and retries |
| --- | --- | --- | --- |
| before | 8,395, 8,418, 8,034 | 5,539, 5,650, 5,598 | 9.6, 10.4, 10.1% |
| after | 7,526, 8,760, 7,604 | 3,026, 3,041, 3,043 | 2.3, 4.3, 3.1% |

Most of the rest are the fleet's [pings](#a-light-client-after-a-nat-drop). In the two faster runs, every restore took one nonce. Further ones came only in runs that
passed three quarters of the timeout, where a restore gives up its follow-ups.

The reference deployment with `instant-herd --calibrated --scale 32`, as the mean of four seeds. The herd needs 1,125 handshakes.

| | Last ready | Median | Handshakes | Check p99 | Revocation p99 |
| --- | --- | --- | --- | --- | --- |
| before | 4,909 | 3,319 | 1,726 | 3,162 | 362 |
| no spares, no pings | 4,542 | 3,122 | 1,138 | 2,728 | 355 |
| **no spares, and today's pings (kept)** | 4,509 | 3,147 | 1,135 | 2,920 | 397 |
| no spares, and pings for every late request | 4,949 | 3,613 | 1,150 | 3,398 | 446 |
| that, and a restore counts half toward the window | 4,552 | 3,306 | 1,151 | 3,604 | 513 |
| that, with a quarter | 4,257 | 2,991 | 1,155 | 3,761 | 656 |

**The target of 0.7 times `dddd2cd` will probably stay missed.** The simulated links are full, about two thirds by the cost of packets, and half of the responses' bytes are the fleet's.
A [larger share for restores](../experiments/restore-share-and-early-handshake.patch) only moves the wait to the fleet and its revocations. Omitting the fleet's early notices gained nothing in two seeds:
4,894 and 5,494 against 5,204 and 5,214.

## The agent

200 restores on loopback, with 15 nodes and 20,000 writes/s, in three alternating runs:

| | p50 | p99 | Certified requests |
| --- | --- | --- | --- |
| library | 42, 23, 25 | 126, 58, 62 | 600 |
| agent | 45, 39, 33 | 139, 89, 74 | 768, 764, 751 |
| agent with `omit_versions` | 31, 31, 34 | 56, 66, 70 | 600 |

In two traces of its system calls, the loader took 2 to 3 ms, the arguments and configuration 1 to 2, and the runtime and the files 3 to 4. The socket and the token overlap with the
handshakes. The head file is written about 0.5 s after the answer, so its fsync delays nothing. The benchmark's own spawn also closes the load generator's descriptors.

The rest is the second nonce, a trip and a round. Its frequency grows with the writes during a restore: on an overloaded host there were 1,155 requests against the library's 623.
**The default was not changed, so the ratio of 1.5 stays missed.** The released API promises a version, and [no option](agent-restore.md#the-version-and-the-second-nonce) proves it without that nonce.
That entry also has two measured designs for the start.

## A light client after a NAT drop

A client without the budget for a [hedge](budgeted-hedges.md) waited up to 1.6 s. It now repeats the watch on both connections, which a node answers at once, and replaces them if neither answers.

| Design | Result in simulation |
| --- | --- |
| Ping only the spare | A delayed spare looks like a drop. With a zone down and a delay, the other nodes' clients had a check p99 of 1,158 to 1,733, against 845 to 1,147 |
| Ping both; a node answers only with a quorum | A storm of 249 closed connections in that case, and timeouts |
| Any node answers, within 8 ms or else four times the recent latency | No storm, but the packets slowed the instant herd's median by 16% |
| **That, only if TCP has not acknowledged the request after 48 ms (kept)** | No cost to the herd |

The call takes at most 60 ms in virtual time, and was not timed on real sockets. That is still twice the time of `3582383`, because a node's kernel delays its acknowledgement by 40 ms.
A drop after that acknowledgement, or of only the connection in use, still takes such a client up to 1.6 s.

## The fleet tests on the calibrated model

The [comparison of admission queues](slow-nodes-in-overload.md) is merged. These failures remained:

| Failure | Cause | Change |
| --- | --- | --- |
| An overload failed too few calls | It was a multiple of the default model's capacity. The two complete 489,000 and 724,000 checks/s | The calibrated capacity is 600,000 |
| A pinned node's clients had over twice the others' p99 | Its CPU wait was 2 to 5 ms against their 0.1, below the margin of an outlier | Such a member loses clients until it has a quarter fewer requests |
| Clients moved although all disks were slow | One member's slow reads showed first | That threshold includes the others' syncs |
| A delayed node queued 170 requests, and its clients' p99 was 3,671 | Its round trip of 400 ms, probably from TCP's congestion window, counted as a queue | **None, so this test still fails there.** Subtracting 1.5 times the delay gave 1,503 and changed none of eleven other runs. But it would hide a real queue of 100 ms, which a test of the window forbids |
| One restore met a stall that it had missed in the baseline | Clients drew their seeds from the generator of the packets' delays | They have their own |

For the pinned node, the mean p99 over eight seeds of its clients and the others' was 124 and 86 without a rule, 134 and 105 with a share that rises by 6% a second, **103 and 103 with 60% (kept)**,
and 143 and 143 with an outlier's margin of 1.5 ms.

**The ratios still depend on the seed.** With a zone down and a delay, the medians alone differ 1.75 times, and one of six seeds exceeds 2 on the default model, against two before.
Neither sending a call's later steps at once nor a shorter accumulation after slow answers changed that.

Seven fault scenarios reached their timeouts of 120 s in one run at a load average of up to 1,000. They passed once the host was less busy. No run without these changes met that load.
