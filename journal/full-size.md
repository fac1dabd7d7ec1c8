# The main job at its real size

## Problem

[Compact state](compact-state.md), [cold proofs](cold-proofs.md) and [the principal index](reconcile-cost.md) were measured alone, with at most 32 million grants.
This entry has the runs on machines of 8 cores and 32 GiB, whose disks hold 24 GB and a second volume of 8 GiB. The log's files were on that volume, and
leaves went to SeaweedFS on the load machines.

## Loading 333 million records into one cell

| Order of the documents | Leaves/s at the start | At 55 million leaves | State written by then | Dirty pages |
| --- | --- | --- | --- | --- |
| random | 160,000 | 75,000 | 68 GB | 2.1 to 2.9 GB, the limit |
| by key | 200,000 | 130,000, with the loader paused for 30% of the time | 28 GB | 0.3 to 0.8 GB |

In a random order each write dirties its own page, so the apply threads spent half of their time in checkpoints. `freshledger-bench load` now sorts. That
favors the size on disk, which was about 66 bytes a grant during the random load, with the WAL, and 52 after the sorted one.

**One thread archived 1.1 to 2.4 segments/s, and the load sealed 3.** The steady rate of 10,000 writes/s needs 0.15, so only a bulk load or the end of an
outage shows it. Three replicas that shared a bucket also uploaded the same segments at the same time: half of what the store received was a duplicate.
Four shards now archive at once, in a random order, which reached 4.4 segments/s. The last check of the archive and the raise of the watermark stay serial,
because the detection of an [outdated copy](archive-identity.md) relies on their order.

A node that lost half of its CPU to steal fell behind the closed-loop load, and then took one snapshot after another until the load ended. The others
did not wait for it, as designed, but the cell tolerated one failure less for that time.

## The first herds at 333 million records

One cell at `8b12a53` with two nodes down and a third of the headline's load, one run of 8 s each. The hosts stole 3 to 4.8 cores of a node. Times are p50 and p99 in ms.

| | Herd | Four bare trips | Failed |
| --- | --- | --- | --- |
| 16.7 million records | 121, 381 | 34, 93 | none |
| 333 million | 104, 377 | 32, 75 | none |
| with a cold log | 236, 1,622 | 117, 442 | none |
| with a fifth of the cache, and 2 GB for the kernel's | 432, 1,327 | 85, 273 | 1,473 check calls |
| 6 s after all three were ready from `kill -9`, with no cache | 1,090, timeout | 80, 267 | 17% of the restores, and most of the fleet's calls |

The cache held 48.4 bytes a record and the disk 52, and a node was 21.5 GiB resident under load. A restart took 6.4 to 9.0 s until ready, and about 33 s until the cache was warm.
