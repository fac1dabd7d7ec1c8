# Batches with a required role expired in every attempt

> [role-chunk-growth.md](role-chunk-growth.md) replaces the growth of chunks and the fixed waits for an outage. [concurrent-role-checks.md](concurrent-role-checks.md) adds a limit for all calls.

Found by independent models, in three ways.

## How it showed

1. 2,048 revocations by an actor in 400 groups: 2 applied in 40 s, and 59,210 leaves were `expired`. In requests of 64 they took 3.4 s.
2. With one voter's clock 440 ms slow and the client's 200 ms, each revocation timed out after up to 1,900 leaves.
3. With one of two cells stopped, 78 of 300 revocations that needed only the other cell failed.

## Cause

1. A chunk had 32 checks, but all 64 shards' chunks ran at once, and took over 400 ms. A reissue repeated the same chunk at once.
2. The client asked for the cell's time only if its own clock was ahead of the earliest signer's. An `expired` rejection changed nothing.
3. Each chunk waited half of the remaining time for the stopped cell, which also let its other checks expire.

## Fix

1. `api/role_pacing.rs`. The first chunks have 128 checks for all shards together. A shard's chunk doubles while an attempt stays within 250 ms, and at least halves after an expiry. From the second expiry in a row, the shard waits for a random part
   of a delay that doubles.
2. After an expiry, signers that differ by over 125 ms cause the probe of the cell's time, whatever the client's clock reads.
3. Once a chunk's checks have taken 400 ms, the client asks each cell for a head. If another cell stays silent, all of the shard's remaining checks run once together. The writes whose checks fail get that error,
   and the rest go on at full speed.

My first version of 3 took any check of 1 s for an outage. An overload then ran every remaining check at once, and none of 300 writes in the test applied.

I first designed one limit for the whole call. Its permits would stay with the shards of a stopped cell, and concurrent calls would still overload each other. Shards that adapt alone have neither fault.

## Tests

`crates/client/tests/engine/required_roles.rs`, in virtual time. It counts leaves.

## Cost

The finder's batch took 11.8 s and added 198 expired leaves, against 11.3 s in requests of 64, in one run of a debug build on a saturated host.

On 64 shards, a shard's 32 writes take five attempts instead of one. Where an attempt takes over 170 ms, chunks stay at two writes. Beside a stopped cell, the independent writes are checked twice.

## What remains

With a zone down beside a wrong clock, no leader can bound the time, and such a write still times out.
