# An import took values from the wrong columns of a table of documents

A second header is now recognized by more names: see [import-mapped-second-header](import-mapped-second-header.md).

Found by an independent model, on real processes. Release 0.2.0 has it too. Each import exited with 0.

| Input | Result | Now refused |
| --- | --- | --- |
| `17,Salaries,2024,` below `document,title,parent` | The document inherited from `2024`. | More fields than the header, even empty ones |
| A title with an unquoted line break | The document's deletion was lost. | Fewer fields, in a table with a column that is not imported |
| A table of accounts after one of documents | `user:7,suspended` became a document with a parent. | A row that is a header of any kind, and a short row whose parent is a status |

## Cause

The reader dropped empty fields at the end before it counted, and let a row omit nullable columns. A role or a principal in the wrong column is invalid,
but any text is a valid document or parent. The same can happen to a grant whose document follows a free text, so the first rule covers every table with other columns.

Requiring the exact count everywhere would refuse typed files, such as `plan,root` below `document,parent,status`, which have one reading.
The first version also counted a misaligned row against a separator of a table without a header, which an existing test caught. The choice of the separator is now unchanged.

## Tests

`table_of_documents_with_misaligned_rows_is_refused` in `crates/cli/tests/commands/import_sequences.rs` failed before the fix. `row_whose_values_may_be_in_other_columns_is_refused` has further cases.
The model's script passes.

## Cost

No format or protocol changes. Some files that 0.2.0 read correctly are refused with their line: those whose rows, but not their header, end with a separator, and short rows beside an ignored column.
A second table whose header has none of the default names is still not recognized by that header.

## A regression

Another independent model showed that a valid row, such as `2,document,Status,1` below `id,type,title,folder_id`, was taken for a header, because any two fields sufficed.
The row's document must now have a column's name too. `row_whose_values_may_be_in_other_columns_is_refused` has two such rows.
A third model showed that this missed a header which has one of the first table's ignored columns, such as `title`, in that position. Those names now count too. A header with an unknown name there is still missed.
A valid row whose document is named like one of the file's columns, and whose other fields resemble a header, is ambiguous. It is refused with a message that names `--verbatim-ids`.
