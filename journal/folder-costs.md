# Requests, trips and bytes with folders

## Problem
With half of the documents three folders deep, the herd's p99 may be 1.5 times that without folders. On 15 machines it was [3.4 to 6.9 times](reference-runs.md), before [ancestor hints](ancestor-hints.md).
Those machines are bound by requests and bytes. With the hints, a restore still took twice the follow-ups, one or two more trips and 2.5 times the bytes, and 40% of the fleet's batches took a third step.

## Roofline
A check reports the highest role along the chain. So a denial and every role below owner need each ancestor's grants and raising groups, and an owner needs each ancestor's parent and status.
Each is a path in its own shard's tree, about 580 bytes at 50 million records. That gives 2.5 paths for the mean check instead of one. Folders are assigned at random, so a call shares few.

| Computed for three cells | Without folders | Least with them |
| --- | --- | --- |
| A restore's trips after TLS, and its requests | 2, 6 | 2, 6 |
| Requests of a single check whose chain is new to the client | 1.05 | 2.1, or 1.7 if a node adds its own cell's ancestors |
| Requests of a large batch | 3 to 6 | 6 |
| A restore's bytes at 50 million records | 192 KB | about 360 KB, of which 290 are sibling hashes |

**So trips can equal those without folders, but bytes stay near twice as many**, unless folders are stored differently.

## Changes
- **A move records up to four groups of its new ancestors**, beside the ancestors. A check reads those memberships in the same step, unless it is the document's owner. As with a parent, it uses and awaits one only if a proven grant needs it.
- **A restore gets each chain once**, instead of a read for each ancestor and principal. Its first follow-up is hinted only the ancestors' groups, and the client requests those that are new since the move.
- **A follow-up that proves a parent has the short forms of its records.**

The first two were built together. Only the first affects the fleet, and it removes the restore's second follow-up. The rule for one instant and saved checks are unchanged.

## Measurements
15 loopback nodes, 2 million records, 300 restores, 400 fleet clients with 8,333 checks/s and 1,000 writes/s. Ranges cover three seeds, in alternating runs. No call failed and no answer was wrong.

| | Without folders, both builds | `368ab8d` | With the hints | And short forms |
| --- | --- | --- | --- | --- |
| Restore: requests | 6.0 | 9.2 to 9.5 | **6.0 to 6.1** | |
| Restore: trips | 2 | 3, and more for 12 to 23% | **2**, and 3 for 1 to 2% | |
| Restore: KB | 134 to 135 | 339 to 341 | 336 to 338 | **304 to 305** |
| Batch: requests | 3.4 | 6.0 | **5.4** | |
| Batches with three steps | 0 | 40 to 41% | **0** | |
| Batch: bytes of a check | 737 to 746 | 1,696 to 1,712 | 1,726 to 1,744 | |
| Single check: requests | 1.05 to 1.06 | 2.10 to 2.16 | 2.08 to 2.15 | |
| Single check: bytes | 1,069 to 1,083 | 2,470 to 2,546 | 2,549 to 2,578 | |
| CPU time of the clients, against the same build without folders | 1 | 1.49 to 1.54 | 1.46 to 1.54 | |
| The same for the nodes | 1 | 1.19 to 1.27 | 1.13 to 1.30 | |

The short forms ran behind a switch in one build, with 1,200 restores and no fleet. They changed the clients' CPU time by +1, +4 and -7%, and the nodes' by +2, +5 and -9%.
They were [rejected before](ancestor-hints.md#the-restore-is-unchanged) for 2 to 5% of CPU time. We now prefer the bytes, because the nodes' links limit a herd.

**The p99 ratio is not established.** The host's load average was 70 to 300. The herd's p99 with folders was 2.0, 1.7 and 0.5 times that without, and 1.0, 1.3 and 0.4 times for `368ab8d`, which is noise.
On machines that are bound by bytes it will probably still exceed 1.5.

## Costs elsewhere
- A hinted group is read even if an ancestor's direct grant then outranks it. That is the 2% of bytes above. Each takes 33 bytes in the move's leaf and in the state.
- **The benchmark's hints are never stale.** If a folder gets a group after a document has entered it, that check takes its third step, and a restore its second follow-up, as before.
- If an ancestor has moved since, a restore now learns that from a proof instead of a hint. That takes up to three follow-ups after the certificate, where two could precede it. Those hints would take every restore a computed 24 KB.

## Not built
These gains are computed for 50 million records.

| Option | Gain | Cost |
| --- | --- | --- |
| A set of trashed and deleted folders on each shard | Only an owner's checks gain, 28% of those in folders. | Their links still need proofs, and trashing a folder would need every cell. |
| An owner reads only the ancestors' headers | 2% of bytes | another kind of read |
| A follow-up omits the hashes of the first proof | 4% of a restore | Both ends keep that proof's inner hashes. |
| A follow-up uses the connection's cache | 1.5% of a restore, measured | Its frames would change the connection's state. |
| A running client proves a known ancestor unchanged | about 5% | Writes change the upper half of each path every second, and the lower half seldom repeats. |
| Folders in a subtree of their own | 14% of a check | Every folder's records move or are copied, and a move writes to the parent's shard too. |
| A node adds its own cell's ancestors | 0.35 requests of a single check | answers for shards that no request names |
| Nodes fetch the other cells' ancestors | 2 requests of a batch | Those bytes cross the nodes' links twice. |
| Each folder holds a summary of its ancestors, and a filter on every shard lists the changed ones | One ancestor's path instead of three, so 1.5 paths for a check. Only this reaches 1.5 times. | A write to an upper folder needs every cell, and a shard must verify another's certificate. |

## Wrong guesses
- We expected the shorter hints to save 34 KB, and they saved 3. A node built a follow-up's hints after it had taken that request's certified shards, so they were empty whenever the round had finished first, as is likely on loopback.
  That probably also caused the fourth trips. It now builds them first.
- The first version gave a first follow-up no hints at all. That was best for the benchmark, but made a restore wait for its certificate whenever any folder had been shared later.

## Review of the ancestor hints
A model that did not write `628ab8d` read it against R4, and found no wrong answer.

| Attempt | Why it fails |
| --- | --- |
| A predicted ancestor is read, loses a grant, and then receives the document. | The link's start follows that read, which is then early. The rule uses only what the client knew before each nonce, not why it read. |
| A wrong hint's result arrives in a later step. | Its tag has the step's index. |
| A prediction replaces a newer read, or a forged cycle never ends. | No earlier read is predicted, and a chain has at most 16. |
| A wrong hint meets a fork. | The check ignores it, but the tracker records and reports it. |

A prediction adds one way to deny while access moves from one folder to another, which the manual already permits. The interleaving test had its own copy of the rule that confirms a prediction.
That rule is now in the verifier, and the test runs it with predicted groups too. The groups' hints have had no independent review.
