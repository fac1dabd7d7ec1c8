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
stays one job, because their order matters.

Another model showed that later chunks still waited for the refused grant: with 12 grants before them, 3,816 of 7,900 revocations were never
sent. A shard's writes that need several chunks now begin with their pure narrowings. One stays in its place if an earlier write has its
key, or if a deletion, a version or a caller's base makes the order on its object matter. It can then still fail with that grant.
A grant that now follows a revocation on its object can need one more attempt.

## Responses that do not verify

The library could also fail concurrent calls with `InvalidProof`. A read of the account filter's own object did, because its stage is
no header. That read is now refused as invalid input.

A `Write` that reuses a request id with other contents did too: the node answers with the first copy's leaf, which the client
took for a faulty node's. The verifier now gives that write no receipt, and keeps the others. A node could always claim as much, so it gains nothing,
and the write ends with an unknown outcome that names both causes. A leaf with another id is still an invalid proof.

## Clients of 0.1.0

**Not fixed.** Such a client joins its callers' reads of a shard in one request, and a node that tells it to upgrade for one fails all. I read that
release's engine for a response that would separate them, and found none:

| Response | Effect on that client |
| --- | --- |
| A proof with the newer record | It rejects the whole answer as malformed. |
| A proof without it | The state root does not verify. |
| A final refusal | It retries the jobs together, and fails each at its second one. |
| A refusal that it retries | It retries them together until their timeouts, and the caller who must upgrade is not told so. |
| Less credit | Credit decides whether it sends a request, but not how many jobs it joins. |

A refusal names shards, and no reads. `tests/python/test_known_older_clients.py` stays an expected failure.

## Tests

`crates/client/tests/engine/write_isolation.rs`.

## Cost

More jobs, but no more requests, for a batch that alternates between kinds.
