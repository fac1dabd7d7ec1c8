# A retried `Write` applied twice, or reported no effect

Found by an independent model, with the library and without any fault.

## How it showed

1. A request `with_reissue_id` was applied by its reissue. Its principal then became an owner, and the same request was sent again.
   The old role was applied a second time.
2. The byte-for-byte retry of an applied move, or of a link's role change, got "nothing was written" once the state had changed.

## Cause

1. A reissue's id ends with an expiry that depends on the attempt's latency, so the second reissue was no duplicate.
2. The client validates a move, a condition and a stray id against the present state, before any node consults the duplicate window.

## Fix

`RetrySearch` walks the object's history back to the write's base, as the search beyond the window already did. The client runs it
before it reissues a write whose identity the caller chose, where any expiry matches. It also runs it after it has refused such a write
for the state. A copy that it finds gives the result.

An expiry that depends only on the rejection's timestamp would need no read. But it must also precede each call's own deadline.

Two calls with the same request that run at the same time can still both reissue.

## Tests

`crates/client/tests/engine/write_retries.rs`.

## Cost

One or more reads for each such reissue or refusal. A write whose identity the client chooses has none.
