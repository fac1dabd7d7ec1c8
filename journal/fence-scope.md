# A proven rollback fenced only one shard

Found by an independent model.

## How it showed

Five disks were rolled back past revocations on two shards. A client proved that for one shard, and the other kept allowing its revoked grant.

## Cause

A fence covered the shard of the evidence, although all shards of a node share one disk and one WAL.

## Fix

A conflict fences every shard that the node hosts. The WAL and the frames already held a mask, so members of 0.2.0 adopt the wider fence. A fence of that release, in a WAL or in frames, is widened too.
A member redirects a report for a shard that has left its cell. If the handover began during the comparison, it fences itself and still redirects, because it may have given its statement.

A learner stayed ready in a fenced cell, because its voters report only active replicas. A fenced voter now adds its mask, in a frame that a learner of 0.2.0 drops, and two such reports make the learner unready.

It was built together with the [fence record](discarded-history.md). Without that, one old cursor would have fenced a whole recovered cell.

## Test

`test_proven_rollback_stops_every_shard_until_the_current_disks_return`. The redirect during a comparison has no test.

## Cost

One lost write stops the whole cell, also after a vouched loss. If the current disks are gone, its other shards return to the last backup too. A shard that moved away between the rollback and the report stays unfenced.
