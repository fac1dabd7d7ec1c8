# Responses without a certificate

The peers' ticks now measure the lease too: see [a lease that outlasted a pause](stopped-lease.md).

## Problem

Hints come from a replica's applied state, and were refused only if that state revoked the credential. Two nodes that were cut off
gave a revoked credential the hashed ids of a document's groups for as long as the partition lasted. A replica that heard its peers
but applied nothing did the same. Consistency proofs had the same check.

## Options

Only the last was built. The others were rejected by reasoning, and no option's cost was measured.

| Option | Why not |
| --- | --- |
| Send hints after the certificate | Every restore with a group takes one more round trip. |
| Require that at most two peers are silent | It misses a replica that is behind. Silence is counted in ticks, which stop while the process is paused or its core is stalled. |
| Require a recent certificate on this node | The first restore on an idle node gets no hints. |
| Require a leader and no unapplied entry | A replica that receives no entries does not know its lag, and one under load always has some. |
| **A lease from a ping, once the replica has reached the sizes that two peers reported after their pongs** | Chosen. It needs no new message and no new format version. |

The client threads compare the expiry with the clock themselves. A peer's size of 0 counts only if its pong says that it could lead,
because a replica that has lost its disk also reports 0.

## What remains

- For up to 1 s after its revocation, a credential can get hints from the state before that revocation. Its own reads could return that state.
- The status, the manifest and the greeting need no lease. They hold no record, and an operator needs the first two during an outage.
- The lease uses the monotonic clock, which may not count a suspension of the whole machine. No certified answer depends on it.

## Tests

`minority_sends_no_hints_and_no_consistency_proofs` fails on the previous release, whose node still sends the hint. Each of these
changes fails a test in `consensus/tests/lease.rs`: ignoring the reported sizes, counting an inactive peer, counting one peer instead
of two, and dating a lease from the newest ping. The first version of the last test passed with that change, because it dropped the
pongs instead of delaying them.
