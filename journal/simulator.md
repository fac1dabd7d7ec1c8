# The simulator, and what it found

## Problem

The promises depend on orders of events that real processes reach too rarely: a crash between a sync and the
runtime mark, or a frame that outlives its sender's disk. A failure must also be reproducible.

## Choices

- **The log as the witness of linearizability**, instead of a search over client histories. The observer sees every
  apply, so it needs no search, and stops at the first wrong step.
- **Internal invariants beside the promises.** Without the recovery target, 35 of 71 failing seeds broke only Raft's
  agreement, before any client could have noticed.
- **Real signatures.** A seed costs about 30 ms of CPU with them, so no fake scheme has to exist in production code.
- **Many short runs**, each with its own subset of faults and tiny limits, instead of long runs with every fault.
- **A read at the instant of an acknowledgement**, which is when the fewest replicas know of the write.

## The real client and session

The simulator first had its own client, which resent each call to a random node every 150 ms, and a copy of the session.
No seed therefore covered failover, reissues, admission or the order of heads on a connection.

- **Observed from outside.** The observer sees frames, trusted heads and the results of calls. A hook in the engine would
  have shown each read of a check, but not whether the right caller gets it.
- **One client process for each set of coordinators.** Scripts run concurrent calls through different nodes, which one
  real client never does.
- **Two kinds of write.** The client's first attempt has no expiry, so the scripts about an expiry's bounds would have
  passed without testing it. They and a third of the random writes choose their own id and base.
- **Bursts of calls.** The real client keeps a shard on one connection, so replies crossed 0.29 times in a seed, where
  the old client needed 8 links. Bursts raise that to about 0.5; a seed fetches 2 links.
- **Cost.** On the same 2,000 seeds the CPU time of one rose from 38 to 49 ms, with 22% more events. The profile is flat
  apart from signatures.

Five defects, planted one at a time, show that the new checks can fail:

| Planted defect | Failing seeds of 100 |
| --- | --- |
| A session sends a head below its previous one | 12 |
| The engine gives a batch's results to the wrong calls | 74 |
| A sent write is reported as not applied | 91 |
| A session keeps the memory of flushed responses | 99 |
| Nonces repeat between clients | 100 |

The first check of progress still told the client which nodes had survived, and 10,000 seeds passed. Once every client
had to find them itself, 49 of 5,000 failed, for the last three causes below.

## Defects found

Seeds belong to the commit of their time.

| Found by | Defect | Fix |
| --- | --- | --- |
| Seed 3926 (3 in 15,000): an output for a request that the runtime had forgotten | A request that was refused on arrival and canceled before the flush still produced its refusal. | Cancellation removes the pending output. |
| Seed 16452 (1 in 60,000): no progress after healing | After a cold start, one replica alone had the longest log, and then its state became unreadable. It could not campaign without a snapshot. Its peers could not campaign below their recovery target, and without a leader never applied far enough to serve one. One bad disk stopped the shard forever. | A replica that fetches a snapshot sends its commit position to its peers. |
| Seed 893 (1 in 100): no answer in 20 s from three healthy nodes | A node that had lost its quorum kept reporting the healthy members as down, so its clients closed each new connection to one. | A node without a quorum retracts its reports. |
| Seed 593 (3 in 5,000): no answer in 5 s | At the limit of spare connections, a client with a silent node closed each new connection for its refused watch. | It closes the silent connection instead. |
| Seed 4294967797 (1 in 5,000): no answer in 5 s | A node that had just been closed for silence won the next connection race, at twice the timeout. | That node is tried last. |

With those fixes 10,000 seeds passed at 5 s. The check allows 10 s, because the client's timeouts for two silent nodes
can add up to just over 5 s.

No seed has shown a stale answer, a lost write or a fork with the real protocol.

## Failures that were the simulator's own

- **Seeds 11666, 13871 and 14471** made a state unreadable beside other damaged disks, without counting it among the
  two bad disks of the fault model. The simulator also asked only one peer for a snapshot, where the server asks
  others too. Both were corrected, and the fault now strikes any node. Seed 16452 was found after that.
- **Seeds 62705 and 4294981208.** A node aborted a recovery, lost its disk and recovered under a lower incarnation.
  After healing, the progress check cut off two nodes. Only then did a frame of the aborted process arrive, so the
  node repeated gate 1, as it must, and had too few peers. A delay is a fault too, so healing now delivers all frames
  in flight. The behavior is real: an active node can return to gate 1.

## What random search misses

Failing seeds among 2,000 with one rule removed, while floors were still commit positions:

| Variant | Seeds | Variant | Seeds |
| --- | --- | --- | --- |
| `NoFloorCheck` | 942 | `CountRecoveringPeers` | 3 |
| `IgnoreHigherOwnIncarnation` | 814 (progress) | `FloorWhileInactive` | 2 |
| `NoGate2` | 135 | `VoteInAdoptedTerm` | 0 |
| `NoIncarnationVector` | 76 (progress) | `StoreRecoveryTarget` | 0 |
| `AcknowledgeAtRaftCommit` | 74 | `PassOnRecoveryTarget` | 0 |
| `NoRecoveryTarget` | 71 | `AnswerHeartbeatsBeforeTerm` | 0 |
| `AcceptFrameForOlderIncarnation` | 56 (panic) | `KeepAnswersAcrossIncarnations` | 0 |

The last five need long, exact sequences; the slow cold start alone takes three disk faults and five changes of the
network. Scripts catch them. A clean sweep therefore says little about unknown defects of that depth in gate 1.
