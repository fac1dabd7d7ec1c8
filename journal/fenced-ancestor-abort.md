# A check without an account aborted the agent

Found by an independent model. It was a regression of [stalled-account-reads.md](stalled-account-reads.md).

## How it showed

A document's grandparent was on a fenced shard, and the read of its parent arrived after that refusal. A check of a link or of `anyone`
then failed the assertion "not a first step", which ends the process.

## Cause

`avoid_failed_account` took the read with index 1 for the account's. Without an account, that index is the hinted read of the parent.

## Fix

That read must be a `Read::Header` or a `Read::Mark`. I read the other two callers of `use_only_document_filter`. Both see only a step's own
reads, of which a first step has a second one only for an account. `admits_reads` indexed 64 pools by cell, which would have panicked in a
cluster of more cells. It now admits such a read; no test covers that.

## Test

`fenced_ancestor_fails_a_check_without_an_account_as_unavailable` fails that assertion without the fix. Its first version passed, because
it answered the client's repeated requests at once.

No cost, and no format or wire change.
