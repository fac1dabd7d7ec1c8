# Throughput on saturated cores

## Problem
Batched writes must be as fast as in `3582383`, and the goals beside etcd are in [the benchmarks](../docs/reference/benchmarks.md#one-machine-beside-etcd).
Neither had been measured since the [compact state](compact-state.md) and the [account filter](account-filter.md). At `8b12a53`, batched writes ran at 0.54 times that rate.
**These changes reached 0.61, so the requirement is missed, as are all four goals.** [Later designs](burst.md) have their own entry.

## Method
The commands are those of the benchmarks, in runs of 3 to 5 s. Each table ran on its own VM with nothing else on it, unless a row says otherwise. VMs differed by up to 20%.
Figures are thousands/s for each run. Profiles are from a shared machine with a load average of 100 to 700, without LTO.

## Kept

| Build | Single checks | Batched checks | Single writes | Batched writes |
| --- | --- | --- | --- | --- |
| `3582383` | | | | 145, 162, 150 |
| `8b12a53` | 57, 61, 60 | 232, 223, 230 | 30, 29, 30 | 75, 87, 84 |
| A, B and C, on another VM | 114, 111, 113 | 537, 528, 540 | 30, 32, 30 | 81, 87, 84 |

- **A: an id's length is checked before its allocation.** The response encoder tries to decode each proven value as an entry. A bucket of the account filter looked like an id of any length,
  and Borsh zeroed up to 1 MiB for it. That was a third of the client threads' samples with 1 million records, and absent with 500,000. Short varints also got a fast path.
- **B: [precomputed tables](signature-verification.md#precomputed-tables)** for signatures.
- **C: an edit derives each digest once,** and a scan derives none outside its range. It shows no gain here, but that row also has the new page heap, which costs some.
- **D: a burst's appends are up to 24 ms apart,** above 50,000 writes/s in a cell. The fleet's rate is a fifth of that. The next table has the gain of a fixed spacing.
  The rule itself was not alternated with its parent: the ratio to `3582383` was 0.67, 0.61 and 0.63 with A to D, against 0.52, 0.54 and 0.56 before.
- **E: a page's items are resized in place, and F: its branches are hashed in one pass.** In `apply_cost node` on the shared machine, a write in an entry of 256 took 19.7, 20.6 and 21.0 µs before,
  19.3, 19.4 and 20.6 with E, and 18.5, 19.4 and 19.4 with both. That is close to the noise.

A, B and C were not timed separately.

## Variants of batched writes
[One patch](../experiments/apply-variants.patch) has them. It includes E.

| Variant | Rate | Decision |
| --- | --- | --- |
| None | 70, 80, 82 | |
| Appends 20 ms apart | 99, 99, 88 | Became D |
| Appends 50 ms apart | 103, 105, 89 | Little more, for a much longer wait |
| A cache of edited blocks with their hashes | 71, 78, 72 | Slower |
| A write unpacks its blocks before it reads them | 78, 85, 80 | Within the noise |
| Pages in the global allocator, not in their heap | 84, 88, 83 | A billion records need the heap's density |
| Two apply threads | 69, 81, 83 | No gain, and over three times the signatures |
| For diagnosis, `--first-attempt-expiry` | 98, 106, 83 | Reissues still cost throughput at a latency of 200 ms |

The cache and the early unpacking together failed the state machine's tests and all three runs. The likely cause is a cached block that is unpacked but not changed, so that its ancestors are not linked again.

[Appending once a tick while the state machine is busy](../experiments/busy-state-machine.patch) gave 85, 89 and 92 against 81, 87 and 84. D gains more, and does not make writes wait for a slow leader's disk.

## The result, at `87e5650`

| | Single checks | Batched checks | Single writes | Batched writes | `load`, records |
| --- | --- | --- | --- | --- | --- |
| `dddd2cd` | 69, 83, 89 | 534, 559, 613 | 20, 21, 25 | 82, 91, 101 | 312, 347, 356 |
| `87e5650` | 82, 101, 104 | 456, 505, 512 | 22, 27, 26 | 65, 83, 82 | 304, 384, 368 |
| `3582383`, on another VM | | | | 138, 152, 135 | 284, 432, 402 |
| `87e5650`, on that VM | | | 29, 29, 30 | 85, 85, 89 | 376, 372, 353 |

`87e5650` loads documents in key order, and the releases do not.

## What remains
A batched write costs the five nodes about 92 µs of CPU, against 56 in `3582383`. Two thirds of it is in the apply threads. Their profile before D was flat: SHA-256 20%, copying 9%, the page heap 6%
and the duplicate window 4%. Unpacking, hashing and packing blocks is an estimated 40% of those threads' time, so even without all of it the ratio would be about 0.85.

Not built: keeping a dirty page unpacked until its checkpoint, which trades memory for that time. Hashing a block in 16 lanes would save an estimated 3%, since a block has about nine records.

A batch of 64 checks still takes two requests, because some check nearly always needs a group. Only a restore has follow-ups.

## Wrong guesses
- Contention on the cache of hot blocks seemed to explain the slow checks. A call graph showed A instead.
- A burst's backlog was expected in the apply queues, where the leader could see it. Holding appends for it gained only 5%.
