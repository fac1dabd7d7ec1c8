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

## Large writes and long histories

The limits above counted bytes and leaves, so three costs still grew.

**The window.** It is 131,072 leaves of any size, and a rebuild hashes every key in them.

| Option | Result |
| --- | --- |
| Store it with every checkpoint | Not built. 64 windows of 7 MB every 30 s are 15 MB/s, also for small writes. |
| Hash keys only for the newest leaves, whose keys fit | Not built. The request ids still need every leaf to be read. |
| Store it after each 48 MiB of leaves within one window, with a key counted as 64 bytes | Chosen. Single changes never reach that. |

The active segment had the same fault, so a start now takes all but its last 16 MiB from the stored hashes. Opening one shard after 32,000
writes of 1,000 changes (319 MB of leaves, in the page cache), alternately, in a build at `opt-level = 1` and a load average of 40 to 60 on 32 cores:

| Start | Runs, s |
| --- | --- |
| Without the stored window and hashes, as before | 20.9, 18.2, 18.7 |
| With them | 0.55, 0.41, 0.48 |

**The listing.** A replica listed its whole archive before it was active. Its watermark now records up to where the archive was complete,
so a start makes a fixed number of requests for each shard. The listing moved to its own thread. A lost object therefore no longer
delays `active`; it makes the replica `backfilling` once the listing has found it, as it always did in a running node.

**The scrub.** It verified a hashes file by reading the segment from the archive, and read the whole archive on each replica, so the
passes over local files grew apart without a bound. A hashes file is now verified against the segment's root by itself, and a pass reads a
limited part of the archive. Dividing the archive among the members was not built: it is wrong for members with archives of their own.
At full load an archive grows faster than the default limit reads it, so that part is a sample.
