# A check with a proof allowed an expired grant

Found by an independent model.

## How it showed

An agent was paused from just before the nodes signed until 2 s after a grant's expiry. With `include_proof` it then answered
`allowed`, and without it `denied`. No clock was wrong.

## Cause

A saved proof can decide only by the signers' clocks, so `check_with_proof` compared the grant's expiry with the client's clock
afterward. But it had read that clock before the call.

## Fix

It reads the clock again after the recording. If the grant has expired in between, it records the check again, and the signers'
clocks then prove the denial. If they are behind, that recording began after the expiry and ends with `DisputedExpiry`, as before.
Returning that error at once would have been smaller, but reports an outage where an ordinary check has an answer.

## Test

`test_check_with_a_proof_does_not_allow_after_the_expiry` pauses the agent. It failed with release 0b3306c in four of four runs.
My first two versions passed on that release: a node's first check of an expiry takes a second step for the time, which then
followed the pause. The test now checks once before.

## Cost

One more recording for a check during which its grant expires.
