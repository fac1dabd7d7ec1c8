# The slow-node scenarios failed on a saturated host

Found by a CI run at a load average near 250. Five of the six `herds_restore_beside_*` tests timed out while they waited for a grant that is applied by its send time. No promise was broken.

## Cause

A leader ignores an object's send times if the members' clocks are read over 125 ms after its last write, and the client then needs a second request. That is intended.
The six tests ran beside 26 other clusters and two compilers, so no round trip was that short.

## Fix

The linters' builds now end before the Rust tests start, and these six have a test program of their own, which Cargo runs alone. Their limits, workload and seed are unchanged.
Together they passed at a load average of 130. The cost is about a minute of CI.
