# An import refused ordinary files

Found by an independent model, on real processes.

| Refused | Cause | Now |
| --- | --- | --- |
| 4 of 5 tables of parents with random ids of letters and digits | A row of two ids without a digit, among ids with digits, was taken for a second header. | Only known column names make a row a header. |
| `12:00:00 +0100` | The parser allowed no space before an offset. | It removes that space. |
| `Permissions, January 2027;;` above a table with semicolons | A title could contain no separator at all. | It may contain the others if it ends in the table's own. |

Without that padding, such a title is still refused, because it may be a row of another table. The tests are in `import_headers.rs` and `record_tests.rs`.

The first fix has a cost: a second header with unknown names, such as `Ordner,Schlüssel`, is now read as a row below generated ids too.
It has the syntax of a valid row, so only a guess from the look of ids could refuse it, and every such guess refuses valid files.
