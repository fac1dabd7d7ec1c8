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
- **Seed 5117781003** (1 in 5,000, on `923030d2`): an unexpected `stale_base`. Two overlapping upgrades logged `Begin` with
  the ids A, B and A. The state machine ignores a `Begin` only if its id is the current one, but the observer ignored every id
  that it had seen, as it did at `902f1a09`. It now compares with the current id.
  The second A was a reissue. Only a confirmation is in an object's history, so the search after a lost receipt finds no other
  index write, even an applied one. That is safe: the first copy has left the window by then, and a backfill reads its
  states only after the last receipt. The repeated `Begin` thus acts like one with a new id.
- **Seed 5117791642** (1 in 2,000, on `923030d2`): an idle node held 30 bytes of responses. A blocked socket accepted its frame
  at the instant of a service tick, with a call's last part queued behind it. The check for leaked reservations ran before
  that session was polled, which sent the part. It now runs at the same ticks, after the sessions.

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

## Seeds and model sizes

A seed averages 20 s of virtual time, 16 crashes, 150 certified answers and 35 changes of coordinator. On a busy machine it costs about
130 ms of CPU, or 170 ms with replacements.
140,000 seeds from 20,000,000 and 66,000 from 4,320,000,000 pass on commit `c6bad92`.
A seed reproduces only on the same commit, since any change to messages changes the schedule.
`cargo test -p freshledger-simulator` runs fixed seeds, the scripts and small models.

`model.rs` is a [stateright](https://docs.rs/stateright) model of one shard over an abstract Raft, with
restarts from arbitrarily old disks and writes that nobody signs. Any head may be proposed to any replica at
any time, which covers every network schedule and every coordinator, honest or not. Every state keeps P2, R1, R2
and R3. Two processes with one key are not modelled; the simulation covers them.

| Writes | States, up to the order of replicas | Checked by |
| --- | --- | --- |
| 1 | 30,895 | `cargo test` |
| 2 | 8,236,111 | `simulate model`, in 117 s of CPU |

For R4, the verifier's test module `interleavings` runs the real check under every interleaving of its reads with a
history's writes.

`greeting_model.rs` models a restore's [greeting](../docs/internals/protocol.md#restores), with any number of restarts from old disks,
replayed reports and statements, and one lying member. It follows one write: alone, and before, during and after a replacement.
If the client accepts a greeting that covers the write, three active members of one epoch applied it before the nonce, counting a lying one.
No three honest members sign a head without it afterward. Removing any of ten rules with `--without RULE` breaks that.
Two processes with one key, and a second replacement, are not modelled.

| Replicas in ReadIndex catch-up at a time | States | Checked by |
| --- | --- | --- |
| any number, without a replacement | 7,747 | `cargo test` |
| 1 | 1,231,740 | `cargo test` |
| 2 | 7,529,079 | `simulate greeting-model`, in 66 s of CPU |

`membership_model.rs` models a [membership change](../docs/internals/replication.md#membership) with retired nodes that keep their keys.

`recovery_model.rs` models [log recovery](../docs/internals/replication.md#recovery), cases b and c, with one entry and one leader. No
quorum past log recovery lacks the committed entry, and without further faults all five nodes recover.
With `--detected`, a node knows of each loss of its disk, and any number of disks may be bad.
`--without RULE` searches for a counterexample without that rule. Terms, votes and partial rollbacks are not modelled.

| Reboots and disk losses | Delayed acknowledgements | States | Checked by |
| --- | --- | --- | --- |
| 2 | 0 | 385,476 | `cargo test` |
| 2 | 1 | 1,806,138 | `simulate recovery-model --faults 2 --delayed 1` |
| 3 | 0 | 23,284,942 | `simulate recovery-model`, in 600 s of CPU |
| 3, with every loss detected and no limit on bad disks | 0 | 25,706,630 | `simulate recovery-model --detected`, in 500 s of CPU |

## Seeds that find each broken variant

Of the 1,000 seeds from 5,000,000, on commit `c700a78`:

| Variant | Removed rule | Failing seeds |
| --- | --- | --- |
| `SignedFloors` | A floor is the commit position, not the highest signed head. | 321 |
| `ClosedRounds` | A signer ignores a proposal's closed quorum. | 136 |
| `UnvalidatedAccount` | An allow proves that the account was active while the grant held. | 62 |
| `NoFloorCheck` | No head below the floor is signed. | 750 |
| `FloorWhileInactive` | Only an active replica records a floor. | 176 |
| `NoReadIndexCatchUp` | A restarted replica applies up to a ReadIndex before it is active. | 106 |
| `KeepRoundsAcrossIncarnations` | A newer incarnation of any member restarts all rounds. | 35 |

The variants of a restore's greeting, on the same seeds:

| Variant | Removed rule | Failing seeds |
| --- | --- | --- |
| `OwnSizesAsQuorumSizes` | A node states only sizes that three members have applied. | 266 |
| `UnverifiedSizes` | The client verifies the statement's signature. | 11 |
| `SelfSignedSizes` | The signer is not the node that carries the statement. | 12 |

The variants of a write's conditions, on the same seeds, as [the journal](simulated-write-races.md) measured them:

| Variant | Removed rule | Failing seeds |
| --- | --- | --- |
| `UncheckedReissue` | Each attempt of a role change proves that the link has a grant. | 143 |
| `UnboundedAttemptLifetime` | An attempt expires within 400 ms. | 79 |
| `UnfencedRevokeAll` | `revoke_all` commits a fence before it lists, and has two passes. | 126 |
| `SinglePassRevokeAll` | It has a second pass. | 20 |

No simulated node forges the statements that it sends to its peers, so only the verifier's tests catch `UnconfirmedSizes`.
