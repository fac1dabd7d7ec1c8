# A paused virtual machine's grant undid a revocation

> [late-grant-slow-zone.md](late-grant-slow-zone.md) replaces the rule that two early signers suffice.

Found by an independent model, and kept as an expected failure through 0.4.0.

## How it showed

Both clocks of an agent stood still while a grant waited behind a proxy. Its caller gave up and revoked. The agent resumed, found `deadline_ms` still ahead, took a base that included the revocation, and the grant applied.

## Cause

Only the client's clocks, and the leaf of a rejection, enforced a deadline. A first attempt has no rejection. While writing the tests I found two more ways:

- A retry returns the receipt of a rejection from before the pause, under a head from after it. The reissue took that head as its base.
- Another call's receipt from after the pause gave an old base a current send time, so a revocation from after the deadline did not count.

## Fix

One rule, in `api/base_times.rs`: under an explicit deadline, a widening write's base, expiry and send time all precede that deadline **by the nodes' clocks**.

A signer reads its clock after it has applied the head, so a [timed certificate](signers-time.md) bounds when every leaf of a base began. A node times all its rounds after one read of the time, so the client's
cached head is normally the evidence already. If two of its three signers are before the deadline, the write is sent. If none is, it is refused. If one is, the other two may be fast, and a rejected probe
with an expiry asks the cell: a leader orders that only while it can bound the median of five clocks.

## Options

| Option | Result |
| --- | --- |
| A deadline in the leaf, which the leader enforces | Not built. It needs a new format, so it would protect nobody before `cluster upgrade`. With a zone down and one wrong clock, the leader cannot bound the time, so it must either hold every grant, as it does required roles, or trust the slowest clock. |
| The timestamp of the base's last leaf | [Withdrawn earlier](client-clock-faults.md#what-remains): a round trip for each grant. A paused leader, or a slow one beside a lost zone, also stamps a revocation too early. |
| The latest signer alone | One fast clock would stop every grant while a zone is down. |
| The signers' median alone | Two fast clocks of one zone would stop the grants that both sign. Hence the probe. |
| Converting the deadline by the last measured offset, so that a slow host can grant | Unsound. The first refusal after a pause measures an offset that includes the pause, and the next request in the socket then passes. The test queues three. |
| Permitting a late write if its object has no recent leaf | Not built. It rests on leaf timestamps again, and a slow host could share a document only once in each interval of its lag. |

The earlier objection to timed rounds was that 0.1.0 cannot read such a head file. Every supported release can.

## Tests

`tests/python/test_paused_agent.py` stops both clocks of a real agent: with right nodes, with two fast ones, and with a zone down beside a fast or a slow one. `clock_faults.rs` covers the signers' combinations,
the two further ways, and the number of requests.

## Cost

- **A host whose clock is behind by more than a deadline's distance cannot widen with that deadline.** It fails as `unavailable`, with the lag in the message. That is the price for which the earlier patch was withdrawn, and
  [no rule can avoid it](client-clock-faults.md#what-remains): a resumed machine is such a host, and sends the same bytes. Checks and narrowings work, and so does a deadline from a right clock.
- The first such write through a node takes one more round trip. That node's certificates then have 4 to 10 more bytes, as after any expiry or with gateways.
- While two of three signers are fast by that distance, each attempt costs two round trips and a rejected leaf.

## What remains

A call with only a timeout, as on the command line, has no time that the nodes could compare. It is in progress until it returns.

Two slow signers are the subject of [late-grant-slow-zone.md](late-grant-slow-zone.md).
