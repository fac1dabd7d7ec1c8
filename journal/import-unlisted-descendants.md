# An import allowed an unlisted document whose chain was overlong

[import-common-ancestors.md](import-common-ancestors.md) replaces the placeholders.

Left open in [import-invalid-chains.md](import-invalid-chains.md), where an independent model's checker had led to it. The second and third case were found by reading, and then reproduced.

## How it showed, and why

Checks deny a document with over 16 ancestors. The ledger cannot list descendants, and the planner took a shorter chain for harmless unless it knew of such a document.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The document was `denied`, then allowed by its own grant, and then `trashed` or overlong again. | An ancestor was detached to the top level. | It is detached into an empty folder, a *placeholder*, at the depth of its old parent. |
| A document that the file makes overlong briefly inherited from a new ancestor. | A move within a moved folder went first, while that folder was still less deep. | It then goes first only if no new ancestor below that folder has a grant. |
| An overlong descendant of a document whose deletion was rejected became allowed for good. | The move of an ancestor shortened its chain, and counted as safe because it added no grant. | Any move to a shorter chain counts as unsafe beside a rejected row. |

Below a placeholder, every descendant has a chain of the same length and a subset of its grants. So nothing about it needs to be known.
A detached document with an invalid chain goes below the 16th placeholder, where all its descendants are overlong.
The placeholders have fixed ids, so that a killed import continues their chain. An import reads them first, and takes the next chain if one has a grant, a status or another parent.

Options that were compared by reasoning:

- A trashed temporary parent needs only one folder. But checks would answer `trashed`, and the document would lose its own grants too.
- The logs of all shards show every descendant, but a small import would have to read them whole.
- Withholding each file that needs a detachment would refuse ordinary files.

## Tests

The four tests of `crates/cli/tests/commands/import_unmoved.rs` whose names start with `unlisted` failed before the fix. One was the expected failure.
`placeholder_that_another_writer_has_changed_is_not_used` covers the choice of the chain.
`repetition_finishes_the_move_of_a_detached_document` stopped the import at its first write of any parent, which is now the detachment. It now lets that write pass.

The independent model's checker was extended to give each document imaginary unlisted descendants at every distance. Where the file's own hierarchy is valid,
it found such access in 5 of 81 cases before the fix, and in none of 638 after it.

It also reports files whose own hierarchy is invalid, before and after the fix. In the five cases that were examined, a move was rejected for a document
at the top level, mostly for a cycle, and the rows for its descendants applied. That is the exemption of `find_misplaced_roots`, and no chain was overlong.

## Cost

No format or protocol changes. Up to 16 documents named `import-placeholder-N-DEPTH` remain in the ledger, and 15 of them appear once in `changes`.
A document that moves into a shared folder, within a folder that moves deeper, lacks its inherited access until its move. Nested moves take one more read for each new ancestor.
A file with a rejected row and `--since` is withheld in more cases.

## A regression

Another independent model showed an import that failed because a placeholder was in a stopped cell, which held none of its documents. The ids now get a suffix that puts them into the cell
of a detached document, so each cell can have a chain. `dependent_moves_need_no_cell_besides_those_of_their_documents` follows that model's script, which failed before.
