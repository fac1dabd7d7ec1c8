# Restart time

## Problem
A node should be active 10 s after a restart, whatever its data size. It reads its WAL, rebuilds each
duplicate window (0.3 s of CPU), and applies every entry after the checkpoints. Three things left
that unbounded:

- Nothing stopped applying when the one checkpoint thread fell behind, unless dirty pages filled the
  cache. Skewed writes dirty few pages.
- While dirty pages stayed above half of the cache, that thread only saved the dirtiest shard. An idle
  shard then missed its turn, and its entries prevented the truncation of the WAL.
- Each apply thread waited for one page read at a time.

The first two were found by reading the code, not in a run.

## Decisions
- An apply thread checkpoints its own shard once 256 MiB of entries are unsaved on the node. A cycle on
  schedule leaves 128 MiB, so this only slows writes that the disk cannot follow.
- The checkpoint thread alternates between the dirtiest shard and its cycle.
- The limits on dirty pages use at most 4 GiB of the cache, which bounds the page reads at about 450,000.
- After a write meets a page that is not resident, the next 32 KiB of entries are decoded in advance,
  and their pages requested with `POSIX_FADV_WILLNEED`. A blocking proof requests its pages in the same
  way, so the two reads for a large document overlap.

## Measurements
`experiments/restart_benchmark.py` on one of five local nodes: 64 shards with full windows, 8 million
records before the writes, 8 apply threads, no LTO, and the node's files evicted from the page cache. The
other nodes kept their data in memory. For the worst case, the checkpoint thread was disabled until
2.2 million uniform writes had been applied, which left 284 MiB of live WAL.

| Case | Load average, 32 cores | Active after, s | CPU, s |
| --- | --- | --- | --- |
| Before, `kill -9` at the end of a burst of 129,000 writes/s | 50 | 5.1 | 31 |
| Worst case, without read-ahead | 120 to 240 | 21.8, 17.1 | 77, 71 |
| Worst case, with read-ahead | 120 to 240 | 10.6, 11.5, 12.6 | 67, 61, 65 |

So the worst case missed 10 s on that machine. Its CPU time is 8 s on 8 idle cores, and a node of 21
shards rebuilds a third of the windows. Neither was measured, nor was a state large enough for 450,000
reads, which would need about 100,000 reads/s from the disk. A lower limit would shorten the worst case
and make a burst wait for checkpoints sooner.
