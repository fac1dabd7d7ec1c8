# Late grants through a client's stopped or jumping clock

The signers' clocks now enforce a deadline, which closes the late grant under "What remains": see [paused-client-deadlines](paused-client-deadlines.md).

Found by independent models, on real processes whose clocks a preloaded library shifted.

## How it showed

1. **The monotonic clock stops, as in a suspend.** The agent sent a grant and a deletion 4.8 s after `deadline_ms`. A reissue's expiry
   lay beyond the deadline. A server with `with_deadline` and `with_caller_check` undid a revocation.
2. **Both clocks stop, as in a paused virtual machine.** The agent held a `stale_base` receipt that was stamped 5 s after
   `deadline_ms`, and reissued the grant over the revocation.
3. **The monotonic clock jumps forward.** A killed agent's grant followed `revoke-all` by seconds, and made a document public.
4. **Another cell's clock.** A paused source member gave a receipt after a move had ended and its cell's clocks had stepped forward.
   The send time from it followed the redirect to the new cell, and the grant survived `revoke-all`.

## Cause

Every rule used `Instant` alone. A deadline was one, and a send time or an expiry added a receipt's monotonic age to its timestamp.
The waits of `revoke-all` and of an unknown outcome ended on that clock too.

## Fix

Each rule takes the clock that errs on its safe side (`clock_reading.rs`, `api/write_times.rs`).

1. A write's deadline is also kept on the wall clock. The earlier of the two limits each expiry, and is tested before each send.
2. An explicit deadline is converted to ledger time by the cell's last receipt, or else by assuming that the clocks agree. A
   rejection's timestamp then shortens or ends the call. A plain timeout is exempt, or a command on a host with a slow clock could
   never reissue.
3. A receipt's age is the smaller of its two ages. Both waits continue until the wall clock agrees, for at most 650 ms more.
4. While its time counts, an attempt follows its shard to another cell only under the manifest of the handover, when both cells still
   compare their clocks. Otherwise its outcome is unknown. A receipt from an attempt that crossed a move is no sample for either cell.

`revoke-all` also counts its wait from its first fence and not from its start, which an import's expiries need.

A simulated runtime has no `get_wall_time`, so the simulators run as before, and do not exercise these rules.

An independent model found that my first version of 2 ended every reissue of a slow host in a cell below format version 3, and after
each step back of its wall clock. The conversion now takes any receipt, and the later of both clocks' results.

## What remains

If both clocks stop before the base is fetched, and the caller's disconnect is lost as well, the first attempt succeeds on a base
from after the deadline. Nothing that the client receives before that has a time. Closing it takes a deadline in the write that the
leader enforces, which is a new format, or a read of the signers' time before every such write.
`grant_whose_base_is_fetched_after_both_clocks_stood_still_is_not_applied` is expected to fail. Two clocks that jump forward together
still overstate a send time.

A second model checked this: no existing field helps, because an expiry only relaxes the rule for late writes, and the time read would break release 0.1.0 as the patch below did.

A third model then built a read that needs no timed round, as `experiments/base-time.patch`. A base can only include a narrowing from after the deadline if its last leaf
is stamped after the deadline. So a grant with an explicit deadline first reads that leaf, and fails if it is. With the patch the late grant was refused, and
clients of 0.1.0 and 0.2.0 still checked access in a cell with nodes of both programs. It was withdrawn, because:

- An agent whose clock was 60 s slow answered 10 of 10 uncontended grants with 503, against none without the patch. A refused grant brings no receipt that would correct the conversion.
- Exempting clients without a receipt would not be enough. After one pause, a client that had a receipt refused its next three grants too, for the same reason.
- Every grant with `deadline_ms` took one more round trip: a median of 8.4 ms instead of 5.4 ms over 200 grants, in one run of a debug build on a busy host.
  Four other tests of `clock_faults.rs` failed; they do not expect that request, or that refusal.

The attempt also showed that the expected failure started with a wall clock decades ahead of the mock ledger's, so that the patch did not change its result. Both clocks now agree at its start.

Before its first receipt, a client cannot tell the two cases apart. In one, its clocks stop for 10 s, and a revocation follows its deadline. In the other, its clock is 10 s slow, and the revocation
precedes its call. It has the same readings and gets the same leaves. A deadline that the leader enforces would get the same value in both. That fix needs a new leaf format, and has not been tried.

The price of fix 2 also remains: a client that has no receipt yet, and whose clock is behind by more than its deadline, fails its first
contended write as unavailable. Its inputs are those of a client whose clocks both stopped during the call, and only a sample of the ledger's time from
*before* the call separates the two. I considered three sources, and built none. A time read at the call's start follows the pause, and would
undo fix 2 for a first write. A read at each client's start adds a certificate to every restore. A time in the greeting changes the wire.
The late grant is the worse bug, so the fix stays, and `first_write_of_a_client_with_a_slow_clock_is_reissued` is expected to fail.

Another model then built the second source, as `experiments/sampled-ledger-time.patch`. The agent reads the signers' time once it is ready, and converts a deadline
by the earliest of their clocks. In the engine's tests, the slow client then reissued its write, and a paused one still did not. But one such read makes a node
[time all later rounds](signers-time.md). On real processes, one start of that agent made release 0.1.0 refuse another client's head file as malformed, in a ledger without
any expiry; without the patch it read the file. That is worse than one failed call, so the patch is not applied. It would also leave the calls before the sample, and every program that takes none.
The newest leaf's timestamp has no such effect, but it is arbitrarily old on an idle shard.

## Tests

`crates/client/tests/engine/clock_faults.rs`, and the last two tests of `revoke_all.rs` beside it.

## Cost

A few more clock reads and one allocation for each attempt. A forward step of the wall clock can end the writes in progress. With an
explicit deadline, the first rejection after a step of the ledger's clock, or on a slow host that has no receipt yet, ends that call
as unavailable. `revoke-all` takes one write's latency longer.
