# Torn writes of 4 KiB blocks

## Problem
WAL frames were aligned to 512 bytes, but the kernel writes whole 4 KiB blocks. If a power loss destroys the block being
written, up to seven acknowledged frames go with it, and replay takes that for a torn last write. This was found by
reading, and tests that destroy each changed block confirmed it. No real device was made to tear a block.

| Write | What a torn block destroyed | Now |
| --- | --- | --- |
| a WAL frame | earlier frames, in silence | frames fill whole blocks |
| the rewrite of the last frame at a start | that frame, although acknowledged | the segment is replaced atomically |
| an append to the leaves, the roots or the page index | the checkpoint, so the node discarded the shard | a `.tail` file holds the partial block |
| a transfer of the active segment | the same | equal blocks are not written |
| a state page, a checkpoint record, the mark | nothing: a whole block, a rename, and memory | unchanged |

## Options
- A copy of the last frame behind the original would avoid rewriting 4 MiB at a start. It fails when the original is the
  first frame of the first segment, which replay must find.
- Padding the leaves is impossible: the file is the archived object, and is equal on all replicas.
- Tails inside the checkpoint record would need no further fsync, but release 0.1.0 could not open that record. Separate
  files cost up to four more fsyncs for each checkpoint, and two more if it seals a segment. No write waits for them.
- Wrong guess: replacing `roots` atomically is simple and cheap. By the disk budget, at 30,000 writes/s it would
  rewrite over 100 GB a day after one year. It uses a tail too.
- Wrong guess: one 4 MiB write is the way to copy a segment. Linux then cached it in large folios, and `write_bytes` in
  `/proc` rose to 436 KB for each sync. Segments are now written one block at a time.

## Cost
5,000 syncs of one record, on ext4 in a shared VM with a load average of 35 to 60 on 32 cores, in the development profile.
Nine alternating runs; the latency is the median of their p50, with its range.

| Record | WAL bytes, before and after | Dirtied bytes | p50 before, us | p50 after, us |
| --- | --- | --- | --- | --- |
| 200 | 512, 4,096 | 8,192, 4,096 | 150 (125 to 288) | 164 (118 to 296) |
| 2,000 | 2,560, 4,096 | 10,235, 4,096 | 174 (128 to 273) | 187 (108 to 297) |
| 20,000 | 20,480, 20,480 | 24,743, 20,480 | 178 (130 to 323) | 188 (154 to 345) |

The medians are 6% to 9% higher, which this noise cannot separate from no change. Opening the WAL takes 20 ms instead of 2.

With `freshledger-bench writes --rate 3000 --records 20000 --duration 40s`, the largest WAL directory grew from 37, 45
and 45 MiB to 129, 181 and 233 MiB. The p50 of a write was 17.2, 8.1 and 6.7 ms before, and 10.9, 5.2 and 4.3 ms after;
other load dominates those. Above about 4,400 syncs a second, the WAL reaches 512 MiB within a 30 s cycle, so
checkpoints come earlier.
