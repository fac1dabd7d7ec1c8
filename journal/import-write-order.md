# An unfinished or partly rejected import gave access that no state gave

[import-common-ancestors.md](import-common-ancestors.md) replaces the temporary parents.

Skipped moves and invalid chains: see [import-skipped-moves.md](import-skipped-moves.md) and [import-invalid-chains.md](import-invalid-chains.md).

Found by an independent model, on real processes. [import-intermediate-access.md](import-intermediate-access.md) has the cases and two failed attempts.

## How it showed, and why

| Symptom | Cause |
| --- | --- |
| During an import, a child inherited from the new ancestors of a folder that it was about to leave. A kill once left it with 18 ancestors. | Moves went from the top down only. |
| A document moved below a grant that the same file narrows later. A new member could likewise precede the narrowing of the group's grant. | All grants and memberships followed the moves, in the order of their digests. |
| After a rejected move or deletion, other moves, grants and untrashes reached the document that stayed behind. | Only untrashes above it were rejected. |
| `--dry-run` rejected a move that the import applied. | The import found out by writing and reading again, which a dry run cannot. |
| Beside a stopped cell, 20,000 suspensions kept trashes of the other cell from being written. | They shared batches, and a suspension needs every cell. |

## The fix

Guards for single paths had failed twice, so the planner was replaced by one with an invariant that a model can check.

1. Narrowings come first: trashes, then accounts, then narrower grants and memberships. An outage fails the import only after all three.
2. `MovePlan` builds the hierarchy that the file asks for in memory, and rejects rows until it is valid. The result does not depend on which valid rows
   are already written, so a dry run and a repetition agree with the import.
3. `order_changes` lets a change wait for the changes in its new chain and below its document. Each chain then goes from old to new in one write.
   If no change is ready, the lower ones first get a temporary parent that only shortens their chain. Its request id has a prefix of its own, which
   later imports ignore, so a repetition needs no state. A move within a moved folder, the commonest such case, needs none if the document is active throughout.
4. `Exposure` withholds the widenings that could reach a document with a rejected change. If a move could, or a planned write fails because of
   another writer, everything after the narrowings is withheld.

Options that were compared by reasoning:

- Refusing the file before the first write would withhold its narrowings too, which are always safe. It would also need a second path for a concurrent writer.
- A temporary trash instead of a temporary parent is visible to users as `trashed`, and a repetition would have to undo a status for which the file has no row.
- Detaching every nested move before the first round is simpler, but detaches all documents that leave a deleted folder.

## Tests

`crates/cli/tests/commands/import_model.rs` imports random files into random hierarchies on a real cluster, one write at a time. After each write it
compares every role with the earlier state and the file, and checks chains, kept documents and that no deletion is undone. A third of the cases are killed after every
write. It also compares the dry run, and requires that a repetition writes nothing. It failed before the fix, at seed 2. Seeds 0 to 1,759 passed once, and the test keeps 64.
Its first version failed at seed 21 through its own mistake: a repetition may send a write that the ledger rejects as `document_deleted`.

Six tests of `import_order.rs`, and the two former expected failures of `import_hierarchy.rs`, failed before the fix. Those two expected the results of the
abandoned guards, and now expect that the moves are withheld. `move_within_a_moved_folder_keeps_the_access_of_that_folder` passed before too.

## What an independent model found in that fix

- A lower role with a later expiry counted as a narrowing, and so outlasted the old grant on a document whose move was rejected. Such a row is now written in two steps:
  the lower role with the earlier expiry, as a temporary value, and the file's value among the widenings.
- A row that narrows a grant from before the cursor was skipped if the file deletes its document, although that deletion can be rejected. It is now written.
- Another writer could delete a folder during the earlier rounds, and kept documents were still moved into it. The new ancestors are now read again before each round.
  A deletion during the round itself remains possible, as for `set-parent`.
- A file could not repair a cycle of the ledger if it also moved a document within it. That move went first, and the client refused it on every repetition. A document with an invalid chain is now detached instead.
- A move that is skipped after `revoke-all` leaves the document in its folder, whose new grants reach it. That is open, with an expected failure in `test_known_import.py`. Passing such rows to `Exposure` as rejected ones is untried.

The last three tests of `import_order.rs` failed before these changes.

## Cost

No format or protocol changes. The summary has `withheld_count` if that is not 0.

- A detached document lacks its inherited access until its move, or after a kill until the repetition. 0.2.0 takes the temporary parent for another writer's, and skips the row.
- With `--since`, a file that mixes grants with memberships, parents or deletions reads each entry before it writes it.
- One run of a debug build on a busy host, with 5,000 folders and 60,000 documents: the first import took 9.1 s instead of 7.5 s. An import that moved
  a tenth of the folders and a fifth of the documents at random took 14.7 s instead of 9.1 s, and made 2,314 temporary moves.
- Memory holds a node for each distinct pair of an old and a new parent.

## What it does not cover

A skipped row is no rejection: the ledger's value stands, and the other rows apply to it. A chain that is already invalid in the ledger counts as active.
While a folder moves, a trashed descendant can have too many ancestors for a time, and is then `denied` instead of `trashed`.
