# Hashing an entry in SIMD lanes

## Problem
[Batched writes](batch-throughput.md) must be as fast as in `3582383`. Hashing in SIMD lanes was estimated to save 10% of the apply threads' time.
**It makes them slower, and the requirement is still missed: `5e385e0` runs at 0.69 (0.68 to 0.82) times the required rate.** That range includes the earlier 0.76.

## Options
- **A, kept:** a UUID is packed and unpacked eight digits at a time, and the codec compares a record's key once, not twice. No stored byte changes.
- **B, rejected:** one traversal packs an entry's pages and collects the messages of all stale leaves and branches. They are hashed level by level in 16 AVX-512 lanes, and a second traversal stores the hashes. [The patch](../experiments/hash-lanes.patch) has A and B.
- **C, rejected:** larger entries and smaller blocks, with a `SATURATED_FACTOR_MAX` of 24 and a `BLOCK_WEIGHT_MAX` of 4. It gains nothing, so its cost in latency and memory was not measured.

## Results
Four alternating runs of 3 s on an otherwise idle VM, with the commands of [the script](../experiments/one_machine_benchmark.sh). No call failed or got a wrong answer.

The last column is the median of a single-threaded loop over the state tree alone. Each entry adds 75 grants to documents of a Zipf distribution, in one of 64 trees that start with 15,000 grants. All builds gave the same root.

| Build | Batched writes, thousands/s | Single writes, thousands/s | A write in the loop, µs |
| --- | --- | --- | --- |
| `3582383` | 144, 156, 161, 152 | | |
| `5e385e0` | 118, 107, 112, 103 | 31, 29, 31, 32 | 6.92, 7.05, 7.26, 6.86 |
| A | not measured | not measured | 6.86, 6.74, 6.88, 6.75 |
| A and B | 109, 102, 108, 100 | 31, 29, 29, 34 | 7.52, 7.52, 7.71, 7.71 |
| A, B and C | 106, 105, 108, 102 | | |

With C, the nodes use 3 to 8% less CPU time than with A and B at about the same rate, probably because the callers of the closed loop wait for appends.

## Wrong guesses
- On a shared machine with a load average near 100, A and B together made the loop 7 to 11% faster. The idle VM reversed that. The cause was not found; an entry's messages take an estimated 300 KB, which exceeds the L1 cache.
- Sixteen lanes were expected to cut the time of hashing to a third. The lanes alone still took 15% of the loop, and the remaining hashes 11%.
- Two interleaved SHA-NI lanes within each page gained 2 to 5% in most runs on the shared machine. They were not run on the idle VM.

## Not built
- A cache of recently written blocks with their inner hashes. [One record in each block](burst.md) removes all the work that it could save, and gained about 5%.
- A cheaper `Contention::record_progress`. On each tick, a leader visits up to 4,096 objects of each shard. One profile at 27,000 writes/s suggests 3 to 5% of all samples; a profile of a saturated burst does not show it.
