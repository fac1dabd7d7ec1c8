# Writes that were sent after their caller had left

The deadline is no longer optional by default: see [required-deadlines](required-deadlines.md).

Found by an independent model.

## How it showed

1. With the cell down, a caller sent a grant and one more request, and closed its connection. The grant was logged 4 s later, when
   the cell returned. A final deletion would have been sent in the same way.
2. Behind a proxy, a grant waited while the agent was paused. Its caller gave up and revoked, and the grant then undid that.

## Cause

1. The caller check ran once for each base. A job could then wait in the engine for its whole timeout, and hyper does not read the
   end of the input behind pipelined bytes, so nothing canceled it.
2. The proxy's connection stays open, so the resumed agent chose a base that included the revocation.

## Fix

1. The engine asks the caller check before each send and each retry. A write that was sent before ends as `OutcomeUnknown`. The check
   lives in the call's inbox and not in the job, because a queued job would keep the caller's socket open.
2. A thread of the agent ticks every 100 ms, and counts each gap of 1 s as a pause. After one, every connection and listener is
   examined, and input counts as new only once its socket has been found empty. A widening write without `deadline_ms` that
   arrived earlier fails as `unavailable`. Narrowings pass.

My first version refused every request that was read within 1 s after a pause. That also refused new requests, and broke the next
step of the script for [proof-after-expiry](proof-after-expiry.md). Sending the old write on a base from before the pause was the
other option. It needs a copy of all heads at each tick, and the caller must handle a rejection anyway.

## What remains

A request that the *proxy* delays reaches a running agent with the same bytes as a new one. The same bytes after a revocation
must succeed if they are a new grant, so no agent can tell the two apart without `deadline_ms`. The same holds for a pause below 1 s,
or one that stops both of the machine's clocks. `test_grant_that_a_proxy_delays_does_not_undo_a_revocation` is expected to fail.

A second model checked this argument and found that it holds while `deadline_ms` is optional.

## Tests

- `write_is_neither_sent_nor_retried_after_its_caller_has_left`, in virtual time. Without the fix the deletion is sent.
- `test_grant_that_waited_through_a_pause_behind_a_proxy_is_refused`. Release 0b3306c saves both grants.

## Cost

One `poll` call for each send of a write, and one thread that wakes ten times a second. After a pause of 1 s, or a forward step of the
wall clock by as much, callers without `deadline_ms` must repeat the grants that were in progress, and the batches that hold one.
