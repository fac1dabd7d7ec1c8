# One read for a proof from an old head

## Problem

A month of hashes takes 1.13 TB on a node, so a restored client's consistency proof comes from the disk. Its path touched one tile of each
of four tiers, at four offsets of the file, one after the other.

## Options

| Option | Result |
| --- | --- |
| Keep levels 8 and up in memory | Not built. It takes 16 KB a segment, 7.7 GB for 35 days. |
| A new layout with the upper path in each block | Not built. It moves every offset, so readers and repairs would need two layouts. |
| Read the 17 adjacent tiles of 256 leaves at once | Three reads remain. |
| **That, and the upper path in place of three levels of the tier-1 tile** | Chosen. Those levels follow from the fourth, so the file keeps its length. |

The siblings to the right exist only after the seal, so a file is rewritten once: 2.4 MB more for each 12 MB that the log writes. Earlier
programs take such a tile for damage, so nodes wait for format version 3.

## Measurements

`log_benchmark 3000000` evicts the segment's hashes before each of 2,000 proofs from random sizes, and reads `/proc/thread-self/io`. Three
runs each, at `opt-level = 1`, on a shared 32-core VM with a load average of 25 to 35. The first and third rows alternated; the times of the
last row are from later runs beside a build, and are not comparable.

| Design | Reads, mean (maximum) | Disk bytes, mean (maximum) | Time, us |
| --- | --- | --- | --- |
| Single tiles, as before | 3.9 (4) | 25,500 (167,936) | 307, 374, 775 |
| Adjacent tiles at once | 3.0 (3) | 22,500 (73,728) | 301, 290, 376 |
| And packed | 1.0 (1) | 13,800 (65,536) | 129, 162, 188 |
| And without the kernel's read-ahead | 1.0 (1) | 13,500 (16,384) | 200, 271, 328 |

The guess that one small read is one small disk request was wrong: the kernel sometimes read ahead up to 64 KiB. Hashes files now have
`POSIX_FADV_RANDOM`, and a read of a range of leaves requests its next tiles itself. Reads of directories and inodes were not measured, nor was a herd.
