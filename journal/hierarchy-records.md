# The records and writes of hierarchies

A move has since got [records on its new chain](late-move-into-deleted-folder.md), [removes them when it fails](records-of-failed-moves.md), and [keeps a restriction](restriction-lost-in-move.md).

How the write side of [the design](design-hierarchies.md) was built, where it differs, and what it costs.
[The write rules](../docs/reference/write-rules.md#records-on-another-shard) state the result.

## Differences from the design

| Design | Built | Reason |
| --- | --- | --- |
| `Join` and `Move` replace `Add` and `SetParent` | The old changes stay. A client omits the records only on a base at which a certified read shows that the shard has no index, and `Begin` makes earlier bases stale. | A retry stays equal byte for byte, and no reader of leaves needs two forms. A writer could have sent `Join` without its record too. |
| `Move.is_override` | The client's policy alone | A writer can omit its departure records anyway. The log does not show an override. |
| One `Reverse` write for each member | Up to 1,000 edges of one shard in a leaf | A write of 1,000 members would have taken 1,000 more leaves. |
| A pruner reads the record, confirms, and prunes | A remover prunes below a size that it saw before its removal. It confirms only without such a size, or if its caller chose the identity. | The removal is already a write to the key. One shared leaf replaces a read and a leaf for each edge. |
| Prune after each removal | At once for a subgroup, and for accounts once a client has removed 256 | A removal would take two round trips. **A short-lived client, `remove-all`, and a prune that times out leave records of accounts behind.** They only slow a denial. |
| The header's tag is `status + 128` | `status + 4`, and flags only if any is set | The record codec packs it unchanged, and a plain header keeps its 18 bytes. |
| `init` writes a complete index | A shard whose first leaf has version 5 creates one | `init` writes no leaf. An activation gives every shard a leaf of version 4 first. |
| The index names the shards' generations | A reset makes its own shard's index incomplete | Generations are not built. See below. |

**An empty shard proves nothing**: its first leaf may or may not create an index. So a client that has seen no index first adds an empty leaf to it.
Trying the record first and falling back on a refusal was rejected, because a node with an empty disk also refuses it.
The proof is a header at a key of kind 4, which a node of 0.3.0 can decode. That was a wrong guess: this client refuses such nodes anyway.

**A retry of a caller's `Write` may get the outcome of a move that preceded its own departure records.** Pruning those could remove a record that another mover
has since relied on. The client therefore fetches a head after its records, and prunes only if the move's leaf follows that head.

## Additions on a contended key

The record lies between an addition's base and its leaf, which doubles the interval in which another write to the key rejects it. At a load average of 390, one fault scenario had 128 unexpected errors;
the printed ones were writes that timed out, nearly all additions. On one core at a load average of 100, a scenario of 25 s had none with or without the fix, so that cause is inferred.

After two stale attempts, an addition now makes its record permanent, and chooses its base afterward. A test that removes the member during each write of its record ends after the third.
Never pruning the records of accounts would do the same for every attempt, but would let each past membership slow a denial for good. A contended move has no such remedy.

## Recoveries without generations

| Event | Effect |
| --- | --- |
| A member's shard loses records | Its reset makes its index incomplete, so checks go down from the grants until `cluster upgrade` is repeated. |
| A group's shard loses a removal whose record another cell has pruned | The membership is back without its record, and that other index stays complete. A denial may then ignore it. That is the answer of the acknowledged removal, but a listing disagrees until `cluster upgrade`. |
| A restore from a backup | It repeats the cut's records, or begins a backfill if the cut is inexact. |

## Bugs on the way

- The simulator's first 40 seeds found that a record outside its window failed as an invalid proof on shard 0. The write's object had the key of the `IndexState`, which the search of its history read as a header.
- The entry of a group with an id of two bytes also decodes as a header of format 5. The compact encoding sent it in that form, which a client of 0.3.0 cannot read. Reading the code found it.
- `cluster upgrade` used one client in two Tokio runtimes, and timed out.

## Checks

`hierarchy-model` visits 49,022 states of two adders, a remover, a pruner and a backfill, which all repeat without a bound. Its moves of four documents, with a pruner and a deletion, have 381,540 states for two movers. Three need [a reduced model](move-trips.md#three-movers).
Each of its twelve broken variants fails.

Of 2,000 simulator seeds with bit 29, four of the first 300 with gateways failed. Three were timeouts of a healed cell, which a later commit's run of those seeds no longer showed. In the fourth, the observer required the record
of an edge that still awaited its backfill.

## Cost

Five nodes with 64 shards and the client, all on three cores of a host at a load average of 70, in three alternating runs. The new build has no link-time optimization
and holds other changes, so the grants are the control. Bulk writes are five concurrent batches of the agent.

| Work | 0.3.0: seconds | Nodes' CPU, s | Leaves | Now: seconds | Nodes' CPU, s | Leaves |
| --- | --- | --- | --- | --- | --- | --- |
| Import of 100,000 grants | 1.3 to 1.8 | 2.6 to 3.4 | 100,000 | 1.7 to 2.0 | 3.7 to 4.2 | 100,000 |
| Import of 100,000 members of 1,000 groups | 0.5 to 0.9 | 0.8 to 1.2 | 1,000 | 1.7 to 2.5 | 4.0 to 5.1 | 5,096 |
| Import of 30,300 first parents | 1.0 to 1.8 | 1.7 to 2.4 | 30,300 | 1.5 to 2.1 | 2.6 to 3.0 | 30,300 |
| Import of 30,000 moves between 300 sibling folders | 0.9 to 1.2 | 1.5 to 2.0 | 30,000 | 3.9 to 5.3 | 8.8 to 11.7 | 61,389 to 64,309 |
| 50,000 bulk additions | 1.3 to 1.6 | 2.8 to 3.0 | 50,000 | 2.3 to 3.1 | 5.0 to 6.7 | 50,322 |
| 50,000 bulk removals | 1.3 to 1.4 | 2.7 to 3.1 | 50,000 | 2.1 to 2.7 | 5.2 to 6.2 | 50,320 |
| 50,000 revocations | | | | 1.5 to 2.2 | 3.5 to 4.6 | 50,000 |
| 50,000 suspensions | | | | 0.9 to 1.3 | 2.3 to 3.1 | 50,000 |

At first each shard's chunk wrote its own records to every shard. The additions then took 68,438 leaves and 7.1 to 7.3 s of CPU, and the removals 59,600 leaves and 6.8 to 7.6 s. Now the queues of one call share their writes.

An import of members inserts twice the records, and the new ones are scattered over the accounts, where a group's own are adjacent. It makes one call for each shard, so those share nothing.
Moves share a record's leaves only within one shard's chunk, which here holds under two documents for each folder. Sharing those across shards is the next gain.
