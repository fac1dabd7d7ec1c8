# The pacing of required roles failed between distant zones, and with short deadlines

Found by an independent model, in the work of [required-role-pacing.md](required-role-pacing.md).

## How it showed, and why

1. With 30 ms between zones, 46 of 100 revocations on one document applied within 5 s. 0.4.0 applied all in 0.86 s. The pacing took an attempt's latency as proportional to its checks, although it was
   nearly all round trips. So a chunk of two never grew.
2. With a deadline of 1.5 s, a stopped cell failed over half of a batch's independent writes. Its detection took 900 ms, and the checks ended after half of the remaining time.

## Fix

1. A chunk doubles after each attempt without an expiry, at any latency. After an expiry, that needs 2 such attempts first, then 6, 14 and so on.
2. The detection takes at most a fifth of the call's timeout. A fifth of the *remaining* time would take any slow cell for stopped near the deadline.

## Tests and cost

`required_roles.rs` in the client's engine tests counts the attempts at three round-trip times, and stops a cell under four timeouts. Under overload, a shard tries a few chunks that are too long.
