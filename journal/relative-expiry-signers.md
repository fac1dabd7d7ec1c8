# A fast writer and one fast node prolonged a relative expiry

Signers no longer state the median: see [corrected-clocks](corrected-clocks.md).

Found by an independent model, on real processes whose clocks a preloaded library shifted.

## How it showed

The writer and two of five nodes were one hour fast, as when one zone's time source is wrong. All 20 grants with `--expires 1s` got an expiry one hour ahead,
without a warning, and allowed after the clocks were right again. With one fast node, 14 of 20 did.

The same model suspected a second way, which a test then showed: the writer's fast clock is set back after the duration was parsed, and before the write.

## Cause

The [first fix](relative-expiry-clock.md) moved an expiry back by the writer's lead over the *latest* signer. That is the safe clock for a check, and the unsafe one for a write.
It also measured the lead with a second reading of the writer's clock, not the one to which the duration had been added.

## Fix

A request carries its durations, and the client limits each expiry to the *earliest* signer's time plus the duration. One of three signers is right, and no reading of the
writer's clock enters that limit.

That alone let one slow signer shorten a grant by its lag: with two nodes a day behind, a grant for one hour was stored as expired. The certificate cannot prevent that.
A fast writer with two fast signers gives the same readings as a right writer with one slow signer. But a member knows all five clocks. So one that is
behind now states a time that three clocks have reached (`get_signer_time_ms`). Two fast clocks cannot raise that time, and a later time is safe for a check.

## Tests

`tests/python/test_relative_expiries.py`. The tests of fast signers and of the set-back fail on 61d39ccb. That of slow nodes passes there, and fails with only the client's half of the fix.

## Cost and limits

No change of a format or of the wire. A duration is shorter by the earliest signer's lag, which is normally below 250 ms.

A slow signer still shortens a duration by its whole lag if it runs 0.2.0, or has not yet read three right clocks. The grant can then be expired when it is stored. That fails
closed, and the writer warns that its clock is ahead of the nodes'.

Another independent model showed that as a regression: with two nodes down, a slow node that restarted made 50 of 50 grants expire at once. The fix stays, because prolonged access is worse.
`test_known_slow_signer.py` is expected to fail. The model also prolonged a grant with three fast node clocks, two of which were on stopped nodes.

## A stated time outlasts a set-back

One of 5,000 new simulator seeds failed after this fix. It sets all five clocks back to 1970. A signer then stated the cell's time from samples that preceded the jump, and a check gave a lower role
than the clocks' readings during that check allow. The stated time was below the true one, so the higher grant had in fact expired, and no access was prolonged.

The seed passes if a signer states only its own clock, but two slow nodes then expire relative grants at once, which is worse. A node learns of its peers' jumps only with its next sample, so a shorter age limit would only narrow the case.
`no_grant_expires_by_a_time_that_no_clock_reads_during_the_check` keeps the seed as an expected failure. The simulator's rule is unchanged.
