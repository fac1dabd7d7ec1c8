# A paused import survived `revoke-all`

The race with a client of 0.2.0 is closed in [import-fence-guard.md](import-fence-guard.md).

Known since [import-records](import-records.md), and reproduced by an independent model: an import that was paused with SIGSTOP added a
whole batch, 7,123 members, after `group remove-all` had returned, and exited with 0.

## Cause

The fence rejected the late batch as `stale_base`. The client then reissued it with an expiry, which exempts a write from the rule against
following a narrowing. Nobody had read the log in between, so the import never saw the fence.

## The fix

The first idea was to drop the reissue. But then no row gets into an object that others keep narrowing, which
`grants_and_imports_succeed_beside_1000_revocations_a_second` demands. This was not built.

The import now reissues by itself. After a rejection it reads the log, skips the row if it finds a fence, and otherwise sends it with an expiry
400 ms after the *last leaf that it has read*. An unseen fence follows that leaf, so the write applies within 650 ms of the fence or not at all,
however long the process pauses. `revoke-all` lists and revokes again after that time.

This needs `revoke-all` to count its 650 ms from its first fence, not from its start. Release 0.2.0 counts from its start. Beside that
client, a row can still survive if its first fence takes over 250 ms, less the nodes' clock error, and the row was already rejected once.

The loop over rejected rows had no bound. It now ends with exit code 3 once no row of the shard has finished for a timeout.

## Tests

Both tests of `crates/cli/tests/commands/import_fences.rs` failed before the fix. The first holds a batch during `remove-all`, with and without an expiry.

## Cost

No format or protocol changes. On an object that others keep narrowing, reading the log and writing must together take less than 400 ms.
Before, only the write had to.
