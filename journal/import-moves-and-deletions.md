# An import deleted live documents, dropped rows and wrote cycles

[import-intermediate-access.md](import-intermediate-access.md) changes which deletions precede the moves.

Found by an independent model, on real processes, with no fault but a killed import.

## How it showed, and why

| Symptom | Cause |
| --- | --- |
| With `--since`, a document that the file moved to the top level stayed in its deleted folder. No count showed the row. | Validation discarded every empty parent and `active` before it consulted the ledger. |
| `reconcile` listed 30,000 active documents as `deleted` after exit 0, and about 7,000 after a kill. | A folder's deletion counted as a narrowing, and the moves out of it as widenings. Rows were written in the order of their digests. |
| Two valid files formed cycles and chains of 20 ancestors. | Chains were validated within the file only, and each shard's batch was then validated by itself. |
| One group grant too many dropped a lower role of the same document. A rejected parent dropped a trash. | All rows of a write shared its outcome. |
| Another writer's trash or suspension became a final deletion. | An exception in the code, which the guide did not make. |

## The fix

The import now writes in passes (`crates/import/src/passes.rs`). The first compares statuses and parents with the log, and defers the
moves, untrashes and deletions that survive. `MovePlan` applies the moves to the ledger's folders in memory, rejects the invalid ones, and
puts each into a round after the moves in its new chain. Before the deletions, the folders are read again, because a planned move can
lose a race. A deletion is rejected while the folder holds a document that the file keeps.

An empty parent and `active` are rows like any other, with the new count `unchanged_count`. After `too_many_groups`, each group grant gets a write
of its own. A deletion carries `if_version`, since no rule against late writes rejects it; without that, one in flight replaced a concurrent trash.

Options that were compared by reasoning:

- Refusing the whole file for one blocked deletion would also withhold its narrowings.
- Writing by depth in the file alone misses cycles that pass through the ledger's links: both of their new links have depth 1.
- A move below a folder that another writer has deleted could be written, as the newer change. But the application would purge a document
  that the file keeps, so the row is rejected. That document keeps its own grants, and exit code 1 says so.

The first version sent empty batches when a pass had deferred every row, which two of the new tests showed.

## What an independent model found in that fix

- Untrashes preceded deletions, so a killed import allowed documents that neither the old state nor the file allowed. They now come last, and a deletion that
  no move needs comes before the moves.
- Each pass copied its rows to new files, which took up to 7 times the file's size and 330 descriptors. Passes now select rows of one file.
- A child whose own move was rejected did not count for its folder's depth. The plan is now repeated with such documents in their old folders.
- A move was rejected for a cycle through the old parent of a folder that the file deletes. Deletions and moves now alternate while either makes progress.

The last three tests of the file cover all but the space. With rejected moves or waiting deletions, the headers are read a few more times.

## Tests

The first 12 tests of `crates/cli/tests/commands/import_hierarchy.rs` failed before the fix. `repeated_import_undoes_no_move_expiry_removal_or_status` now
expects one more superseded line, an `active` row over a suspension, which used to be counted nowhere.

## Cost

No format or protocol changes. An import that writes a parent or a deletion reads the header of each document in the file, and twice if it
has both. Moves take up to 17 rounds, each of which reads the log's growth since the import began. A document's status, parent and grants are separate
writes. If one shard fails, the others finish only their current pass. The ledger has no index of children, so the depth of descendants
that the file does not list is still unchecked, as for `set-parent`.

## The resulting rules

An import writes trashes, suspensions, blocks and narrower grants and memberships first, then moves and deletions, then the
other grants and memberships, and last untrashes and resumptions. A folder is moved or deleted after the moves out of it. The
import skips the parent and the new grants of a document that the file deletes, and never revives one whose ancestor is deleted.
A stopped cell matters only if the file needs it. The import then begins no further step, and exits with 3.
A title such as `Export,,` above a table of documents needs the cell of the document `Export`. The error names its line, which you can remove.

An import is not atomic, but at no point does it give access that neither the earlier state nor the file gives. A row
that it [skips](../docs/guide/import.md#repeating-an-import) for another writer's value counts with that value.
An import can give less than both until it is complete. If moves
with `--since` wait for each other, as when a folder and its parent swap, it first moves a document directly below its
trashed or deleted ancestor, or into `import-placeholder-…`. These are empty folders that keep the document's depth,
so that a descendant with over 100 ancestors stays denied. They remain for later imports; do not share, move or delete them.
Repeat an interrupted import with the same `--since` to finish that move.

The file *keeps* a document if it gives it a parent or a status, and deletes neither it nor an ancestor that the file's
own rows give it. No import deletes such a document, even if it is interrupted, unless another writer deletes its new folder while the moves into that are being written,
as can happen to `set-parent`. The import rejects the deletion of a folder that
still holds one, and a move of one below a deleted folder. To move documents out of a folder and delete it, use
`--since`. A document that the file does not list is deleted with its folder.

A document whose move or deletion is rejected stays where it is, and must not gain access there. The same holds if its move is
skipped after `revoke-all`, or because an earlier import has set its parent. So the import rejects
the untrashes of that document, its ancestors and its descendants. It *withholds* their new or wider grants, and all new or
longer memberships and resumptions. If a move of one of them could give access too, as any move to a shorter chain can, or a concurrent writer makes a move invalid,
it withholds everything after the narrowings. Correct the `rejected_lines` or the skipped moves, and repeat the command.
It also withholds everything after the narrowings if no order of the moves is safe for a document in a cycle or an overlong
chain, or below a block. Move that document first, with `set-parent` or with a file of one move.
