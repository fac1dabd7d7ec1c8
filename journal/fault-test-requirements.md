# Checking R1 to R7 on real processes

## Problem

The fault test passed 39 million operations on code that broke R1 to R4 and R7. Its checker had three gaps:

- Its only lower bound for a read was a size that some client had received. A write that a majority had
  applied, and nobody had acknowledged, was invisible.
- It matched a membership with the document's lifetime, but accepted any account state from the whole call.
- It replayed the nodes' rule for late writes, so it agreed with the nodes where that rule was too weak.

The new rules were written from the requirements, by an author who wrote none of the fixes. The replay's
model of format version 2 is the exception: it follows the state machine's source.

## Decisions

Only the chosen options were built, so the others have no numbers.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When had a majority applied a leaf? | Decoding peer frames in the link proxy, which ties the checker to the code that it checks. Timestamps in the nodes' logs, which need a second clock. Certified reads, which acknowledge the write and so hide the defect. | Status requests every 20 ms, stamped on receipt. A late stamp only weakens a bound. |
| Old disks | Resetting a node's bound at each restart, or counting only active replicas. Either would accept a node that signs its old state. | Each node's maximum. Whatever it applied was committed, and gate 2 brings it back. |
| A majority during a replacement | Any three nodes. A retired node and its successor would both count. | Three members of one epoch, for the sizes from its activation leaf to the next epoch leaf. |
| Signers | A proxy for all clients, which changes the timing of every scenario. A shared client's newest head, whose nonce may precede the call. | The certificates of fetched heads, and all heads of a client that makes only one call. |
| The instant of an allow | The document version that the check reports. R4 does not demand that one. | A search over the revisions that can have been current during the call. Within one shard the log order applies too. |
| R7 | Only the replay with leaf timestamps, which repeats the mechanism. | Also the calls' own start times and deadlines. |
| A rolled-back coordinator | An old disk, which gate 2 repairs before the node signs. | Pause the node, continue it in a copy under the same incarnation, kill the copy, resume the original. |

## Results

Each scenario ran with 4 shards and 200 writes/s on commit `3582383`, with seeds 1 to 3. All three seeds gave
the same counts. With the fixes, each passed with seeds 1 to 7, the last two on two cores.

| Scenario | Violations on `3582383` |
| --- | --- |
| `unacknowledged-write` | R1: 1, R2: 1, R3: 2 |
| `quiet-shard` | R1: 2, R2: 2, R3: 2 |
| `lag-with-zone-down` | R3: 4. Only two nodes had applied the write, so R1 is not violated. |
| `rolled-back-coordinator` | P2: 1, P4: 1, R3: 2 |
| `duplicate-process` | None: incarnations already excluded the first process. |
| `deletion-during-check` | R4: 6 |
| `revocation-during-check` | R4: 2 |
| `paused-coordinator` | R7: 1, and the document is public. |
| `late-widening` | R7: 6, one for each case. |

`late-reissue` needs an expiry, which that commit lacks. With nodes that accept an expiry 1.5 s late, both
the replay and the deadline rule report it. On `3582383`, the random workload also violated R7 by itself once,
while links were cut.

All 42 scenarios, once each with 64 shards and the default rates, took 219 s on a shared 32-core VM. They broke
no promise in 3.8 million operations, with 31,147 samples and 673,012 heads with known signers. A recording of
108,550 operations across a rolling upgrade from `3582383` passed too, with all 8 state roots recomputed.

## What failed

- **The first quiet shard was not quiet**, and both scenarios that rely on it passed on the faulty code. Clients
  compare nodes by fetching the heads of random shards, so unpinned clients now pause. That caught 2 of 6 runs.
  A wrong guess blamed floors that start lazily. A log of every signature showed the cause: a listing on another
  shard reads the accounts of its entries. With those skipped, 6 of 6 runs reported the defect.
- **A scenario expected an answer from a lagging replica.** Cutting the leader's link to one node also stalls it on
  the shards that this node leads, so a check through it waited for the account's shard for 120 s.
- **The tag of a write is a revocation**, so under the new rule every tagged write is a narrowing. That would hide a
  node that overlooks a trash or a lowered role. `late-widening` sends its narrowings without a tag.
- **An option to run the scenarios on older nodes** was removed again. The test founds its cluster in the newest
  format, which those nodes refuse.
