# A client kept answering after `verify_saved_heads` had proven a rollback

Found by an independent model, after restoring all five disks. The function returned `Fork`, and the same client then allowed a revoked user. No node was fenced.

It compared the heads by itself, so the client never saw the evidence. The `audit` command hid this, because it reports any fork in its result.

The function now passes every fork to the new `Client::record_fork`, which fails the shard's calls and reports the evidence, as for a fork that the client detects.
`client_answers_nothing_after_it_has_proven_a_rollback` failed before the fix. My first version of it also expected `flush` to fail, which it does not
after this fork; the test checks `list_background_errors` instead. The fix costs nothing.
