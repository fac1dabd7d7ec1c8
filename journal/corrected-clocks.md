# A grant counted as expired after fast clocks were corrected

Found by an independent model's history check, and by simulator seed 3232725707. This replaces the signers' half of [relative-expiry-signers](relative-expiry-signers.md).

## How it showed

All five clocks ran 2 h fast and were corrected. A grant with 1 h left was denied for about 45 ms more. Release 0.2.0 did not do that.

## Cause

A signer that seemed to be behind stated the median of its cell's clocks, so that it could not shorten a duration. That median rests on samples that are up to 50 ms old, and older during a partition.
After a correction, every node seemed to be 2 h behind. One number served two purposes: a check needs a reading from during the call, and a duration needs a time that no minority controls.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Defect |
| --- | --- |
| A signer drops its samples when its own clock steps back | A node that was right all along sees no step, and clocks are not corrected at one instant. |
| A signer that seems behind waits for fresh samples | It delays every timed round of a slow node, and needs a timeout for each kind of partition. |
| Signers state both times, or a second kind of timed round states the median | It needs new statements, so it works only after the activation, and every verifier must learn them. |
| The writer collects the clocks of all five members | A client cannot choose its signers. |
| **Signers state their own clock, and a writer takes the median from a leaf when it needs it** | It changes no bytes, and deletes the signers' rule. |

## Fix

The writer still reads three signers' times. If the earliest is over 250 ms behind both its own clock and the latest, it may be slow. The writer then sends a write that is always rejected, to a document `clock-probe-N` of the same shard.
That leaf's timestamp is at most 125 ms above a time that three clocks have reached, which leaders of 0.3.0 guarantee too. The duration counts from that time, within the signers' range.
The upper limit is new: a median from before a correction cannot prolong a grant. A batch now reads the time once for each shard, and not once for each item.

## Tests

`test_corrected_clocks_take_effect_at_once` runs real nodes, and `a_grant_is_valid_as_soon_as_fast_clocks_are_corrected` also corrects three clocks beside two right ones. The earlier tests of slow and fast signers are unchanged.
The seed stopped reaching the bug when moves gained reads, before this fix, so its passing shows nothing.

In cells with two, three and four nodes of 0.3.0, two clocks were a day slow, or two and the writer's a day fast. All 12 durations counted from within 0.12 s of the command's start. No committed test repeats that.

## Cost and limits

While a signer is slow, or the writer and a signer are fast, a call with a duration costs one more round trip and one rejected leaf for each shard. With right clocks it costs nothing.
A signer of 0.3.0 still states its median until it is upgraded. A client of 0.3.0 sends no probe, so a slow signer of this release shortens its durations, with a warning.
With two nodes down, a slow third still shortens a duration: by the age of the leader's last readings of those two, or by its lag if there are none.
The expected failure of that case passed after this fix, because its leader had such readings. It now restarts all three nodes.
