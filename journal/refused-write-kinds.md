# A refused write failed the revocations in its request

Found by an independent model.

## How it showed

On a nearly full disk, a revocation failed on every retry if its batch held a grant for the same shard. Below format version 3, one
caller's writes with an actor failed a quarter of the other callers' revocations.

## Cause

A node can refuse only a whole request. A chunk of a batch was one job, and a retry joined the same jobs again.

## Fix

A chunk has one job for each run of writes of one kind: widening or not, and needing version 3 or not. The engine still joins them,
in order. After a node has refused jobs of several kinds for their storage or as invalid, each kind is retried in a request of its own.
The writes keep their bytes, because a refusal is no proof.

Sending narrowings in a chunk of their own would cost every mixed batch a round trip. A chunk of writes whose base the caller chose
stays one job, because their order matters. A later chunk of a batch, such as a second write to one key, still waits for the refused grant.

## Responses that do not verify

The library could also fail concurrent calls with `InvalidProof`. A read of the account filter's own object did, because its stage is
no header. That read is now refused as invalid input.

A `Write` that reuses a request id with other contents still does: the node answers with the first copy's leaf, which the client
takes for a faulty node's. A fix needs a result for each write from the verifier, which I had no time for.
`reused_request_id_fails_no_concurrent_revocation` is expected to fail.

## Tests

`crates/client/tests/engine/write_isolation.rs`.

## Cost

More jobs, but no more requests, for a batch that alternates between kinds.
