# A host's changes of role, and what healing costs

## Problem

[The design](design-membership.md) takes a host through `Empty -> Copying -> Ready -> Voter -> Retired -> Copying`. Until then a promotion meant a new process with another id, key and
certificate, which lost its page cache. Each step must also resume after a crash, and a promoted spare must never count as a good disk before log recovery.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A spare's id | its host's, changed at the promotion; that of its next identity | The next identity's. A promotion then changes no certificate, connection, runtime mark or WAL owner, and `Node::flush` does it alone. The simulator runs the same code. |
| A spare's WAL | discarded at the promotion, with a marker file; kept, without a base record | Kept. A voter without a base record counts as damaged, so no crash and no old image needs a further rule. |
| Its data at the promotion | compared with a voter's heads, as the design said; checkpointed | Checkpointed. See below. |
| A claim and a retirement | in place; by `exec` | `exec`, with the same pid. It also removes the retired key from memory and closes that identity's connections, and it is the path that a crash takes. A retired node's cache is stale anyway. |
| Sources of a copy | voters and warm spares; voters | Voters. A cell claims only when it lacks spares, and a spare is not trusted until its promotion. |
| A diverged spare | empties its disk; stays unready | It stays unready and stops reporting, so the cell claims another. Its disk may hold the last copy of lost writes. |

**The comparison of heads could deadlock.** It needs a voter that has applied at least the spare's checkpoint. After a power loss of all nodes during a promotion, the voters wait for the
successor's answer before they commit, and the successor waits for them. The comparison existed because a learner may have had a lying relay. A spare takes entries and snapshots only from voters, and
is ready only while its log roots match theirs. One that an operator admits although it has diverged does not promote itself. If it is then restarted, it is a voter with an old disk, and the
[members' comparison](diverged-member.md) stops it.

A spare that is admitted during a transfer or a handover restarts too, because its open shards do not fit a voter.

The list of learners and its exchange remain. A cluster of 0.3.0 cannot be upgraded while it lists a lost learner, and only a new list can remove that.

## Measurements

`experiments/healing_benchmark.py`, release build. **All nodes and the load generator shared three cores** of a host at a load average of 30 to 170, so the load is a fortieth of the headline's.
No answer was wrong, and no call failed in any run.

| Healing | Required | Measured |
| --- | --- | --- |
| A zone of 15 voters and 9 warm spares is stopped, until five voters are active in each cell | 30 s | 10.0, 10.0 and 10.4 s, of which 8 s are the timeout |
| The same with 9 empty spares, for which three cells compete | | 12.6 s, in one run |
| The slowest check when a third voter of each cell is then killed | a gap of 1 s | 0.25, 0.93 and 0.41 s; **1.22 s** after the empty spares, at a load average of 170 |
| The copy of an empty spare, over a link of 200 Mbit/s | half of it | 76%, 70% and **44%**; in the last run the cores were saturated before the copy |
| The same without a limit | half of the disk | **32 to 40 MiB/s**, against 1.3 GB/s |
| The p99 of a restore whose backup is 100 links old, against a current one | 1.5 times | **3.4, 7.0 and 3.8 times**: 130, 207 and 136 ms against 39, 30 and 36 |

The zone's runs had 300,000 records, 300 restores in 30 s, 500 checks/s and 500 writes/s. At that rate a shard's own gaps between checks reach 1.2 s, so the table has latencies.
In the fault test, with 4 shards and a debug build, the longest gaps were 0.28 s for reads and 0.45 s for writes at the zone's loss, and 0.19 and 0.52 s at the third node's reboot.

**The copy is bound by the CPU.** 1.5 million grants are 237 MiB, and cost the spare 6.2 to 7.2 CPU seconds, or 36 MiB for each. Its eight threads can thus take at most 290 MiB/s, which is
half of 5 Gbit/s, counted. SHA-256 is 22% of the samples, page faults 9% and the search in pages 7%; nothing else exceeds 6%. The link is a class of `tc` on the loopback device, and its share is that class's own count. A fifth of the bytes escaped the filter, for an unknown reason.

| Beside 3,000 checks/s and 500 writes/s | Copy, s | The checks' p99, ms | Without a copy |
| --- | --- | --- | --- |
| Served like a learner | 5.0, 6.0 | 205, 175 | 43, 37 |
| **Served on low-priority threads** | 7.4, 6.3, 6.0 | 152, 155, 124 | 41, 36, 44 |

The spare itself took the same cores here, which explains most of the remaining p99. While clients wait, a voter sends spares a quarter of `transfer_mib_per_second`, against 8 MiB/s for learners. That limit is not measured by itself.

**An old chain costs its signatures.** 100 links added 28 to 41 ms at the median. They hold 400 signatures, for which the design counted 8.6 ms by the rate of precomputed tables. A restore builds none.
Each such restore also sent a second request, because the greeting's sizes were signed for an epoch that the client did not have yet; [that is fixed](membership-commands.md). The bound therefore holds only where a restore takes 60 ms or more. Links that skip epochs, or a batch verification, would cut that.

**On saturated cores, grants to hot objects time out.** Beside a compilation, three runs of the scenarios had 3, 128 and 38 calls that reached their 5 s, also while all five voters were active. All
printed ones were grants to the workload's hot groups and documents, and no shard's gap in those steps reached 1 s. They probably lose each retry to a newer change of their key, but no run has shown that.
The assertion stays, and the two scenarios run alone in CI.

## Wrong guesses

- A voter that led no shard exited within a millisecond of SIGTERM, before its announcement had left, and was replaced after 8 s. The fault test found it. A node now drains for at least 100 ms.
- The first run of that comparison showed no difference. The benchmark had fetched the current chain while it prepared its clients, so they must now be prepared before the replacements.
- A record was truncated before its sync, which the simulator's WAL rejected. A spare now truncates only below a synced probe.
- `exec` released the node's lock for some milliseconds, so `cluster down` missed a spare that had just been claimed. The lock now outlasts it.

## A host's states

A spare is a learner that runs under the id of its next identity, and takes data only from members. Each change of its host's
state is one durable step, from which a start continues.

| State | Meaning | It ends when |
| --- | --- | --- |
| `empty` | It follows no cell. | It has stored a member's claim in the file `claim`. |
| `copying` | It copies eight shards at a time from all members. | Its log roots match, it lags by under 1 s, and its disk syncs. |
| `ready` | It serves clients, and can be promoted. | A link admits it, and it has checkpointed its shards. |
| `voter` | It keeps its process, connections and cache. | A link retires it. |
| `retired` | It still votes in unfinished epochs. | It has deleted its keys. It then drops its WAL, and is `copying`, or exits if it has no identity left. |

After a claim or a retirement, the process executes itself again. A node that is not active or reaches no majority asks its cell's other hosts for
links every 2 s.
