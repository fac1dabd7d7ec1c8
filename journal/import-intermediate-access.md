# An import allowed what neither the earlier state nor the file allowed

[import-write-order.md](import-write-order.md) replaces these fixes, and closes the cases that were left open.

Found by an independent model, on real processes, after the fix in [import-moves-and-deletions.md](import-moves-and-deletions.md). All cases use `--since`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Children that moved between two deleted folders were `deleted`, then `allowed`, and then `deleted` again. | Only a kept document delayed the deletion of its old folder. | Any descendant that moves delays it. |
| Private documents were allowed after their move into a shared folder, until the file's deletion of that folder. | Every new parent was deleted after the moves. | It is deleted first, unless a kept or moved document would be below it. |
| Without a kill, a trashed document became allowed, although the file deleted it or moved it away. | That row was rejected, and the untrash of its folder was still written. | The untrashes of such a document and of its ancestors in the ledger are rejected too. |

## Tests

In `crates/cli/tests/commands/import_hierarchy.rs`, `move_between_deleted_folders_does_not_undo_a_deletion`, `move_into_a_deleted_folder_does_not_inherit_its_grants`
and `untrash_is_rejected_above_a_rejected_deletion_or_move` failed before their fixes. The first two check access before every batch.
`folder_that_moves_into_a_deleted_one_deletes_no_child_that_leaves_it` passed before too, and guards the condition of the second fix.

## Left open at the time

An unfinished import can still allow more than both states. No fix was attempted for these cases:

- A folder moves below a shared one before its children move out of it. Moves go from the top down, which prevents cycles.
- A document moves into a folder before the file's row narrows a grant on that folder.
- A document moves into a folder whose deletion waits for other moves.

A finished import with a rejected move or deletion can do so too, where 0.2.0 deleted the document, along with kept ones: by a move that relied on that deletion, a new grant on its parent, an untrash below it, or a move of its old folder.
Two attempts failed, each under a new tester, and were undone:

| Attempt | Result |
| --- | --- |
| Block the moves that rely on a rejected deletion | A blocked move let its old folder be deleted. The next plan accepted the move, so documents were `deleted` and then allowed for good. |
| Also keep such a move blocked for the rest of the run | Right within one run, but a repetition has no such memory. It revived a deleted document in 5 of 1,610 random hierarchies, against 0. Exposures fell only from 239 to 172 of 6,000. |

Each guard covers one more path from a rejected row. Two options are untried: also rejecting the deletion of a blocked move's old ancestors, and refusing the whole file before the first write. The second covers all paths, but the other rows are promised to apply.

## Cost

No format or protocol changes. One rejected row keeps its trashed ancestors in the trash, with all their contents, until the file is corrected.
An import with both rejected rows and untrashes reads the folders once more.
