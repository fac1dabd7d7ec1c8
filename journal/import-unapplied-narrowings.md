# An import widened access after a narrowing had not applied

Found by an independent model, on real processes. It replaces the exemption of [import-skipped-moves.md](import-skipped-moves.md).

## How it showed, and why

The application had once written a document's status or parent. So an import skipped its deletion, move or restriction, granted its folder to a user, and
exited with 0. It also granted a document to a group after it had rejected the end of a subgroup's membership.

Only rejected moves and deletions, and some skipped moves, withheld anything. Other skipped rows "counted with the ledger's value". Reading showed the same hole for a
skipped trash, block, suspension, lower role and earlier expiry. A move could also take a document out of a folder that the file keeps it in, because another move was skipped.

## The fix

Each skipped or rejected row is compared with the ledger. If the ledger gives more, the row is an *unapplied narrowing*. Access that neither the earlier state nor
the file gives needs a path with both that value and a widening. So the import withholds every widening that can lie on one path with it: their subtrees overlap,
their accounts may be the same, and they are not both the grant, or both the edge that names the account (`scope.rs`).

An unsafe move still withholds all moves and widenings. Restrictions in place, and deletions that wait for no move, now apply all the same.

A write that is concurrent with the import could have stayed exempt, as if it followed the whole file. But a repetition after a kill cannot tell it from an
earlier one, and a trash that supersedes a deletion follows no deletion.

## Tests

`import_order/narrowings.rs` has nine pairs of rows, and skipped rows that must withhold nothing. In 96 new seeds of `import_model.rs`, another writer repeats the earlier value
of random rows, and the bound remains the whole file.

## Cost

No format or protocol changes. One read for each skipped row, and the folders are read if a move or a deletion is skipped. An export that is older than the
application's changes exits with 1 more often. In particular, one skipped move withholds all new memberships, because the import does not list a group's grants.
