# A partial backup without its cut counted as complete

Found by an independent model.

- **How it showed:** after the `.cut` object of a partial backup was lost, `restore --last-complete` restored the partial backup, and a document that was never public was allowed.
- **Cause:** only the cut says that a backup is partial, and a missing cut was taken for a backup of 0.2.0.
- **Fix:** if `complete-heads.json` exists and has other heads, a missing cut is damage. A restore, and a further partial backup, exit with 4. The error names both remedies.
- **Test:** `partial_backup_whose_cut_is_missing_does_not_count_as_complete` in `crates/cli/tests/commands/partial_backup.rs` failed before the fix.
- **Cost:** in a location that once held a partial backup, a later one of 0.2.0, or a complete one that lost its cut, also needs one of those remedies. The loss of both objects goes unnoticed, except that `has_cut` is false.

A new tester, also an independent model, confirmed that a complete backup by 0.2.0 to such a location is refused too. The error now names that case first, because its other advice would discard newer leaves.
