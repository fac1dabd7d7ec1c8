# An import briefly allowed a document whose chain was a cycle or too long

[import-unlisted-descendants.md](import-unlisted-descendants.md) closes the case of an unlisted document.

Noted as a limit in [import-write-order.md](import-write-order.md), and then reproduced on a real cluster. The planner took such a document for an active one
with the grants of its chain, although checks deny it. So any shorter chain seemed harmless.

| Symptom | Fix |
| --- | --- |
| A document on its way into the trash was first detached, or its ancestor was. Its own grants then applied. | A node of an invalid chain is detached only if it is the lowest one with a change, and the document ends with access. If that leaves no order, everything after the narrowings is withheld. |
| A move within a moved folder shortened a descendant's chain, which then inherited from the folder's old parent. | Such a move goes first only if it does not shorten the chain. Otherwise the document is detached. |
| A document whose move was rejected got a valid chain from the move of an ancestor. | That move counts as unsafe. |

## Tests

The three tests of `crates/cli/tests/commands/import_unmoved.rs` whose names start with `overlong` failed before the fix. No new test has a cycle, which takes the same path.
An independent model's checker then found no such access in 190 random cases, of which 20 began with a cycle or an overlong chain.

## Cost

No format or protocol changes. A document that moves up within a moved folder lacks its inherited access until its move. A file that moves two members of one cycle
is withheld, because the first write would give the other member the grants of the first.

## What remains

The ledger cannot list descendants. So the import does not know that a document which the file does not list has an overlong chain. If its ancestor is detached, and the document
ends in the trash or overlong again, it is allowed in between. The last test of that file is the expected failure. Treating every detached document as such an ancestor would
withhold ordinary files, like that of `repetition_finishes_the_move_of_a_detached_document`. Detaching below the new trashed ancestor is untried, and would cover only the trash.

## A folder that another writer deletes during a round

This is the race of every client's move. A write has conditions only on its own object, and the folder may be on another shard. `set-parent` does not even refuse a folder that is
already deleted. The result equals the move followed by that deletion, which overlap in time. The import reads the new ancestors before each round, and the guide names the race.
