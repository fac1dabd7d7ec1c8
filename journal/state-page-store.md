# State pages live in a file of fixed slots

The slots remain, but pages are now packed, store hashes and share slots: see [compact-state](compact-state.md).

## Problem

A node must hold 333 million records in 32 GiB, with at most twice their raw size on disk, one disk read
for an uncached object, incremental checkpoints and a restart in seconds.

## Options

All three designs share the page format, the cache and the page index, and differ in what maps a slot to its
bytes. The two embedded stores are patches in `experiments/state-page-stores`. Each has one database for each
shard, an 8 MiB engine cache, and pages without their padding. They were not tuned further; fjall's key-value
separation was not tried.

`state_bench`, 10 million records, a 256 MiB cache, eight threads, 3 s phases, three alternating runs.
Figures are the median and, in parentheses, the worst. The machine was shared and busy (load average 30 to 49), so
the byte counts are firmer than the rates.

| | Page file | redb 5.0 | fjall 3.1 |
| --- | --- | --- | --- |
| Zipf checks, thousands/s | 74 (69) | 70 (66) | 62 (61) |
| Uniform checks, thousands/s | 41 (38) | 42 (34) | 41 (32) |
| Bytes read for a uniform check | 3,471 (3,475) | 3,333 (3,343) | 6,493 (7,451) |
| Zipf writes, thousands/s | 33 (26) | 22 (20) | 37 (34) |
| Uniform writes, thousands/s | 25 (18) | 17 (10) | 29 (21) |
| Write amplification, Zipf | 17 (17) | 24 (24) | 27 (50) |
| Write amplification, uniform | 21 (22) | 31 (32) | 30 (61) |
| Disk / raw records | 1.15 (1.16) | 1.43 (1.43) | 2.07 (2.19) |
| Peak memory, MiB | 507 (509) | 748 (753) | 1,199 (1,246) |
| Opening, s | 0.04 (0.11) | 0.06 (0.06) | 0.32 (0.41) |

## Choice

The page file. The trie is already the index, so an embedded store adds a second one with its own cache and
writes. redb reads as fast, but writes a third slower. fjall writes 10 to 20% faster in these short phases, but
reads twice the bytes and exceeds the disk goal.

- **Branches are not stored.** Shadowing them would write several scattered nodes for each page. The index
  takes about 45 bytes a page, and rebuilding all branches for 250 million records takes 0.9 s.
- **Hashes are not stored in pages.** They would add 64 bytes to an 80-byte record. Recomputing them on a load
  also verifies the page.
- **Dropping a page handle frees its slot.** The store holds the durable version like any reader, so there is
  no separate accounting of epochs or references.

## Wrong guesses and limits

- The cache first counted requested bytes. At 100 million records the process peaked at 3,917 MiB. Counting
  the allocator's size classes lowered that to 3,785 MiB, in a run with phases of 45 s instead of 4 s. In that
  run memory was level to within 6 MiB over three minutes of checks, and rose 24 MiB between the two write phases.
  The table in `docs/internals/architecture.md` predates the change.
- An object larger than a page costs two reads, one more than the goal. Pinning its header page would fix the
  common case, at the price of memory outside the cache budget. It was not built.
- Uniform writes over a large state cost one page read and one page write each, so the disk limits a burst:
  200,000 writes/s on a node would need 820 MB/s each way. Logging changed records instead of pages would remove
  most of the writes, but a cold read would then have to merge several locations.
- The checkpoint record is a separate, renamed file. As the last record of the index it would save two syncs, but
  a flipped bit there would look like a torn append, and silently restore a checkpoint whose slots were reused.
