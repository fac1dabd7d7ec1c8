# A replayed ReadIndex that confirmed a newer one

Found by an independent model, by reading. TLS prevents the replay on real connections, but the fault model allows it.

## How it showed

In the consensus tests' cell, a deposed leader held the ReadIndex of a restarted replica. An older request of another replica was replayed, with two of its heartbeat
responses. The restarted replica became active without a revocation that the new leader had committed.

## Cause

The leader's heartbeats carried the requester's context. raft-rs accepts a context again once it is answered, and releases every earlier read with a confirmed one.

## Fix

The leader confirms each request of a peer under a counter of its own, and answers with the peer's context. A response counts only in its term, and only one
process leads a term. Followers echo the context, so no message changed, and it costs nothing.

## Test

`a_replayed_read_does_not_confirm_a_newer_one_on_a_deposed_leader` shows the violation with the variant `ReplayableReadContexts`, which is the old code, and none without it.
