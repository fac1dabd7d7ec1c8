# One WAL frame for each fsync

## Problem
The WAL's fdatasync is on the path of every write. Recovery must also tell a torn last write, which
is harmless, from lost durable data, after which the node must not vote until peers have helped it.

## Framing
| Option | Result |
| --- | --- |
| A checksum for each record | Rejected by reasoning. The sectors of one group commit can reach the disk in any order, so a valid record after an invalid one proves nothing, and every power loss would look like corruption. |
| One frame for each group commit | Chosen. Frame n + 1 is written only after frame n is durable, so any valid frame beyond the end of the chain proves corruption. |

Damage to the last frame alone still looks like a torn write. The runtime mark covers that case: it
names a position that the WAL then does not contain.

The frame's SHA-256 covers the previous frame's hash, so it is both the checksum and the chain
value. A random WAL id in each frame makes two WALs with equal records have different chains, and
stops a client's bytes from passing for a frame when recovery scans past a damaged one.

On open the last frame is written again before it is synced. After a failed fsync Linux marks the
pages clean, so a restarted process would read the frame from the page cache, sync successfully,
and still not have it on disk.

## Preallocation
5,000 syncs of 2,000 bytes on ext4, three alternating runs on a shared, busy AMD EPYC VM
(`log_benchmark` in the storage crate, with one constant changed for each variant).

| Variant | p50, us | p99, ms |
| --- | --- | --- |
| Append to a growing file | 505, 445, 312 | 1.55, 2.21, 0.66 |
| Overwrite segments zeroed in 4 KiB writes | 156, 175, 179 | 1.06, 1.52, 1.06 |
| Overwrite segments zeroed in 1 MiB writes | 162, 172, 138 | 0.92, 1.27, 0.34 |

Preallocation cuts the median by a factor of about 2.5. The p99 is dominated by other load.

Wrong guess: that large zeroing writes would leave large folios in the page cache and slow each
small overwrite. The last row shows no such cost, so the code no longer chooses a write size.

Segments are named by a counter, not by their first sequence number, so that the rename and the
directory fsync happen ahead of time on another thread. Released segments are renamed and reused
without zeroing, since their old frames have lower sequence numbers and do not link to the chain.
If no segment is ready, the current one grows: a slower sync is better than a stall.
