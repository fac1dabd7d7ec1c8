# The cost of applying writes, and of their checkpoints

## Problem
A profile of a node showed the core thread, which runs Raft and certification for all shards,
freeing replaced state versions. Under load, every 128 MiB of WAL also checkpointed all shards at
once, and wrote about 1 GB of pages for a million writes.

## Method
The machine's load average was 130 to 200 on 32 cores, so consecutive runs were not comparable.
Instead five builds ran as the five replicas of one cell of 21 shards, where they apply the same
entries at the same time, and changed node ids between three runs. Each build adds one change to the
one before. Figures are thread CPU time in us a write, for each run.

`freshledger-bench load --records 4000000`, which is 968,800 writes:

| Build | Apply threads | Core thread | Checkpoint thread | Pages written, MB |
| --- | --- | --- | --- | --- |
| Before | 27.8, 26.3, 23.1 | 4.7, 4.6, 3.5 | 3.4, 3.5, 1.6 | 994, 1012, 640 |
| Apply threads free old versions | 29.5, 28.0, 24.2 | 3.0, 2.6, 2.2 | 3.5, 3.5, 1.7 | 1051, 1008, 644 |
| Wake the most recently idle thread | 29.8, 27.3, 24.4 | 2.6, 2.9, 1.9 | 3.3, 3.9, 1.6 | 1017, 1108, 629 |
| Prefetch the path and the page | 28.9, 27.5, 23.8 | 2.9, 2.9, 1.7 | 3.5, 3.4, 1.5 | 1034, 1033, 648 |
| Longer, paced checkpoint cycle | 28.5, 27.4, 23.7 | 3.1, 2.4, 1.7 | 1.3, 2.1, 0.6 | 611, 708, 339 |

`freshledger-bench writes --rate 10000` on the same data:

| Build | Apply threads | Core thread |
| --- | --- | --- |
| Before | 23.9, 21.6, 28.8 | 18.3, 13.1, 36.3 |
| Apply threads free old versions | 28.3, 25.1, 32.9 | 16.5, 9.2, 32.3 |
| Wake the most recently idle thread | 27.1, 25.2, 31.1 | 14.0, 9.6, 31.3 |
| Prefetch the path and the page | 26.7, 24.0, 29.9 | 14.4, 8.0, 31.8 |
| Longer, paced checkpoint cycle | 26.6, 23.9, 30.4 | 15.6, 8.9, 31.8 |

## Decisions
- **Freeing** moves 1.5 to 4 us a write from the single core thread, 40% of its time in a load, to
  the pool, which does it after it has reported its results. Total CPU is unchanged.
- **Waking the last idle thread** instead of the first is kept for cache locality. It gains 0 to 5%,
  which is within the noise. An oversubscribed machine cannot show more.
- **The cycle** covers 256 MiB of entries, and dirty pages may fill half of the cache instead of a
  quarter. A load writes 30 to 47% fewer pages; part of that is only deferred beyond its end. The
  price is a WAL twice as long at such rates. Pages are synced 256 at a time instead of 1,024, and
  shards take turns, so that less is queued ahead of a WAL fsync. That effect could not be measured
  on a shared disk.

## What did not work
- **Prefetching.** Copying a path increments each sibling's reference count atomically, so those
  cache misses cannot overlap. Loading them during the descent, and then the whole page, gained 0 to
  4% above and nothing in `apply_cost node`: 18.9, 18.1 and 18.0 us a single write, against 20.2, 18.3
  and 16.0 without. It was removed.
- **Disabling mimalloc's purging.** The kernel spent 18% of a loading node's time zeroing pages,
  which looked like memory being returned and faulted in again. In `apply_cost node`, system time was
  1.9, 2.3 and 1.8 s without purging, and 1.9, 2.5 and 1.8 s with it.

## The profile after these changes
Apply CPU itself did not fall, and is about three times the 6 us estimate of
`state-tree-tuning.md` on this machine. The profile of `apply_cost node` is flat: allocating and
freeing 17%, descending and searching 15%, SHA-256 11%, copying pages 9%, the duplicate window 4%.
The guess was that most of it follows from copying a 6 KB page for each write, and that several
versions should keep a small delta over one shared page.

## Second attempt
The method is the same, with 64 shards, 8 million records at the start, no LTO and a load average of 50
to 200. Figures are CPU time of the apply threads in us a write. A burst is a closed loop of batches of 256.

| Build | Burst | 10,000 single writes/s |
| --- | --- | --- |
| Before | 17.2, 17.5, 22.0 | 32.8, 28.0, 32.0 |
| A thread takes at most 32 KiB of a shard's entries | 16.9, 21.0, 18.6 | 31.7, 28.2, 31.7 |
| Prefetch the paths and pages of 16 writes together | 16.4, 21.7, 20.4 | 30.8, 27.7, 30.7 |
| Read one record by binary search, without a copy | 16.6, 20.2, 21.5 | 29.2, 27.0, 28.0 |
| Hash in 16 lanes (removed) | 16.7, 21.4, 19.8 | 34.2, 30.5, 31.7 |

Six further bursts, without changing node ids:

| Build | Each burst | Mean |
| --- | --- | --- |
| Before | 27.2, 22.2, 20.2, 20.9, 20.0, 19.2 | 21.6 |
| Up to the prefetch | 26.6, 21.1, 22.0, 18.9, 20.8, 19.9 | 21.6 |
| Binary search | 28.4, 22.9, 20.9, 20.1, 19.2, 19.0 | 21.8 |
| A removal descends without comparing prefixes | 25.2, 20.9, 19.5, 19.1, 20.1, 18.3 | 20.5 |
| Prefetch the duplicate window's tables (removed) | 25.1, 21.7, 20.3, 18.5, 19.2, 19.0 | 20.6 |

Together that is 5% in a burst, which is close to the noise, and 9% for single writes. The goal needs 33%.

- **The prefetch** gains 2 to 3% for single writes and nothing measurable in a burst. In one run of
  `apply_cost node`, entries of 16 writes fell from 12.4 to 9.7 us a write. It is kept because it also
  detects the cold pages that start a [read-ahead](restart-time.md).
- **Lanes** (`experiments/edit-hash-lanes.patch`) need a queue and a second traversal to store each
  hash. That costs what they save of SHA-256's 13%, and a single path is a chain that fills no lanes.
- **The delta was not built.** In a node's burst, all of `memmove` is 10% of the apply threads' time
  and the allocator about 15%, part of it for branches, which a delta would still copy. The rest is
  spread over dozens of functions. So it cannot reach the goal, and it would slow every proof.

Not tried: keeping a shard on one thread, so that the thread which allocated a version frees it. That
needs a machine with idle cores to measure.

## Third attempt: reusing freed blocks
The method is the same, with five nodes on 8 cores, 64 shards, 1 million records and 1,000 concurrent single
writes. The load average was 25 to 50, yet replicas with the same build agreed within 2%. Allocating and
freeing were 30% of the apply threads' time, nearly all of it in cache misses. Mimalloc returns a block
to the linked list of the thread that allocated it, and walks that list much later.

| Build | Apply threads, us a write |
| --- | --- |
| Before | 19.7, 18.3, 17.7 |
| A: each thread keeps the blocks that it frees, in LIFO order (`crates/allocator`) | 17.0, 15.8, 15.2 |
| B: the versions of a batch are dropped together, breadth first, with prefetches | 18.7, 17.4, 16.5 |
| **A and B** | **15.8, 14.6, 14.0** |

Two later changes, each against the build before it:

| Change | Before | After |
| --- | --- | --- |
| A stack grows with its reuse up to 1 MiB, instead of holding 128 KiB | 14.8, 14.7 | 14.4, 14.4 |
| The same in a burst, with 21 shards and 3 million records | 13.1, 13.2 | 12.4, 12.4 |
| `codegen-units = 1` | 16.7, 15.0, 15.3 | 16.1, 14.4, 14.8 |

A costs the workspace's only pointer arithmetic. A node's RSS was about 45 MB higher in the benchmark, partly
because it had applied more writes. One code generation unit adds about half to the time of a release build.

Tried without a gain, in one or two runs each:

| Option | Result |
| --- | --- |
| jemalloc, which has such a cache | No gain with `thp:always` alone. With huge pages for its metadata, no purging and less cache collection, it was within 3% of A. It would then never return memory. |
| The thread that replaced a version frees it, or frees before it applies | Within 2%. The core still holds the version while it is in that thread's CPU cache. |
| `prefetchw` for reference counts | None |
| One descent for the writes of all shards in a batch | None, with batches of 1 or 4 KiB |
| Batches of 2 to 32 KiB, for fewer wake-ups | None in the apply threads |
| `triomphe::Arc` for branches, a bit mask of stale records, and trimming keys by words | Together 3% slower |
| Fat LTO | Up to 2% beyond one code generation unit, for twice its build time |

The guess that wake-ups and shard affinity mattered was wrong, at least with five nodes on the same cores.

What remains is flat: SHA-256 is a fifth, and copying and searching the page about as much. In a burst at 16 million
records on 21 shards, a write took about 18 us: the duplicate window 10%, and blocks beyond the cache 10% (before its stacks
grew). At that cost 200,000 writes/s in a cell need 3.6 cores of each node. No burst ran on separate machines.
