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
| A row of the header's table | A group with a principal, an account, or a document with a parent or a valid status |
| Part of another table | A membership, a narrowing status, or a header with `id`, `document`, `document_id` or the document's column that a line with as many fields follows |
| `budget,,` above a table of documents | The ledger has a parent for that document, or it is trashed, and the file has no other row for it |

A spreadsheet saves a title as `Export,,`, which is also the row of an active document without a parent. Refusing that form would refuse every such file,
and skipping it would lose a move out of a deleted folder. As a row it can change only a document that has a parent or is trashed, so the ledger decides.

## The first fix was wrong in both directions

An independent model tested it on real processes.

| Finding | Cause | Fix |
| --- | --- | --- |
| The repetition of an import with the title `Projects,,` and a row for `Projects` was refused | The check saw the parent that the import had written | A row below the header overrides the line, so the ledger is not read |
| A stopped cell failed the import, and the error did not name the title | The read of the title's document | The error names the line. The read remains, since without it a move may be lost |
| `budget, trash, ` and `budget:,trash,` were dropped | Both counted as prose, although they are valid rows | Only a line that is invalid below the header can be prose |
| An id with a leading quote was dropped with `--format text` | The lines were always parsed as CSV | They are parsed as text with that option, or if a quote is not closed |
| `ID,FOLDER_ID` and its rows were dropped | Only lower-case headers counted | Any letter case counts |
| `Documents, May 2030` above `parent,document,status`, `Account status,Suspended,` and `group:staff,,` were refused | The rules accepted too little evidence | None is a valid row, and they are skipped |

## Still open

- A table with none of the signs above, such as `key,folder` before a table of grants, is skipped. `key,folder` with `budget,bin` has the same form as
  the titles `Report,Permissions` with `Account,Acme`. Refusing every such block was not tried; it would refuse files that 0.2.0 imports correctly.
- Some lines that would be invalid below the header are skipped, such as `budget, bin`, which has the form of `Documents, May 2030`.

## Tests

In `crates/cli/tests/commands/import_headers.rs`, `row_above_the_header_is_refused` and `line_with_only_a_document_is_a_title_unless_it_would_change_that_document` failed before the first fix.
These failed before the second: `title_that_names_a_document_of_the_file_does_not_prevent_a_repetition`, `title_is_compared_only_with_the_columns_of_its_table`, `row_that_resembles_a_title_is_refused`
and `titles_that_are_no_valid_rows_are_skipped`. `error_names_the_title_whose_cell_is_stopped` was still waiting for its message after 60 s.
Each open case has an expected failure there. `record_tests.rs` has further rows, and titles that must stay accepted.

## Cost

Titles that equal a row are refused, although 0.2.0 accepts them: `Exported by:,admin` and `Total: 12,345 rows` above `document,parent,status`, and above any header
`Include,Deleted`, or `Document,Permissions` with a following line of two fields. `Documents, May 2030` is accepted, except with `--verbatim-ids` or a header with such spaces.
A title with a separator above a table of documents costs one read, and needs the cell of that id. `ImportError` has a new variant, `UnavailableTitle`. No format or protocol changes.

## No line with several fields is a title

The rules above told titles from rows by their words: `is_prose`, known statuses, known column names. Each round found a
file that they missed, last `key,folder` above a header, and `budget, bin`. Both lost a move with exit 0.

| option | result |
| --- | --- |
| more words in the lists | the next unknown name is lost again |
| refuse every line above the header | safe, but refuses the title that a spreadsheet saves |
| skip only a line with one filled field under every separator, and report it (chosen) | `Exported by,admin` is now refused with its line |
| also drop the ledger read for `budget,,` | rejected: as a row it moves `budget` out of a folder that the file deletes, and a report does not undo that |

The same change reads every table with the `csv` crate, and no longer falls back to `COPY` text or decodes a `bytea` by its
look. A row that means something else as text is refused until `--format` is given. The crate does not report quotes, so
`find_quotes` locates its fields in the raw line. The reader went from 1,785 to 1,550 lines without tests. What remains
are refusals (truncation, misaligned rows, damaged ids), which accept no guess.

A second header with unknown names *below* a table of documents is a valid row, so no rule can refuse it.

Of 193 generated variants of four tables, one of each kind, none was misread. Each gave the clean rows, gave the ids that it
had changed, or was refused with its line.
