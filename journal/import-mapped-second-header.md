# With `--map-column`, an import took a second table's header for a row

[import-ordinary-files.md](import-ordinary-files.md) removes the guess of a second header from the digits in ids.

Found by an independent model, on real processes. Release 0.2.0 has it too. With `--map-column document=id,parent=folder_id`, a second table with the header `folder_id,id` made each folder
the child of its document, and one with `id,status` turned a deletion into a move into `deleted`. Both exited with 0.

## Cause and fix

The [earlier fix](import-misaligned-rows.md) recognized a header only by the default column names. The mapped names now count too. So does a row whose document is the name of the
document's column, which covers a second header with unknown names, such as `id,state`.

An independent model then showed that `ID,STATE`, `parent_id,id` and `document_id,status` were still read as rows. The comparison now ignores letter case, and a row is also refused
if its document and another imported field are column names, with or without the suffix `_id`.

A header with other names, such as `folder,key` below `document,parent`, equals the valid row that moves the document `folder` into `key`. Such a row was then refused if no other row named either id as a parent, and
either both consist of common column words, or both lack digits while over two thirds of the table's rows have digits in both ids. The second rule covers any language, in a table of generated ids.
With `old` and `new` among those words, four tests' ordinary rows were refused, so they are not.

An independent model then showed four valid files that this refused and release 0.3.0 imports: `Finance,root` above `Reports,Finance`, an empty `Archive,root`, a named folder with one named document, and the single row `page,folder`.
A suspected row is now accepted if a chain of shared ids links it to an unsuspected row, as a document or a parent. So is the last row, since no row below it can be misread.

Still open: a header of other words, in a table whose ids are words too. Nothing in the file tells it from a row.

## Test

`second_header_with_mapped_names_is_refused` in `crates/cli/tests/commands/import_headers.rs` failed before the first fix, and
`second_header_in_another_case_or_with_an_id_suffix_is_refused` before the second. `second_header_with_unknown_names_is_not_read_as_a_row` was an expected failure until the third.

## Cost

In a table of documents, an id that equals its column's name in any letter case, or a row with two column names as ids, needs `--verbatim-ids`. No format or protocol changes.
