# A lease that outlasted a pause

Found by an independent model. **It is fixed only in part.**

## How it showed

A node was paused with both clocks stopped, and a credential was revoked. 2 s later the node resumed while its peers were stopped, and sent that credential
the hints for a document's 200 groups. A revocation should end all access within 1 s.

## Cause

The lease was measured only with the node's own monotonic clock.

## Fix

A ping carries its sender's tick, and ticks are at least 25 ms apart. A peer's ping also follows the last ping that this peer has answered. Together they give
a time that has certainly passed. If the node's clock is behind it, the difference is subtracted from all leases. One peer suffices, and neither delay nor loss
overstates the time. A peer whose ticks are too fast can only shorten leases. No message changed.

## What remains

The rest of the lease, at most 1 s, is still served by a member that receives no ping after its pause, by any member until its core has read the first one, and by a
learner, which gets no pings. Such a node has the same state and the same inputs as one that was never paused, so no rule can tell the two apart. It discloses hints,
which are hashed ids of groups and ancestors, consistency proofs, and the follow-ups of a restore that was certified before the pause. All come from a state that does not
hold the revocation yet, and that the credential was allowed to read.

The only complete fix is to disclose nothing before a round trip to two peers that began after the request. That removes the overlap for which hints exist, and
changes the order of a restore's frames. It was not built.

A second model checked this: the argument holds for any lease, and that round trip is a fix that has not been tried.

## Tests

`a_lease_that_outlasted_stopped_clocks_ends_at_the_first_ping_of_any_peer` covers pings that waited in the socket, and pings that were lost.
`a_lease_that_outlasted_stopped_clocks_ends_without_any_peer` shows the rest, and is expected to fail.
`tests/python/test_known_clocks.py` has an expected failure for a real learner. Its first version also failed with running clocks, because a node without a lease sends an empty list of hints.
