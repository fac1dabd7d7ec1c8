# One dependency plan orders a batch

[batch-exposure-after-failure.md](batch-exposure-after-failure.md) replaces its rule for the moves out of a subtree, and its decision on a grant after such a move.

It replaces the ordering of [batch-move-cycle.md](batch-move-cycle.md) and [batch-cycle-in-outage.md](batch-cycle-in-outage.md), the batch's
phases in [final-deletions.md](final-deletions.md), and the repeated reads in [batch-outage-coupling.md](batch-outage-coupling.md).

## The problem

Six places decided a batch's order: the phases of deletions, the deferred moves, their cell masks, the chunks, the narrowings that went first, and the
agent's filter. Each knew some dependencies and some failures. Independent models found [a loss](batch-deleted-moved-document.md),
[a crash](batch-stack-overflow.md), [a stall](batch-quadratic-planning.md) and [cycles of groups](batch-group-cycle.md) in the gaps between them.

## The decision

`batch_plan.rs` is a graph without I/O. An edge requires an earlier write's end, or its success. A deletion or a widening whose required write has
failed is not sent, and counts as failed itself. Any other narrowing only waits.

| Source | A write follows | and needs the success of |
| --- | --- | --- |
| `object_order.rs`, without a read | those to the same record; every write to its object if either is a deletion or has `if_version`; those that can change its required role there | the last to the same grant, membership or block; the last deletion or conditional write to its object |
| `parents.rs` | as a move or a deletion, the earlier moves through its document; with a required role, changes of the actor's grant or block on an ancestor | as a move, the last move or deletion of each document on both chains; every earlier move out of its subtree |
| `subgroups.rs` | | as an addition whose paths have lost an edge, the earlier removals of subgroups |

The last two apply the writes in order to what was read, as if all succeeded. That is sound because a move is sent only if every write that shaped its chains
has succeeded. So the plan is made once. `write_batches.rs` runs one loop, which gives each shard a queue of the writes that are ready.
A queue may then reorder and reissue freely. The agent passes the writes that it withholds as failed, instead of omitting them.

One kind of move is validated again: one that the plan has refused as a cycle, which only a rejected write would have formed. An independent model showed that
false refusal. It is sent if no other of its predecessors has failed and no later write depends on it. Otherwise a later deletion, which was planned with the
folder's old position, could lose a document, so it is withheld. A subgroup in the same situation is still refused, because later additions do not wait for it.

## Options that I rejected

| Option | Why not |
| --- | --- |
| Depend on every possible ancestor, for any outcome of the earlier moves | That set is what made the old plan quadratic. |
| Plan again after a failure, and send what is still valid | Writes that were independent in the first plan may be in flight. It also sends a move into a folder that has not reached its intended place. |
| Scan the remaining writes after each round | It is quadratic for a long path of dependencies. |
| Withhold every later move after one whose chain cannot be read | One stopped cell would fail unrelated moves. Only later deletions are withheld, because they are final. |
| Read the chains for every batch with a required role | Revocations would wait for a stopped cell. They are read only if the batch names the actor itself. A role through a group or an ancestor's trash is checked when the write is sent. |
| Withhold a grant on a folder after a failed move out of it | Its outcome does not depend on that move, and a test requires it. The manual tells callers to use two batches. |

## Wrong guesses

- I first kept the moves out of a folder among its readers, which the folder's next move clears. A deletion after that move would not have seen their
  failure. They now have their own list, which a join replaces.
- A write that was alone in its queue took the whole timeout for its records. So the removal of a member failed behind an addition that needed a stopped cell:
  `removal_follows_an_addition_whose_record_needs_a_stopped_cell`.
- 2,500 seeds of the model found a loss that 150 had missed. After a planned deletion, a move of that document had no chain. If the deletion failed, the move was
  withheld, and a later deletion of the real parent was sent. It now needs the first deletion's success. The same seed showed that one stopped cell failed the reads of
  all subgroups' next levels. Both have a test in `batch_order.rs`.
- My model required that a folder's move is withheld after a move out of it whose cell is stopped. The client cannot know that chain.

## Tests

`batch_model.rs` runs 600 random batches against a sequential model: with conditions, invalid and withheld writes, a stopped cell, other writers, and
answers in random order. `batch_order.rs` and `test_batch_order.py` have single cases. `block_and_revocation_wait_for_no_write_to_a_stopped_cell` shows
another find of an independent model: a block's barrier began only after the whole batch, so its outcome was unknown beside any stopped cell.
Each cell's blocks now have their own.

## Cost

- Independent writes take the same requests as before. Each level of dependence takes the round trips of a write, and a move has four.
  0.4.0 sent a whole new tree at once.
- A batch with moves now reads their old chains with the new ones, and their guards reuse that. If a cell that they need is stopped, its other moves and its
  later deletions wait for half of the timeout. Other writes no longer do.
- A failure withholds more than before, and the caller must repeat those writes.
- Writes with a fixed identity now keep their order too, so two to one record no longer share a request.

One run each on three shared cores, with a timeout of 5 s. The new program had the dev profile and 0.4.0 the release profile, so the first row gives the scale.

| Batch | 0.4.0 | Now |
| --- | --- | --- |
| 10,000 grants | 0.25 s | 0.41 s |
| 10,000 moves into 50 folders | 0.35 s | 0.84 s |
| A new tree of 10,000 documents and 5 levels, in random order | 0.50 s | 1.7 s |
| A new chain of 100 folders | 0.06 s | 1.6 s |
| 10,000 random moves of 2,000 folders | none applied, after 13 s or more | 3,512 applied in 5.1 s |

The moves also include the new records on their new chains. In 17 shapes of 10,000 writes, a concurrent check waited for at most 0.16 s of the agent's CPU time.
