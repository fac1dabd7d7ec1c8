# A shared head file during one cell's outage

Found by an independent model.

## How it showed

Two agents shared a head file, and one of two cells was down. Both became unready, stored no head of any shard, and dropped their
heads at SIGTERM. If the CLI kept writing the file, an agent never exited.

## Cause

A merge needed the consistency proofs of all shards, and wrote nothing if one was unavailable. After 10 s that counted as a failure
of the file. `Client::flush` started again after any `Unavailable` if the file had changed, which was meant for a contended lock.

## Fix

`HeadMerge` links each shard by itself, and gives a round of proofs half of the timeout. A shard without a proof keeps its stored
head, because replacing it could hide a fork. The flush writes the others, and then returns that shard's error. An unavailable
proof is no background error, and each later flush tries it again. `Client::flush` starts again only after a timeout at the lock.

An agent that stops during such an outage still exits with 3: one of its heads is neither stored nor linked, and 0 would deny that.

## Test

`shard_without_a_proof_keeps_its_stored_head_and_blocks_no_other`. It fails without the fix.

## Cost

During such an outage, a background flush waits up to 2 s for proofs, so the other heads are stored about every 3 s instead of every
second. A proof has half of the timeout instead of all of it.
