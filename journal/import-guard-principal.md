# The guard of an import made later imports skip rows

A regression of [import-fence-guard.md](import-fence-guard.md), found by an independent model on real processes.

## How it showed, and why

The guard was an expired entry for `service:revoke-all-fence-1`, and imports take a removal of that principal for a `revoke-all`.

- An import of 0.2.0 took the guard's removal for one, skipped that object's new rows, and exited with 0.
- After a kill, a repetition left the entry. If someone revoked it, every later import without `--since` skipped those rows too.

## The fix

The guard needed that principal so that the *fence* would reject a late reissue. But `revoke-all` has two passes, also in 0.2.0,
and each revokes whatever it lists. So the import now first grants an expired entry to a new principal, `service:import-guard-ID`, and reads the log. If that shows the guard
and no fence, it sends the reissue, which repeats the grant. An unseen `revoke-all` revokes the guard in its first pass. A later reissue then widens an entry that was written
since its base, and is rejected whatever its expiry. An earlier one precedes the second pass, which revokes its rows.

No principal is a guard twice, so a late write cannot restore one. Any import may therefore use or remove any guard that its log shows, and a repetition removes those of a killed one.

Options that were compared by reasoning:

- Every removal of the fence's principal is a fence for 0.2.0, whatever its request id. Never removing it would leave the entry in listings for good.
- Omitting the guard where a file contends only with itself would leave both bugs beside other writers.

## Tests

In `crates/cli/tests/commands/import_fences.rs`, these failed before the fix:

- `revocation_of_a_leftover_guard_makes_no_import_skip_rows`
- `contended_import_writes_no_principal_of_a_fence`
- `repetition_leaves_only_the_rows_of_the_file_and_a_dry_run_removes_nothing`, which replaces the expected failure. That one looked only for the old principal.

`unexpired_reissue_does_not_survive_remove_all` keeps the original bug closed. It runs `remove-all` before the guard, the reissue and the removal, with expiries that do not pass.

The model's script with the real import of 0.2.0 passes. Its race against the real `remove-all` of 0.2.0 left no row in 341 attempts, although few reach a reissue (4 of the 240 that counted them).
Of 20 killed imports, 19 left a guard,
and no row was skipped after a revocation or a repetition.

## Cost

No format or protocol changes. A contended batch takes one more leaf and one more round trip, and each of the two writes must take less than 400 ms.
An import that exits with 3 for contention can leave a guard too. A `revoke-all` that excepts the fence's principal is now covered.
One that fails before its second pass can leave a row that followed its fence, so it must be repeated, as before.
