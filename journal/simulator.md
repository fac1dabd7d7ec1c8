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

## Defects found

Seeds belong to the commit of their time.

| Found by | Defect | Fix |
| --- | --- | --- |
| Seed 3926 (3 in 15,000): an output for a request that the runtime had forgotten | A request that was refused on arrival and canceled before the flush still produced its refusal. | Cancellation removes the pending output. |
| Seed 16452 (1 in 60,000): no progress after healing | After a cold start, one replica alone had the longest log, and then its state became unreadable. It could not campaign without a snapshot. Its peers could not campaign below their recovery target, and without a leader never applied far enough to serve one. One bad disk stopped the shard forever. | A replica that fetches a snapshot sends its commit position to its peers. |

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
