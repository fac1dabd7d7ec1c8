# Tuning proofs and updates of the state tree

## Roofline

`experiments/interleaved-sha256`, three runs on a shared AMD EPYC virtual machine:

| Operation | ns |
| --- | --- |
| Two-block SHA-256, one dependent chain | 92 to 97 |
| Two chains, alternating calls to `sha2` | 59 to 67 |
| Two or four chains, interleaved with SHA-NI intrinsics | 66 to 102 |
| Dependent load from 1 GiB, without huge pages | 313 to 368 |

A check in a batch of four expands about 19 nodes. Verifying it serially takes at least 1.8 µs. Proving it
takes an estimated 8 to 10 dependent cache misses. A write needs about 22 hashes (2 µs), the same
misses and a 6 KB copy: about 6 µs.

## Changes

`state_bench --records 8000000 cpu`, uniform keys, four checks a proof, one write a batch. Each row adds
one change. The binaries ran side by side three times; figures are the median and, in parentheses, the worst,
in ns. Differences under 10% are within this machine's noise.

| Change | Prove | Verify | Write |
| --- | --- | --- | --- |
| First version | 4,613 (5,495) | 4,259 (5,270) | 12,118 (13,790) |
| Mask keys in a plain loop; `array::from_fn` was not vectorized | 4,404 (4,508) | 4,219 (4,233) | 12,759 (13,290) |
| Pad two-block messages directly, without the streaming hasher | 4,439 (4,783) | 3,514 (3,555) | 10,656 (11,708) |
| Child links inside a page, instead of a search at each level | 3,794 (4,660) | 3,447 (4,194) | 10,726 (12,579) |
| A sibling hash follows its branch, so a path is one loop | 3,089 (3,321) | 2,784 (2,967) | 11,277 (11,697) |
| Descend for up to 16 objects in turn, so that their misses overlap | 1,985 (2,034) | 2,815 (2,849) | 11,347 (12,128) |
| Linear search of a page for reads, whose loads overlap | 2,689 (2,713) | 2,935 (3,006) | 10,836 (12,188) |

The last change does not touch proving. Its row shows the noise: with Zipf keys the same two binaries
measured 2,423 and 2,067.

Together, at 16 million records and a load average near 100: proving went from 6.7 to 2.6 µs, verifying from
4.7 to 2.8 µs, and a write from 16.2 to 13.9 µs.

## Wrong guesses and failures

- I expected proving to be bound by memory alone. A tree that fits in the CPU cache still took 1.8 µs a
  check, which pointed to the traversal: it filtered the queries and jumped on a random key bit at each
  level. The fix changed the proof's byte order.
- Hand-interleaved SHA-NI was no faster than alternating library calls, which the CPU overlaps by itself.
- Overlapping the descents of a batch of 1,024 writes gained nothing (9,086 ns before, 9,946 after), and was removed.
  It also gained nothing for a proof of one object, which now skips it.

## What remains

- Verification is 1.6x its serial floor. Alternating the hashes of independent paths could save at most
  0.6 µs a check, or 0.15 ms a restore, less the cost of scheduling them. Hashing 16 nodes at once came later
  (`read-path.md`).
- A write is about 2x its estimate, with a flat profile: hashing 14%, the allocator 15%, the descent 7%
  and copying 6%. A single uncached page read costs more than all of that.
