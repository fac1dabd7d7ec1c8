# With `--map-column`, an import took a second table's header for a row

Found by an independent model, on real processes. Release 0.2.0 has it too. With `--map-column document=id,parent=folder_id`, a second table with the header `folder_id,id` made each folder
the child of its document, and one with `id,status` turned a deletion into a move into `deleted`. Both exited with 0.

## Cause and fix

The [earlier fix](import-misaligned-rows.md) recognized a header only by the default column names. The mapped names now count too. So does a row whose document is exactly the name of the
document's column, which covers a second header with unknown names, such as `id,state`. A header with an unknown name in the document's position is still missed.

## Test

`second_header_with_mapped_names_is_refused` in `crates/cli/tests/commands/import_headers.rs` failed before the fix.

## Cost

In a table of documents, an id that equals its column's name, in the same letter case, needs `--verbatim-ids`. No format or protocol changes.
