# Long random ids on disk

## Problem

A grant to an id of 36 random printable characters takes 64 bytes on disk, where 56 are required. Its page holds 30 bytes of id, about 13 of tags and of its
document's key and header, and 8 of block headers, of which 5.6 are hashes. Padding and free extents add 7, and the page index 3 to 5.

## Options

`state_bench --records 3000000 --shards 4 --threads 4 --shuffled --cache-mib 1000 --operations 400000 --ids opaque` on a tmpfs, one run each.
Sizes are bytes a grant. The steady size is the largest after the three phases of writes. The CPU time of the first two rows is that of the same code, so it varies twofold.

| Layout | Pages alone | After loading | Steady | Amplification, uniform | Zipf 0.9 | CPU to load a page, µs |
| --- | --- | --- | --- | --- | --- | --- |
| **As before** | 51.3 | 62.3 | 63.7 | 8.8 | 5.3 | 6 |
| Less garbage: an extent is sparse at 1/64, and the index compacts at 1/3 | 51.3 | 62.8 | 64.6 | 9.5 | 5.8 | 11 |
| [No block hashes](../experiments/pages-without-hashes.patch) in pages of long records | 45.7 | 55.0 | 57.1 | 5.7 | 3.4 | 50 |
| That, and free extents are released at 1/64 instead of 1/16 | 45.7 | 55.0 | 57.3 | 5.7 | 3.4 | 50 |
| No block hashes, sparse at 1/32, and the index at 1/3 | 45.7 | 55.8 | 57.2 | 6.4 | 3.9 | 55 |
| UUIDs, as before | 36.2 | 43.2 | 44.2 | 7.8 | 4.8 | 9 |

## Decision

The layout stays, so **such ids still miss the limit on disk**. The write amplification is within its limit of 10 for both forms of ids.

- We had expected the thresholds to save 2 bytes. They save nothing: the loss of almost any page already makes its extent sparse.
- Without hashes the size is still a byte too large, and a miss costs five to nine times the CPU. A node's 7.5 million pages would take a computed 380 CPU seconds to warm up,
  while [a restart](cold-cache.md) is the case furthest from its target. The gain would be 2.2 GB of a node's disk.
- Not built: a table of principals. It would remove most of the 30 bytes if an id has many grants on one shard, but the target has 25 grants for each user on 64 shards.
