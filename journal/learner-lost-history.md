# A learner that kept a lost history

Found by an independent model.

## How it showed

A learner had applied five writes that its cell then lost, in the runbook's recovery from three lost disks. Afterwards every call through it failed as
`lagging`, also after 200 writes and a restart, while `/ready` was 200 and no metric showed a divergence.

## Cause

The learner asked for the entries after its last index, and took everything up to it for the cell's. It compared heads only when a certificate named a size that it
had. But it asks for certificates at its own size or above, which an idle cell that is five leaves shorter never reaches.

## Fix

- Each member answers a learner's heartbeat with its applied index and 8 bytes of its log root, for each shard. The learner compares them with its own at the same
  index. It serves only after a match at or above the index at which it started. Three differences are a divergence: it logs an error, raises `diverging_heads_total`
  and stays unready. One is not enough, because one faulty member would then stop every learner.
- While the cell's log is shorter, there may be nothing to compare. So the learner is also unready while three members answer, and none has committed an entry that
  it has held for 300 ms. It then needs a new match.
- An entry that it already holds is compared before it is skipped.

Comparing terms alone, as the finder suggested, was rejected by reasoning. A source never sends the entries below the cursor, and a recovered cell can reuse a term.

A diverged learner does not rebuild itself, because its state, its checkpoint and its log would all have to go back. The operator restarts it with an empty data directory.

The new frames changed the simulator's random delays, and `voters_send_the_log_once_to_a_zone_until_its_relay_fails` then failed. By reading, a learner that was still fetching its
snapshot penalized its relay for lacking older entries. It no longer does, and the test passes.

## Tests

`learner_with_lost_writes_is_unready_until_it_is_rebuilt` runs the recovery on real processes, and makes no call through the learner afterwards. The finder's script
now sees an unready learner in all three probes.

## Cost

One new message between a member and a learner, of 17 bytes for each shard every 50 ms. It has a frame of its own, which a learner of 0.2.0 drops. Beside members of
0.2.0, which send none, a learner has only the second and third rule. No stored format changed.

## Left open

A new cell copies its sources' entries by index too, so a source that loses writes during a move leaves them in the new cell. That was seen only by reading.
