# Archived leaves are read by block, not restored by segment

## Problem

A read of one archived leaf restored its whole segment to the data disk, for up to 30 s. One `history` over 150 segments
filled the disks of four nodes, whose next WAL write stopped them. A read during an archive outage also reported its
segment as damaged, which started a backfill to the same disk.

## Options

| Option | Result |
| --- | --- |
| A quota for restored segments | Not built. It keeps 10 MB of transfer for each leaf, and a history larger than the quota thrashes. |
| Ranged reads through the local hashes file | Not built. It fetches the least, 2.4 KB, but only within the backup horizon, so older segments would need a second path. |
| Archive the hashes file too | Not built. It adds 25% to the archive. |
| An index of block offsets and hashes | Chosen. It adds 0.4%, and the segment's root verifies it. |

For leaves of 144 bytes, a cold read computes to 166 KB with blocks of 16 leaves, 50 KB with 64 and 48 KB with 256. A block
must fit in memory, so 64 is better for large leaves.

## Numbers

Twenty archived segments (194 MB) in a directory, test profile, on a shared machine. Bytes come from `/proc/self/io`, and
every leaf was checked. The versions ran one after the other, three times each, so the times are only indicative.

| Read | Version | Read | Written | Time |
| --- | --- | --- | --- | --- |
| One leaf of each segment, with the proof | 3582383 | 388 MB | 243 MB | 0.99 to 1.16 s |
| | blocks | 1.0 MB | 0 | 10 to 30 ms |
| | blocks, first read without indexes | 194 MB | 0.8 MB, to the archive | 0.66 to 0.72 s |
| All leaves, in pages of 2 MiB | 3582383 | 626 MB | 243 MB | 1.73 to 2.12 s |
| | blocks, the cache's default options | 400 to 405 MB | 0 | 1.98 to 2.28 s |
| | blocks | 208 MB | 0 | 1.39 to 1.51 s |

Nothing was timed on S3. A history needs two sequential requests for each segment there, so a page over thousands of
segments can still exceed a client's timeout. The prover would have to end such a page early.

## Other fatal reads

A checkpoint read the log's frontier through the blocking reader, and stopped the node if that failed. It now takes the size
and the root from memory under one lock. A failed restore left its temporary file on the full disk; it is now removed.

## Wrong guesses

- That the cache's defaults would do. They give new entries 3% of the capacity, so a read-ahead was evicted before its use.
- That the named pipe of the cancellation test would show the fault on 3582383. That version reads nothing from a file of
  length 0, so the test was checked by disabling the cancellation instead.
