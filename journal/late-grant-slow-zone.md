# Two slow signers let a late grant undo a revocation

Found by an independent model. With the agent's clock and one zone's two voters' 20 s behind, 26 to 29 of 30 late grants undid a revocation. The median of the cell's clocks was right.

## Cause and fix

The client sent a widening once two of three signers were before its deadline, so two of five clocks decided. It now needs all three. If only two are, it compares the deadline with
the timestamp of a rejected revocation on `clock-probe-N`, which is the cell's median as far as the leader can read the clocks.

The finder proposed the existing probe, which has an expiry. With a zone down beside one fast clock, no leader can bound the time, so that probe would stop every grant. A narrowing is always ordered.

## What is impossible

Let two voters be silent, and the other three read `t`, `t` and `t + 20 s`. The client reads `t`, and the deadline is `t + 5 s`. If the third clock is fast, the grant must apply, because a zone down
beside one wrong clock stops no plain grant. If the other three clocks are slow, it must not. No message differs between the two. That case is a known issue, with an expected failure.

## Tests and cost

`test_paused_agent.py` has both cases, and `clock_faults.rs` the signers' combination. Right clocks cost nothing. While one signer is fast by more than a deadline's distance,
each attempt of a widening with that deadline costs two round trips and a rejected leaf.
