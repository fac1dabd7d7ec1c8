# A move revived a document whose folder was deleted

[Departure records](hierarchy-records.md) have since closed the race that remains below, and [one plan](batch-plan.md) now orders a batch.

Found by an independent model, on real processes without a fault.

## How it showed

After `delete workspace`, a check of `page` in it said `deleted`, and `reconcile` told the application to purge it. `clear-parent page` then made it `allowed` again.
A move into a deleted folder succeeded with a warning, and deleted its document.

## Cause

A deletion is one record of the folder, and only readers follow the chain to it. A move was validated for cycles alone, and never read the old chain.

## Fix

Before **each attempt** of a move, the client reads the old and the new chain to their ends (`move_guard.rs`), and refuses if one ends in a deleted document.

| Decision | Reason |
| --- | --- |
| Read before each attempt, and not once for each call | A reissue, or a late chunk of a batch, can follow the call's start by its whole timeout. |
| The attempt's base is the head of the document's read | With a later base, a move into another folder and that folder's deletion would both fit between the read and the write. Now the ledger rejects the attempt, and the reissue reads again. |
| A refusal needs a second round of reads | Sequential reads are no snapshot: the document may have left its folder just before the deletion. |
| Chains are read beyond 16 ancestors | `reconcile` reports a deletion through an overlong chain. |
| The error is `bad_input`, like that of a cycle | `rejected` promises a leaf, and this write is never sent. |
| A batch keeps its order between a deletion and the moves below it (`deletion_order.rs`) | "Move the documents out, delete the folder" worked in any order. With the refusal alone, a deletion that overtook the moves would have deleted those documents for good. |
| Such a deletion is withheld if an earlier move is unavailable | The caller repeats that move, which would then be refused. A move whose chain is unreadable counts for every later deletion of its batch. |
| `import` may still move a document into a deleted folder | A file can put a document below a folder that it deletes, and the deletion goes first. The plan already rejects such a move of a document that the file keeps. |
| The override needs an admin's credential | The steps after a restore repeat moves against folders that are deleted by now. |

## What remains

A deletion that is applied after a move's last read, and before its leaf, is not noticed. That is one round trip without a fault, and as long as the network or a paused writer delays the request with one.
The refusal is also the client's alone, so a client of 0.3.0 does not make it. `move_in_flight_does_not_follow_the_deletion_of_its_folder` is the expected failure.

These were rejected by reasoning, because today's format has no condition on another document:

| Option | Defect |
| --- | --- |
| Read the old chain again after the move, and move back | The writer cannot tell whether the deletion preceded the move. If it did not, moving back deletes a live document. |
| Give the move an expiry, and let a deletion wait for it | An expiry only exempts a write from a rejection. It never causes one. |
| Park the document in a cycle while the chain is read | Every move would deny all access for some round trips, and for good if its writer dies. |
| The state machine tests a parent on its own shard | It changes the outcome of leaves, so it needs a format, and covers one move in 64. |

## A design that did not close it

This first sketch was not built. [A review](design-reviews.md#hierarchies) found that it breaks R7 and does not close the race, and [the design](design-hierarchies.md#moves) replaces it.

1. `begin_move` stores the new parent as *pending* beside the old one. It is a narrowing, and replaces an earlier pending move.
2. After its acknowledgement, a writer reads the old chain under a new nonce. A pending ancestor is resolved first, or aborted if the two wait for each other.
3. `commit_move` or `abort_move` names the leaf index of step 1, and is rejected unless that move is still pending. It commits only if step 2 found no deleted ancestor. Any writer may do steps 2 and 3, so a dead writer blocks nothing.

A reader that meets a pending link follows the old parent. If that chain ends in a deletion, it denies **without** reporting `deleted`, since the move may still commit.

The argument: a deletion that was acknowledged before step 1 is seen by step 2, and the move aborts. A reader that reported `deleted` proved a link without a pending move at an instant after the deletion, so step 1 followed the deletion too. A deletion after step 1 is
concurrent with the move, and nobody has reported the document as deleted, so the move is ordered first. A move then costs two leaves. A leaf for the override, which nodes accept only from an admin, would also bind other clients once plain moves are refused.

## Cost

A move reads its document and each old ancestor in sequence, and its new chain a second time, in parallel with those. The document's read replaces the fetch of a base. A move now needs the cells of its old ancestors.
A batch with both moves and deletions reads the chains once more. Other writes are unchanged.

An import of 201,000 rows into five local nodes, all on two cores of a busy host, in three alternating runs. The later build had no link-time optimization and holds other changes, so the grants, which this change does not touch, are the control.

| Rows | Build | Wall time, s | The client's CPU time, s |
| --- | --- | --- | --- |
| Moves, below two ancestors | 0.3.0 | 11.0 to 13.9 | 3.8 to 4.0 |
| | 834ab40c | 20.1 to 21.8 | 6.4 to 6.7 |
| Grants | 0.3.0 | 6.7 to 9.0 | 1.4 |
| | 834ab40c | 14.2 to 16.2 | 1.7 to 1.9 |

Relative to the control, a move takes about 30% more of the client's CPU time. The wall times cannot separate this change from the others.
