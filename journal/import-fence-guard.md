# An imported row could survive the `revoke-all` of a 0.2.0 client

[import-guard-principal.md](import-guard-principal.md) replaces this guard, and closes its regressions.

Known from [import-after-revoke-all.md](import-after-revoke-all.md), by reasoning. A row that was rejected once is sent again with an expiry, which lets it follow any narrowing,
also a fence. This release's `revoke-all` waits for that expiry. Release 0.2.0 counts the wait from its start, so it does not wait at all after a slow first fence.

## The fix

No expiry is short enough for that client. A condition on the version does not help either, because a fence changes nothing. Removing the row afterwards would leave it
in effect for a time, or after a kill for good.

But even an unexpired write is rejected if it widens an entry that was written since its base. So the reissue also grants an entry that expired in 1970 to the principal that
every fence revokes. After a fence that entry is absent, so the grant widens it, and the whole write is rejected. The next write removes the entry, with a request id that imports ignore.

## Test

`fence_rejects_an_unexpired_reissue_and_other_removals_do_not` in `crates/cli/tests/commands/import_fences.rs` failed before the fix. It writes the fence itself, and renews the
reissue's expiry, so that it does not depend on the host's speed.
An independent model raced imports against the real `remove-all` of 0.2.0. Rows survived in 4 of 138 attempts before the fix, and in 0 of 309 after it.

## Cost

No format or protocol changes. A reissue takes one more leaf, and both show the principal in histories and in `changes`. Listings show the expired entry in between, and for good if the
import fails there. An import of 0.2.0 takes the removal for a fence, and then skips new rows of that object. A 0.2.0 `revoke-all` that excepts this principal is not covered.

## Regressions that remain

The same model showed two, and neither needs another writer: a file that shortens some memberships of a group and adds others contends with itself.

- An import of 0.2.0 then skips that object's new rows, counts them in `emptied_object_count`, and exits with 0.
- After a kill, a repetition leaves the entry. The guide permitted revoking it afterwards, but every later import without `--since` takes that for a fence too.
  `repetition_removes_the_guard_of_an_interrupted_import` is the expected failure. No fix was tried, for lack of time.

Both scripts passed with the guard removed. It was kept, because they give less access, whereas the old bug kept access that `remove-all` had revoked. The guide now names both cases.
