# A node's memory beyond its cache

The default cache size and the bytes of a record are replaced: see [compact-state](compact-state.md).

## Problem
After a write burst, nodes with 17 million records, 21 shards and a cache of 4 GiB had an RSS of 6.1 to
6.4 GB. The cache and 16 bytes a record explain 4.6 GB, and the documented constant was 350 MiB.

## Accounting
A local node of 64 shards, just after a burst, with an allocator that counted live bytes by size. Each
use is inferred from its sizes. The cache's gauges, which include rounding, showed 1,476 MB.

| Use | Sizes | MB |
| --- | --- | --- |
| Page contents | 2 to 16 KiB | 1,258 |
| Duplicate windows | 0.5 to 4 MiB | 394 |
| Branches, page handles and the pages' offset tables | 128 to 511 bytes | 276 |
| Other live data | | 93 |
| Not live: rounding, free blocks, stacks and code | | 986 |
| RSS | | 3,007 |

The largest excess is not live data. A write frees a page and its path at scattered addresses, so RSS
stays at its peak while the cache's use falls after each checkpoint.

## Options
Each ran as one replica of the same cell, once. Figures are RSS less the cache's gauges.

| mimalloc setting | Excess, MB | Apply, us a write |
| --- | --- | --- |
| Default (kept) | 1,628 | 21.8 |
| `page_reclaim_on_free = 1` | 1,636 | 22.6 |
| `page_full_retain = -1` | 1,620 | 22.7 |
| No transparent huge pages | 1,234 | 26.5 |

The first guess was a backlog: a thread applied up to 4 MiB of a shard's entries before any replaced
version could be freed, which can pin 300 MB. It now takes 32 KiB at a time. That removes the peak,
but the excess after a burst was 2,208 MB against 2,222, so it was not the cause here.

The documented constant is now 2 GiB. The largest excess seen locally, less 16 bytes a record, was about that.

## The default cache
A fixed 4 GiB exhausts a machine of 4 GiB and wastes one of 32. The default is half of the memory above
the constant. At 333 million records in 32 GiB, that plans 15 GiB of cache, 5 of branches, 2 of
constant and 3 more for the allocator, and leaves 7 to the kernel's page cache. Members with the same
host divide the memory, so a local cluster needs no setting.
