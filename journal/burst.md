# Batched writes on saturated cores

## Problem
Batched writes must be as fast as in `3582383`, and [tuning](throughput.md) had reached 0.61 times that rate. **They now run at 0.64, so the requirement is still missed. No variant below meets it.**

## Method
Each table ran on its own VM with nothing else on it, with the command of [the benchmarks](../docs/reference/benchmarks.md#one-machine-beside-etcd). Figures are thousands/s in three alternating runs of 3 s, or 4 s in the last table.

The only profiles are from a shared machine with a load average of 60 to 600, so they give shares and no times. Apply threads had 64% of the nodes' samples, core threads 24% and client threads 7%.
In the apply threads, SHA-256 was 17%, zeroing new memory 6%, copying 6% and the page heap 5%. In `3582383`, SHA-256 was 16% of those threads.

## Variants of `17b37f2`
[One patch](../experiments/burst-variants.patch) has them.

| Variant | Rate | Cost |
| --- | --- | --- |
| `3582383` | 129, 150, 154 | A node takes 800 MB |
| None | 73, 87, 88 | 470 MB |
| A: rounds of writes 15 ms apart, and a leader that decodes no command | 82, 88, 95 | No [deferred revocations](deferred-revocations.md) |
| B: one record in each block, so that no neighbor is unpacked or hashed | 91, 86, 95 | 710 MB |
| C: pages in the global allocator, with purging off | 97, 95, 97 | The [heap's density](page-heap.md) |
| D: A, and appends 48 ms apart | 103, 100, 100 | The spacing widens from 24,000 writes/s in a cell |
| D, two apply threads, and signers that wait 50 ms for an entry | 115, 106, 113 | A node with more cores cannot use them |
| B, D, the global allocator and `--first-attempt-expiry` | 121, 122, 114 | 735 MB, and a canceled grant can follow a revocation |

The last row gives up the compact state and has almost no reissue, yet reaches only 0.8 times the required rate.

## Designs without those costs

| Build | Rate | 1,000 concurrent single writes |
| --- | --- | --- |
| `2d7c4fa` | 79, 83, 79 | 38, 36, 38 |
| E, F and G | 98, 93, 102 | 40, 42, 36 |
| Without E | 82, 84, 80 | |
| Without F | 100, 100, 95 | |
| Without G | 97, 99, 94 | |
| With appends up to 72 ms apart | 100, 97, 95 | |
| With two apply threads | 85, 108, 107 | |
| With purging off | 92, 100, 98 | |

- **E, kept:** above 50,000 writes/s in a cell, a leader whose threads wait for CPUs spaces its appends up to 48 ms apart. The median call fell from 197 to 165 ms.
  Unless there is a quorum delay, that leader also stops deferring revocations, so a contended grant with a timeout of at most 250 ms gets no help there.
  A single write to that cell can wait 24 ms longer for its append; its latency beside a burst was not measured. Below that rate nothing changes.
- **F, rejected:** fewer apply threads run while they wait for CPUs. It gained nothing, and caused a third more rounds.
- **G, rejected:** each apply thread reuses the page heap's blocks that it frees. It gained nothing.

F and G are [a patch](../experiments/apply-limit-and-heap-cache.patch).

## The result, at `015c222`

| | Batched writes | Batched checks | Single writes | Single checks | Checks beside writes | Client-side batching |
| --- | --- | --- | --- | --- | --- | --- |
| `3582383` | 119, 138, 158 | | | | | |
| `dddd2cd` | 91, 98, 110 | 515, 613, 583 | | | | |
| `015c222` | 76, 82, 102 | 463, 471, 452 | 23, 26, 29 | 93, 88, 83 | 48, 58 | 308, 305 |
| etcd 3.5.16 | | 394, 399, 228 | 21, 20, 24 | 46, 39, 38 | 24, 22 | 88, 81 |

The last two scenarios ran only twice. **This table does not confirm the gain of E:** 0.64 (0.59 to 0.65) overlaps the earlier 0.61 (0.56 to 0.66).
Commits since `87e5650` may have cost some. The spacing also grows with the fourth power of the rate, so a slower VM gets less of it. Neither cause was tested.

## Wrong guesses
- Packed blocks were estimated at 40% of the apply threads' time. B gains about 5%.
- Eleven signatures in a round seemed costly. At about 20 µs each, they are 1% of the nodes' time.

## Not built
- One version for several entries. Replicas would skip different heads, and could not sign each other's proposals. Larger entries have the same effect.
- Fewer reissues without an expiry on the first attempt. Over half of the calls still take a second trip, but that needs a new rule for late writes.
- Anything for batched checks, which still take two requests.
