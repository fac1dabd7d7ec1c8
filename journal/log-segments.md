# Log segments, tiles and the disk budget

Restoring a whole segment for an archive read is replaced: see [archive-reads](archive-reads.md).

## Problem
A herd asks for 768,000 consistency proofs from arbitrary old sizes, every write needs an inclusion
proof near the end of the log, and a node's logs grow by 864 million leaves a day at full load.
Memory must stay bounded, and a flipped bit must cause a refusal, not an invalid proof.

## Which hashes to store
Mean time of a consistency proof from a uniformly random old size, from the page cache, in us.
Three alternating runs of `log_benchmark` on a shared AMD EPYC VM with a load average above its core
count. Each proof was compared with one from a tree in memory.

| Layout | Bytes a leaf | 1 million leaves | 10 million leaves |
| --- | --- | --- | --- |
| Every node (not built) | 64 | | |
| Every fourth level (`experiments/compact-log-tiles.patch`) | 35.4 | 10.9, 12.5, 11.7 | 15.5, 17.6, 16.7 |
| Level 0, and every level from 4 up (chosen) | 37.3 | 7.6, 7.2, 7.6 | 12.3, 13.1, 15.8 |

Recomputing three levels of a tile costs up to 11 hashes. The lowest tier holds 15/16 of all tiles,
so only there is the space worth that time. The chosen layout takes 5% more disk and 35% less time
at 1 million leaves.

The aim was 5 us, and it is missed. A proof at 1 million leaves makes up to three reads, which miss
the CPU's caches, and computes about 20 hashes, half of them for the right edge of the new tree. At
10 million leaves most proofs also open and close a file, since a shard keeps 16 hashes files open.
Keeping levels 4 and up of the newest million leaves in memory would save two reads for 4 MiB a
shard. That was not built: at full load it covers only heads from the last 37 minutes, and a
restored client's heads are older.

An inclusion proof of a recent leaf takes 0.3 us, from memory. Hashing and appending a 144-byte
leaf takes 0.55 us, and reading and checking one 0.35 us.

## Segment size
With 2^20 leaves a segment there would be fewer files, but a new replica starts at a segment
boundary, and a restart verifies the whole active segment. At 2^16 leaves, opening a log takes 8 to
30 ms, and the segment roots cost 72 bytes of memory for each 65,536 leaves.

The first plan was to start a rebuilt log from a frontier. Copying all segment roots instead costs
40 bytes a segment, and lets backfill, scrub, upload and download share one check that needs no
peer: hash the leaves and compare with the root.

Segment files are a deterministic function of their leaves. So a repair overwrites a file in place
while readers and the appender use it, and five replicas can share one archive object.

## Lowering the 35-day budget
The hashes of 35 days take 1.13 TB on a node at full load: 970 GB of leaf hashes, and 16% for upper
levels, leaf offsets and checksums. No option below was adopted.

| Option | Why not |
| --- | --- |
| Keep only level 4 and up | A proof from an odd size m contains the hashes of leaves m - 1 and m. At 470 writes/s a shard, nearly every size is a head. |
| Clients store their frontier | The server still needs every right child, and there are as many of those as leaves. |
| Issue heads only at multiples of 16 | A write waits for 15 more, or the log is padded, which adds leaves. |
| Truncate hashes | Weakens P3. |
| Drop the upper levels and offsets of old segments | Saves at most 14%, and a proof from an old head would hash up to 65,536 leaf hashes again. |
| Keep each segment's hashes on three of five nodes | Saves 40%, but with a zone down a single copy may remain, and 40% of a herd's proofs would need a round trip to a peer. |

An operator who restores only newer backups lowers `backup_horizon_days`. Older heads still get
proofs, from the archive.

## Archive reads
Ranged reads would fetch less for one proof, but each would need its own verification path. A read
restores the whole segment instead, about 10 MB, and the next retention pass removes it again.
`changes` and `audit` read whole segments anyway. That was wrong; [archive-reads.md](archive-reads.md) replaces it.

## Wrong guesses
- The first benchmark assumed that a read with `RWF_NOWAIT` always succeeds on data written seconds
  before. Up to 47 of 10,000 range reads did not, so it now falls back as a node does.
- The first S3 test failed with status 500. Neither a missing bucket nor the volume limit was the
  cause: SeaweedFS accepts connections about 15 seconds before it accepts data.

## Figures of the first release

Measured for the first release, three runs each, on a 32-core AMD EPYC VM with ext4. It was shared, with a load average of about 50,
so the times are pessimistic.

| Work | Median | Worst |
| --- | --- | --- |
| Consistency proof from a random size, page cache, log of 1 million leaves | 7.6 us | 7.6 us |
| The same, log of 10 million leaves | 13.1 us | 15.8 us |
| Inclusion proof of a recent leaf | 0.28 us | 0.28 us |

A proof from a size whose hashes are in no cache took 1 read and 13.5 KB from the disk on average, and at most 16,384 bytes, in three runs
of 2,000 proofs on a log of 3 million leaves.

[Benchmarks](reference-runs.md#storage) has the times of a restart and a rebuild on separate machines.

A restart with the longest possible replay, 64 full duplicate windows and an empty page cache took
10.6 to 12.6 s and 61 to 67 CPU seconds, at a load average above 120.

```sh
cargo run --release -p freshledger-storage --example log_benchmark 1000000
```

## Disk budget of a node

For one node of a 15-node cluster at 30,000 writes/s, which stores 864 million leaves a day, with
leaves of 144 bytes:

| Data | Bytes a leaf | A day | Local disk |
| --- | --- | --- | --- |
| Leaves | 148 | 128 GB | `local_leaves_mib`, plus 128 GB for each day of archive outage |
| Hashes | 37.3 | 32 GB | 1.13 TB at 35 days, 225 GB at 7 |
| Segment roots | 0.0007 | 0.6 MB | Kept forever, and in memory too: 0.35 GB of memory a year |
| WAL | | | At least 4 KiB for each sync. Up to about 512 MiB, plus up to 256 MiB of recycled segments |

State pages come on top of this.
