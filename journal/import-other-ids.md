# An import wrote to other ids than its file named

Found by an independent model, with rows as PostgreSQL's `COPY` writes them. Every case exited with 0.

| Symptom | Cause | Now |
| --- | --- | --- |
| `user:kim ,deleted` deleted `user:kim`, and `--verbatim-ids` did not keep such a space. | Without `--format`, each unquoted field was trimmed before its id was checked. | A space is padding only with evidence. Otherwise it is refused as damage, or kept if ids are verbatim. |
| With `--columns`, `17\|plan,root` gave `17` the parent `plan,root`. | The earliest separator in the first row won. | The first row is parsed with each separator. Two valid readings are refused, unless `--format` prefers one. |
| A parent named `NULL` or `\N` became no parent. | One test for null served every format, after the escapes were decoded. | Only an empty field, JSON's `null` and an unescaped `\N` outside `--format csv` are null. |
| A last line that was cut after a separator lost its expiry. | An empty last field counted as complete. | It is refused, unless its column is ignored. |
| `--on-conflict highest` chose an expired owner over a permanent viewer. | It compared roles first. | An unexpired row comes first. |

## Padding

Refusing every outer space would refuse a typed `a, b`. The evidence for padding is that the column's name has it on the same side. A space
after a separator is also padding if the row has one before a role, status, time or principal, which no export writes. A space after such a value
is no evidence, because a `char(n)` column has it. With `--verbatim-ids`, evidence and option contradict each other, so the row is refused.

## Variants

195 generated variants of four files showed one more misreading. A table without a header that lacked the parent's column gave each document its
status as its parent. A first row with fewer fields than `--columns` is now refused if there is a parent column. In such a table, a title that
has all separators still passes for a document without a parent, which writes nothing. The other silent differences had changed an id.

An independent model found that the first version refused `COPY` output whose first line ends with `\N`, because it decoded the line with its ending. It also
split `t|plan,root,x` at the bar if `--columns` lacked a column. Both are fixed and tested.

## Tests

Five tests of `crates/cli/tests/commands/import_ids.rs` failed before the fix. The sixth shows that typed tables still import.

## Cost

Some files that imported are now refused with their line: an unquoted `NULL` for no parent, as MySQL's client writes it; `a, b` below the header
`document,parent`; and a last line that ends in a separator without a line ending. No format or protocol changes.
