# Concurrent requests with a required role expired in almost every attempt

Found by an independent model. The 2,048 revocations of [required-role-pacing.md](required-role-pacing.md), sent as 32 concurrent requests, applied only about 400 in 10 s, with up to 4,177 expired leaves.
Each shard of each call paced itself, and could not go below one check.

## Fix

`check_window.rs`: a client admits a limited number of checks for each cell's writes, in their order of arrival, and before their 400 ms begin. The limit starts at 128. It at least halves once for each round with an expiry,
and grows only while half of it is in use. It replaces the division of the first chunks by the number of shards, so a batch on one shard begins with 32 writes again.

Checks that wait for a stopped cell are no load. Once one has detected that, the window admits all for 5 s. No write waits for more than three quarters of its remaining time.

## Failed attempts

- A permit that ended after 400 ms, against stopped cells. An overload then admitted three more rounds before its first rejection: 1,836 leaves for the test's 600 writes.
- An integer limit, whose slow growth was rounded up. With chunks of one write it doubled in each round: 1,423 leaves, and 2,041 of the finder's 2,048 applied.

## Tests and cost

`required_roles.rs` in the client's engine tests counts the leaves of 600 calls, and makes a call beside 1,000 that wait for a stopped cell. The finder's requests all applied in 6.5 and 7.6 s with 486 and 599 expired leaves,
and as 256 requests in 4.7 s, in a development build on a saturated host. A single write can wait behind other calls' checks. Separate clients still adapt only by their own expiries.

## Open

An independent model found that expiries which a slow cell causes shrink the limit of a healthy one. With 300 such callers, an independent revocation waited for up to 7.5 s, against 0.18 s in 0.4.0.
None failed, so the limit stays. Releasing a permit while its check waits for another cell is untried.
