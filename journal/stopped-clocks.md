# A paused leader that accepted an expired grant

Found by an independent model.

## How it showed

With a zone down, a leader was paused for 3 s as a virtual machine is, with both of its clocks stopped. Meanwhile a grant to `anyone` timed out, and
`revoke-all` began 1.5 s later. After the resumption the log read fence, fence, grant, and the document was public. That breaks R7.

## Cause

The leader measured the age of its samples of the peers' clocks with its own clocks. With those stopped, every sample looked recent, so one wrong clock
counted for all. Until the next heartbeat's answers, entries were stamped with the time of the pause. A new cell's samples of its sources had the same flaw.

## Fix

The leader orders events instead of timing them. Its requests for clocks have ascending ids, and each command notes the next id at its arrival.

1. A widening write with an expiry or a send time waits until three clocks, read after every earlier write of its object had arrived, are at most 125 ms
   above its timestamp. During a move, so must be three clocks of each source.
2. Other writes do not wait, so a revocation can still be stamped with the time of the pause. It would then seem to precede a later send time. So the next
   readings check those timestamps afterwards, and if they fail, the leader ignores send times for their objects for 650 ms.

A narrowing began before it arrived, and the readings follow that arrival. So if it began after the grant's deadline, the grant's timestamp is past its
expiry. The argument uses no duration that the leader measured, so it holds wherever the leader pauses:

| The pause | Why it is safe |
| --- | --- |
| Before the peers answer | Their readings include it. |
| Between the answers and the append | The timestamp is too low, but the grant follows only narrowings that had arrived before the answers. It equals a grant that was appended in time and committed late. |
| Before a narrowing arrives | That narrowing needs a new request. |
| Of an earlier leader | The election counts as the arrival of its entries, and send times are ignored for 650 ms after it. |

The id is the request's monotonic reading, now in nanoseconds and forced to ascend. Peers only echo it, so no message changed, and members of 0.2.0 answer a
new leader. A shard has the flaw for as long as a member of 0.2.0 leads it.

## Failed attempts

- **Every command waited for a round trip.** That needs no rule 2. But it delays each revocation, and nine consensus tests failed on their message counts and latencies.
- **A timed write waited for every earlier write of its shard.** Under load that is nearly every grant, with the revocations behind it. Two tests of the fleet
  simulator failed: one revocation of 195 timed out in the herd with small packets, and the twentyfold overload had three elections. Neither was traced.
- **Rule 2 covered the whole shard.** Those two passed, but seed 4 of the random disturbances failed: four shards returned to a reconnected node 2 to 3 s later than
  without the fix, which counts as elections without a fault. The leaders had sent one extra request before the overload, and none during it. Rule 2 had failed 97
  times, which turns grants into reissues, so it now covers only the written objects. These runs are chaotic, and each change also redraws their random delays, so
  a pass may owe something to chance. No test was changed.
- Comparing a new sample with the extrapolated old one was rejected by reasoning: it misses a pause as long as the round trip.

## Tests

- The fault test's `stopped-clocks` pauses a real leader three times. With the nodes of 0.2.0 its checker reported three violations of R7, and now none.
- The simulator has the fault `PauseWithClocks`, and seeds with bit 30 end with such a race. `stopped_clocks.rs` pauses the leader at 32 instants around a
  confirmation, pauses a whole new cell during a move, and covers rule 2. The variant `UnconfirmedTimestamps` fails each of the three, and a random seed.
- `a_narrowing_that_is_stamped_early_by_the_bound_still_counts` gained a second offset. Rule 2 now covers its first, so the variant `ExactSendTimes` had stopped failing it.
- The finder's script showed the bug within 4 attempts in 8 of 8 runs. It now shows none in 12.
- A cell of 0.2.0 with a learner was upgraded one node at a time, twice, while four callers granted and revoked on one document. All 14,576 writes succeeded.

## Cost

Nothing was measured on real machines.

- A grant to an object that was written since the last heartbeat's answers takes one more round trip between members, and the shard's later writes wait behind it.
- The leader decodes each write once more, and hashes its object's id.
- Rule 2 cannot tell a pause from a leader that is over about 70 ms behind the median, or whose quorum answers that late. Under such a leader, a grant to a
  document that was written in the last 650 ms can take two requests.
