# Fleet tests that pass only on some seeds

Found by an independent model, in the journal and the tests' history. **Not fixed**; no answer is wrong.

## How it showed

CI runs the slow-node tests on one seed of the default model. I ran their plans on others, on 0.2.0 and on today's code. Any change in timing draws
each seed's result anew, so only the counts compare.

| Plan and limit | 0.2.0 | Today |
| --- | --- | --- |
| A delayed node with a zone down, calibrated: its clients' p99 is at most twice the others' | 5 of 15 seeds miss it, with up to 3.85 | 3 of the same 15, with up to 2.08; a build of the same day had 3.24 |
| The same: no call fails | One check of seed 12 | None |
| A healthy cell avoids no node, default model | 5 of 9 seeds, with up to 7% | 1 of 6, with 1% |
| The same, calibrated | 0 of 9 | 1 of 6, with 9% |
| The herd with small packets: no revocation fails | Not run | None in 8 seeds |

All six tests of `slow_nodes.rs` passed once with `FLEET_SIMULATOR_CALIBRATED`.

## Cause

The ratio has [a known cause](remaining-load-faults.md#the-fleet-tests-on-the-calibrated-model): the delayed node's round trip counts as a queue. I did not trace the
avoided share, the failed check of 0.2.0, or the old failure of a revocation, which did not repeat.

My first test used the calibrated model with half of its packet rate by mistake, and one grant failed. I printed its attempts. It was on the busiest document,
its first attempt took 3.8 s and was rejected for a revocation in that time, and the second outlasted the timeout of 5 s. That is the stated limit of grants to
busy documents, and only a shorter queue would avoid it.

Without the account filter every seed drew anew. Of seeds 6 to 51, seed 45 misses the ratio with 3.21, and on seed 16 one grant to the busiest document times out. The slowest grants of the others take 3.1 to 4.6 s of their 5.

## Tests

`crates/fleet-simulator/tests/other_seeds.rs` has both limits unchanged, as expected failures over up to 24 seeds. A failed call on any seed that they run fails them. A third expects that failed grant.
