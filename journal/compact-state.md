# Compact state

Its sizes and limits are replaced: see [page-heap](page-heap.md) and [page-relocation](page-relocation.md).

## Problem
A node's share of a billion records is 333 million grants, on 32 GiB. A cached grant took 251 bytes in pages and 291 resident, so
a node cached a fifth of its data. It took 198 bytes on disk, and each write rewrote a 4 KiB page. The limits were 64 cached bytes
(goal 48), 56 on disk (goal 40) and a write amplification of 10 (goal 4), with no change to any hash or proof.

The information is about 30 bytes a grant: 18 for a UUID and a role, and a quarter of a document's digest and header.

## Method
`state_bench` now stores the ledger's own records, with the Pareto distribution of `freshledger-bench`. All runs have 8 million
grants unless stated. The machine was shared (load average 10 to 60) and has no instruction counter. So the builds ran side by side, three times,
and times are the median with the worst in parentheses. Differences under 20% are noise. Sizes are from one run each.

## Memory: how many hashes to keep
A block is a subtree with one stored hash. Smaller blocks cost memory, and larger ones cost hashing. A proof has four checks, and a batch one write.

| Layout | Cache, bytes a grant | Resident | Prove uniform, µs | Prove Zipf 1.5, µs | Write uniform, µs | Write Zipf 1.5, µs |
| --- | --- | --- | --- | --- | --- | --- |
| All keys and hashes, as released | 251 | 291 | 1.9 (2.0) | 2.2 (2.3) | 16.6 (17.1) | 12.4 (13.5) |
| Blocks of 12, no hot cache | 50 | 63 | 7.3 (8.5) | 5.7 (5.8) | 20.8 (22.8) | 16.4 (17.9) |
| Blocks of 8, hot cache | 59 | 74 | 5.1 (5.5) | 2.5 (3.2) | 18.3 (20.6) | 15.2 (17.6) |
| **Blocks of 12, hot cache** | 50 | 63 | 4.8 (6.5) | 2.9 (3.0) | 20.6 (20.8) | 15.1 (15.1) |
| Blocks of 16, hot cache | 45 | 58 | 7.1 (7.1) | 2.8 (3.2) | 19.0 (23.3) | 16.1 (18.6) |

The resident size includes the process's fixed part: with 32 million grants it is 60 for blocks of 12. Blocks of 8 miss the limit, and blocks of 16 slow cold proofs most.
With Zipf 0.9 the kept layout proves in 5.6 µs (6.7) against 2.9 (3.0), because most of that traffic is cold.

The hot cache helps uniform traffic too, since each check also proves an absence among the few account records.

Not built:

- **Whole packed pages, expanded on use.** Hashing 80 records takes an estimated 20 µs, and with Zipf 0.9 over 250 million
  documents a hot set of 3 GB would get under half of the reads.
- **A table of principals.** It would make the size independent of the ids, but adds a cache miss for each record and a second durable structure.
- **Hashing a proof's blocks in 16 lanes.** SHA-256 is most of a cold proof's extra time, so this is the next step.

## Disk: slots and patches
Bytes a grant, for blocks of 12. The steady state follows 1.2 million uniform writes, except in the first two rows, which had 200,000.

| Layout | After loading | Steady | Amplification, uniform | Zipf 0.9 |
| --- | --- | --- | --- | --- |
| As released | 198 | 204 | 20.4 | 15.6 |
| Packed, one page in each slot | 65 | 69 | 20.0 | 15.5 |
| Pages share slots | 43 | 63 | 16.3 | 12.7 |
| And patches of up to 255 bytes; a slot's pages move once 1/4 of it is obsolete | 43 | 57 | 5.5 | 3.5 |
| **The same, at 1/16** | 43 | 56 | 5.6 | 3.5 |
| The same, with patches of up to 160 bytes | 43 | 58 | 7.4 | 4.7 |

A patch is a byte difference that the store computes, so the tree knows nothing of it, a miss stays one read, and a repair can rebuild the slot's
bytes from the page. A log of changed records would need the old values for that. A patch needs the old page in the cache; otherwise the page is written whole.

## A miss and a restart
A load checks a CRC-32 and hashes the branches between about 10 blocks, instead of every record. The block hashes bind the page to its parent, so a stale or
misplaced page still fails. Someone who edits the records and the checksum is found by the scrub, and by any client that verifies a proof.

With a cache of 80 MiB and the kernel's cache emptied, a uniform check took 37 µs of CPU at 0.74 reads, against 53 µs at 0.95. Most of that is
the kernel's I/O path. The warm-up took 10 to 27 µs of CPU a page in file order, against 42 in key order with one read for each page.

## Wrong guesses and limits
- I expected pages to be 69% full. They are about 55% full, because large documents leave small siblings. That is why pages share slots.
- Sharing alone was expected to halve the amplification. It saves a fifth.
- Shorter patches were expected to save disk space. They cost some, since pages leave their slots sooner.
- Writes raise the resident size, from 60 to 78 bytes a grant at 32 million grants. Patches explain about 2, and the hot cache 3. The rest was not attributed; the
  allocator's size classes are the likely cause. That extrapolates to about 25 GiB for a node, which was not run.
- Ids that do not pack miss the limits: 36 such characters take 73 bytes in the cache, so 333 million of them do not fit in the default cache.
- The steady size on disk is at the limit, and above it if every grant has its own leaf index (61) or an email address (65). Those two were measured at 1/4.

## Sizes by kind of id

The data set has 8 million grants in documents of 4 on average, with the distribution of `freshledger-bench`. Every proof is
verified and its answer compared. Sizes are bytes a grant, from one run each.

```sh
cargo build --release -p freshledger-storage --example state_bench
options="--records 8000000 --shards 4 --threads 4 --cache-mib 4000 --operations 600000"
target/release/examples/state_bench $options --shuffled load /tmp/state-bench
target/release/examples/state_bench $options run /tmp/state-bench
```

| Principals | Option | In the cache | Disk after loading | Disk after 1.2 million writes |
| --- | --- | --- | --- | --- |
| UUIDs | | 46 | 43 | 44 |
| UUIDs, each granted by its own write | `--aged` | 50 | 47 | 49 |
| email addresses of 28 characters in one domain | `--ids email` | 46 | 43 | 44 |
| 36 random printable characters | `--ids opaque` | 61 | 61 | 64 |

With 100 million grants to UUIDs, the process had 57 resident bytes a grant after the warm-up, and 67 after 9 million writes.

A write changes 202 bytes of keys and values. Write amplification is 7.8 for uniform traffic, and 4.9 for Zipf traffic with an exponent of 0.9.

Plan for **the used cache + 20 bytes a grant + 2 GiB** for a node. The cache's memory stays at its peak.
The second term is for branches, page handles, patches and their old versions, so longer
ids raise it. The 2 GiB is what a write burst adds:

| Use | Memory |
| --- | --- |
| Duplicate windows | About 7 MB a shard |
| Raft entries that a lagging peer needs | Up to 256 MiB |
| Older versions that await a certificate | About 10 KB a write, up to 20 MB a shard |
| Freed memory that the allocator keeps | About 800 MB |
