# An import dropped the rows above its header

Found by an independent model, on real processes. Release 0.2.0 has it too. After `sort -u`, `budget,projects,` preceded the header `document,parent,status`.
The import exited with 0, skipped that move, and deleted `budget` with its old folder. Memberships with an empty `expires_at` were dropped too, as was a whole
table with unknown column names before a table of grants.

## Cause

Lines above the header are skipped as titles. One counted as a row only if it had as many fields as the header, not counting empty ones at its end.

## Fix

Once the header is known, each skipped line is read by its columns (`input/preamble.rs`). These are refused with their line:

| Line | Evidence |
| --- | --- |
| A row of the header's table | A group or an account in that column, or a document with a parent or a valid status |
| Part of another table | A membership, a narrowing status, or a lower-case header with `id` or the document's column that a line with as many fields follows |
| `budget,,` above a table of documents | The ledger has a parent for that document, or it is trashed |

A spreadsheet saves a title as `Export,,`, which is also the row of an active document without a parent. Refusing that form would refuse every such file,
and skipping it would lose a move out of a deleted folder. As a row it can change only a document that has a parent or is trashed, so the ledger decides.

Still skipped: a line that would be invalid below the header, and another table that has none of the signs above, such as `key,folder` before a table of grants.

## Tests

`row_above_the_header_is_refused` and `line_with_only_a_document_is_a_title_unless_it_would_change_that_document` in `crates/cli/tests/commands/import_headers.rs` failed before the fix.
`record_tests.rs` has further rows, and titles that must stay accepted.

## Cost

A title such as `Exported by,admin` above `document,parent,status` is now refused, because it equals a row. `Exported by:,admin` and `Documents, May 2030` are accepted.
A title with a separator above a table of documents costs one read, and needs the cell of that id. No format or protocol changes.
