# Memory outside the page cache

## Problem
A node's peak RSS was 1.1 to 3 times that of 0.3.0. At full size, anything that grows outside the cache's budget can exhaust its memory.

## Peaks
`experiments/node_memory.py`, five nodes of 64 shards on four cores of a busy host, one run each, before the changes below. MiB of one node, with its cache in parentheses.

| Records | Release | `load` | Restart | Batched writes | Herd |
| --- | --- | --- | --- | --- | --- |
| 1 million | 0.3.0 | 289 (42) | 270 (42) | 334 (60) | 737 (63) |
| | now | 766 (51) | 808 (55) | 809 (73) | 891 (87) |
| 4 million | 0.3.0 | 603 (177) | 850 (176) | 896 (249) | 1,098 (234) |
| | now | 1,280 (355) | 1,562 (339) | 1,475 (424) | 1,466 (420) |

**The difference is the grant index in the cache, and 400 to 550 MiB that do not grow with the records.** A herd adds less than in 0.3.0.

## Where it goes
`experiments/allocation-sampler.patch` sampled the live allocations of a node with 3 million records, and their call stacks. MiB:

| | `load` | Restart | Writes | Herd | Grows with |
| --- | --- | --- | --- | --- | --- |
| The heap of pages | 334 | 279 | 376 | 376 | the cache's peak |
| [Write pools](write-pool.md) | 227 | 235 | 156 | 207 | the shards that are written to |
| Duplicate windows | 109 | 87 | 110 | 110 | the shards |
| Branches and page handles | 47 | 35 | 58 | 54 | **the state, cached or not** |
| WAL entries of the replay | | 54 | 3 | 3 | at most the unsaved entries |
| Other live data | 68 | 57 | 60 | 66 | the shards |
| Not live: free blocks, stacks and code | 353 | 659 | 479 | 480 | the peak of the pools and of the replay |

The pools peaked at 379 MiB, while the arrays of each shard's first pool doubled. No leak was found. The pools stay as they are: one of a third of the size had cost 23% more CPU for a write.

## Memory for a record
The slope between 1.5 and 6 million grants in two shards, after a restart and its warm-up. Release 0.3.0 loaded the data. The new build opened the same files, and `cluster upgrade` then added the index. One run each, with the smaller handle.

| Bytes | 0.3.0 | Without the index | With it |
| --- | --- | --- | --- |
| RSS | 52.4 | 55.2 | 86.4 |
| Of that, the cache | 45.0 | 44.7 | 76.7 |

That is 5% more beside the index, where 10% is allowed. The memory outside the cache was 10 bytes a grant here, and 19 in the sample above: evenly spread keys split all pages at about the same time, and a checkpoint retains old branches.

## Changes
- **A page's handle takes 224 bytes instead of 256.** With its branch, a page takes 416 outside the cache.
- **A default cache stops growing once the process has 85% of its memory.** With 333 million grants in 32 GiB, the budget of 20 GiB, 3 to 6 of branches and handles, the heap's free blocks and the fixed 2 GiB could leave the kernel almost nothing.

| Option for that limit | Why not |
| --- | --- |
| A smaller default | Checks alone read 14 GiB at that size, and most nodes need no margin. |
| Count the handles in the budget | It misses the allocator's share and the connections, and it cannot help a state that grows after the cache has filled. |
| Adjust the budget continuously | The heap returns no memory, so an eviction during a herd would cost hits and free nothing. |

The remaining 15% must cover a herd, and records that are added once the cache is full. A restart then chooses a smaller cache.
With the constants scaled to a node of 800 MiB, all five nodes of a load stopped their caches at 135 of 267 MiB, and stayed there. The limit was not run at full size for this entry.

## Not changed
A profile of `load` is flat: SHA-256 has 18%, the kernel's clearing of new pages 6%, and no other function 5%. Its excess over 0.3.0 is [the index](bulk-load.md).
