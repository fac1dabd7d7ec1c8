# Checking commit positions and atomic allows

## Problem

300,000 simulator seeds and a model of 15 million states passed on code that
[violated R1 to R3](commit-position-floors.md), and on a check that could allow a user who never had access. The observer
compared answers only with heads that clients had accepted, the model trusted the coordinator, and the check of a decision
let the account be active at another instant than the grant.

## Observer

It now samples every replica's position after every event.

| Question | Options | Choice |
| --- | --- | --- |
| What is compared with a head? | What a majority had applied; or each signer's own position | Both. With a zone down and one slow replica, only two have applied the write, so the first misses signed floors. The second cannot see a superseded process, whose own position is truthful. |
| When does a write take effect? | Any time from its first apply to its first accepted head; or when a third member applies it | The second. With intervals, two states of one record overlap, so records that never held together can pass. |
| Who is a majority during a replacement? | Any three nodes; or three members of the epoch activated at that size | The second. A successor and two old members may apply a write while the other three old members still certify without it. |

## A faulty coordinator

A hook that rolls back a live `Node` would have put an unsafe method into the product, or restricted the fault to builds with
`broken-variants`. The simulator instead sends its own proposals in frames with the node's header. They never reach a client:
a liar and two lagging replicas can certify a stale head within R3, which would fail the check of P2. The observer checks each
returned signature. A unit test of the replica crate rolls back the real coordinator.

The variant `ClosedRounds` is only the signer's half of that design: it trusts a proposal that names a closed quorum. The
checks were therefore also run on the complete old code, from the patch in `experiments/`. Four of the six scripts in
`commit_positions.rs` fail there, and so does seed 2. The lying coordinator's script passes there, because its honest rounds
raise the signed floors. The script with two hosts tests the incarnation vector, which the old code had too.

## Workload

Account deletions were 1% of writes on two users, and the simulated client sent all shards of a step in one request. A scenario
now uses a new account each time, and delays one shard's read. It failed on the old verifier at seed 8. Scenarios have
their own random generator, so they add steps to a seed and replace none.

| Variant | Failing seeds of 1,000 at `1ee1691` | First violation |
| --- | --- | --- |
| `SignedFloors` | 265 | R1 in 112, R2 in 119, R3 in 34 |
| `ClosedRounds` | 161 | R3 |
| `UnvalidatedAccount` | 77 | R4 |
| `FloorWhileInactive` | 192 | R1 in 179, R3 in 13 |

The first scenario with two hosts moved a node at random, with random partitions. It passed 24,000 seeds with 333,000 moves,
which proved little: with the variant `KeepRoundsAcrossIncarnations`, none of 5,000 ordinary seeds failed either. A second scenario
follows the dangerous order and draws only the nodes and the timing. It catches that variant in 44 of 1,000 seeds.

## Model

Recording a floor is now a step, and each replica carries its true history, which adds states. Three reductions more than
offset that: no replica is a distinguished coordinator, a restart starts from an empty disk and takes its ReadIndex at once,
and a replica stops after its signature. One write takes 30,895 states instead of 134,861, and two take 8.2 million instead
of 15.0 million. The model confirms why signed floors went unnoticed: they keep P2, and violate R1, R2 and R3.

R4 has no separate abstract model. The verifier's `interleavings` tests enumerate the schedules of the real code.
