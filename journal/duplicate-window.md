# The duplicate window and the cost of apply

## Problem
Each shard remembers the request ids and written keys of 131,072 leaves, and a node may hold 64
shards. A write has up to 1,000 keys, so remembering all of them could take gigabytes for one shard.

## Options
Only the last was built; the other figures are calculated.

| option | bytes for each single-change leaf | assessment |
| --- | --- | --- |
| hash maps and queues of full ids and 66-byte keys | about 290 | 2.4 GB for 64 shards |
| queues only, scanned from `base_size` if the object was written since | 32 | the scan grows with queueing delay, so overload on one document would feed itself |
| 64-bit fingerprints of request ids too | 44 | a collision drops a write, about once in 10^14 |
| **queues of exact ids and 64-bit key fingerprints, indexed by tables of `u32`** | 54, measured | a collision only causes a reissue |

Keys are capped at four for each leaf. Past the cap the rule errs toward rejection, and only for
objects written since `base_size`. Marking a whole object for each large write was the alternative,
but concurrent writes that load one large ACL would then reject each other.

The window is rebuilt from the log, not checkpointed. Rebuilding also hashes the leaves up to the
head's root, because a corrupt leaf would otherwise make one replica decide differently.

## Measurements
`cargo run --release -p freshledger-replica --example apply_cost`: 524,288 new grants spread evenly
over 131,072 documents, in memory, glibc allocator. Three runs on a shared 32-core AMD EPYC at a load
near 49. Apply is a median; replay and restore are wall time and include preemption.

| work | runs |
| --- | --- |
| apply, 1 write in each entry, µs/write | 12.7, 11.3, 11.6 |
| apply, 16 writes | 9.9, 10.6, 10.0 |
| apply, 256 writes | 11.4, 12.1, 11.8 |
| replay, µs/leaf | 13.9, 12.4, 9.9 |
| restore of a full window, ms | 246, 207, 166 |
| memory of a full window, KiB | 6,891 in each |

The guess that hashing once for each entry would make large entries much cheaper was wrong for this
load: scattered writes share only the top of the trie. In a profile, SHA-256 takes 17%, trie lookups
17%, the allocator 17%, `memmove` 7%, and the window's own functions 5%. Further gains lie in the trie's
page copies and in the allocator.

## Memory in format 3

A full default window of single grants takes 6.7 MiB for each shard, or 431 MiB on a node
with 64 shards. One of single revocations takes 9.6 MiB for each shard.
With four or more changes in each write, it can grow to about 21 MiB for each shard.
The window also keeps the timestamps and removals of the shard's last second.
The window is fixed when the cluster is created, and is at most 16,777,216 leaves.
