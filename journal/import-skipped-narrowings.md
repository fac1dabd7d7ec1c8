# An import skipped rows that narrow access

The first two cases were found by an independent model, on real processes, with no writer but imports. The third was found by reading, and then reproduced.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After an import had resumed an account or untrashed a document, a later one skipped its suspension or trash, and exited with 0. A regression since 0.2.0. | `may_widen` took every change of a status but a deletion for a widening. That was right while no import wrote `active`. | A suspension or trash narrows `active`. |
| A group's role went from `owner` until 2090 to `viewer` without an expiry. The row was skipped, so a new member of the same file became `owner`. | A row that widened an imported entry in either respect was skipped whole. | The lower role with the earlier expiry is written, and the row counts as superseded. |
| With `--since`, a lower role for a grant that `revoke-all --except` had kept was skipped, with the same result. | The fence skipped every row without an imported value. | Where the order of rows matters, such a row is compared with the ledger, and its narrowing is written. |

Unlike the temporary value of [import-write-order.md](import-write-order.md), the partial value has an import's request id. So a repetition writes nothing.

## Tests

The first three tests of `crates/cli/tests/commands/import_sequences.rs` failed before the fix. The model's two scripts pass.

## Cost

No format or protocol changes. An old export that is imported again now suspends or trashes what a newer one has made active, like its other narrowings.
A file of grants alone still skips all rows of an emptied object that no import has set. That gives no access beyond the earlier state.
