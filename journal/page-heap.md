# A heap for cached pages

## Problem
Writes raised the resident size from 60 to 78 bytes a grant, and the cause was unknown. A real node with 239 million grants had a cache of
11.7 GB and 20 to 21 GB resident. The limit for 333 million grants is 28 GiB, and the goal is 22.

A page takes 1 to 5 KiB, and each write replaces one. Mimalloc rounds it up to one of four sizes for each power of two. A freed block
serves only that size, and the warm-up threads that allocated most blocks have ended.

## Options
`state_bench` with 24 million grants in 4 shards, loaded in random order, with `--checkpoint-writes 2000`. Sizes are bytes a grant. The two ran side by side,
once, on a machine with a load average above 200, so the times say only that the difference is small.

| Page contents in | Cache | Resident after the warm-up | After 3 million uniform writes | CPU of a write in three phases, µs |
| --- | --- | --- | --- | --- |
| mimalloc | 49.6 | 60.7 | 90.6 | 36, 29, 28 |
| **eight TLSF arenas that all threads share** | 45.9 | 59.3 | 76.2 | 32, 31, 35 |

Allocating and freeing in the arenas is 2% of a profile. They never return memory, so a node stays at the peak of its cache.

The rest of the growth is live data. With half as many writes between checkpoints it is 11 bytes a grant. By mimalloc's statistics, 2.7 of them are the old
branches that the last checkpoint retains, 2 are replaced handles and 1.7 are patches. The old pages are a computed 3.2. Without transparent huge pages
the process was 3 bytes smaller, and a write took a third longer.

Not built: finer size classes, which would strand memory when the pages' sizes shift, and the system's allocator, whose arenas belong to threads.

With 100 million grants the process has 57 resident bytes a grant after the warm-up, and 67 after 9 million writes. That extrapolates to 21 GiB for 333 million,
before a node's other 2 GiB. The default cache rose from five eighths to two thirds, so that it also holds ids of 61 bytes a grant.
