# A new grant reached a document whose move an import had skipped

[import-unapplied-narrowings.md](import-unapplied-narrowings.md) ends the exemption for another writer's parent.

Found by an independent model, on real processes. After `revoke-all secret`, an import skipped the move of `secret` out of `project`, granted `project` to
another user, and exited with 0. That user could then read `secret`, which neither the earlier state nor the file allowed.

## Cause and fix

The first pass dropped a skipped row, so the plan never saw that the document stays where the file does not put it. A move that is skipped because an
earlier import has set the parent had the same effect.

Both kinds now stay in the plan as changes that are not accepted, so `Exposure` withholds the widenings that could reach them. That includes a fence that
arrives during the moves. A parent that another writer has set after the cursor is not treated so: the result equals the whole file followed by that write.

## Tests

The first two tests of `crates/cli/tests/commands/import_unmoved.rs` failed before the fix. They replace the expected failure in `test_known_import.py`.

## Cost

No format or protocol changes. Such an import exits with 1 if it withholds a row, and that includes all new memberships. So a newer export with other parents
needs `--since`. Memory holds the key of each skipped move.
