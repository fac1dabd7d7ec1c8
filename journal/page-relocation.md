# Extents, relocation and shorter ids

## Problem
The [compact state](compact-state.md) had been measured after a load in key order. After a load in random order, as an import makes, pages of 36 bytes a
grant took 59 on disk, against a limit of 56. A seventh of each slot was padding, and a page kept its slot after its neighbors had left.

## Options
`state_bench --shuffled` with 3 million grants to UUIDs on a tmpfs, one run each. Sizes are bytes a grant.

| Layout | After loading | After 400,000 uniform writes | Amplification, uniform | Zipf 0.9 | Written by the load |
| --- | --- | --- | --- | --- | --- |
| Slots of 4 KiB, as before | 59.3 | 61.6 | 5.4 | 3.2 | not measured |
| And unchanged pages leave sparse slots | 47.3 | 52.4 | 6.0 | 3.8 | 554 |
| **The same, with extents of 8 KiB** | 43.2 | 43.6 | 7.7 | 5.0 | 832 |

The first row's amplification is from 24 million grants. The larger extent has almost no padding, so a load in key order takes 37.5 bytes instead of 43.
It was chosen because disk space limits a node before its write bandwidth does. The costs are these:

- A write took 35 to 38 µs of CPU instead of 27 to 29, with its share of a checkpoint, on a busy machine. The difference is in the checkpoint.
- With a cache of a fifth, a write reads 1.1 pages instead of 0.8, and a page that spans two slots needs 8 KiB.

A checkpoint finds the pages to move by scanning eight for each changed one. A map from extents to pages would cost memory for every page. Making the pages dirty
through the tree would have needed no new mechanism, but it holds the shard's lock and hashes their paths again.

A checkpoint needs space for both versions of a page, and a node refused writes once its free space was below its 2 GiB of dirty pages. The limit on dirty
pages now shrinks with the free space.

## Ids
With 8 million grants, in bytes a grant. The earlier figures are from [compact-state](compact-state.md), and the heap accounts for 4 to 6 bytes of each gain in the cache.

| Principals | Cache before | Now | Steady disk before | Now | Change to the encoding |
| --- | --- | --- | --- | --- | --- |
| email addresses of one domain | 56 | 46 | 65 | 44 | An id omits the start and the end that it shares with the block's previous id. |
| 36 random printable characters | 73 | 61 | 88 | 64 | Three characters take 20 bits, which saves 6 bytes. |

The last row still misses the limit on disk. Its ids hold 30 bytes of information, and its pages alone take 51.

## Migration
The core kept answering from the unpacked version of a shard until its next entry, and only runs of 16 free slots returned to the file system. Both are fixed.
A cluster with 3 million records from 3582383 then shrank from 225 to 38 bytes a record within 80 s of its start, without a write.

## Mutations
Each of these failed a test: no relocation; an index without the relocations; a handle that moves although its checkpoint failed; holes after an
uncertain commit; no holes in short runs.
