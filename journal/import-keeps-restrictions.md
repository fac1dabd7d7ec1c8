# An import without `no_inherit` lifted restrictions

Found by an independent model, on real processes. With `--since`, a row with a parent and no `no_inherit` value exposed a restricted document to its folder, because the
parser read a missing value as `false`.

## The fix

The value is now optional, and only `false` lifts a restriction. An empty parent may be restricted too, which needs format 6. The first pass takes a missing value from the last
imported parent, or else from the header. A later restriction by another writer supersedes the row, like any write of the parent.

The header alone was not enough. A [temporary move](import-common-ancestors.md) restricts its document, and after a kill that would have stayed for good.
For a document with such a leaf after the cursor, the import reads the last other move in its history.

With `--on-conflict last`, a later row without the value still replaced an earlier row's `true`, as an independent model then found. It now takes that value, under every policy and
with any parent. An earlier `false` passes only to a row with the same parent. The test is `later_row_without_a_value_keeps_the_restriction_of_an_earlier_row`.

## Tests and cost

`only_an_explicit_value_lifts_a_restriction` and `repetition_ends_only_the_temporary_restrictions`, and the last 96 seeds of `import_model.rs`.
With `--since`, each such row costs one more read. An import that is repeated with a newer cursor keeps a temporary restriction.
