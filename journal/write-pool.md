# A pool of unpacked changes

## Problem
A batched write was required to take half of 0.3.0's CPU on the servers, or 0.65 with the grant index. Three quarters of it was in the apply threads. For each entry they unpacked, hashed, packed and
copied every changed page, allocated every branch above it, and freed the old ones. [Local changes](server-cpu.md) had gained 3%.

**A write now takes 0.54 without the index and 0.93 with it, so the requirement is missed.** Beyond the cache it takes 0.30 and 0.97.

## Design
- **The pool** (`merkle/src/state/pool`) holds the recently changed part of a shard's tree in four arrays: branches of 80 bytes, records as the padded messages of their hashes, untouched packed nodes, and opened pages.
  An entry appends its paths. A version is the arrays' lengths and a root, so readers of older heads need no lock, and no node has an allocation or a reference count.
- **Hashes** are computed once for each entry, 16 at a time with AVX-512, and otherwise one after another from finished messages. The entry's log leaves and their parents are too, and the log no longer computes those parents again.
- **Packing** happens at 3 MiB and at a checkpoint, after the entry's results have left. It computes no node's hash and reads no stored page, because the pool shares the bytes of each page that it has opened.
  Pages, blocks and their stored bytes are as before.
- **The editor** resumes each descent from the last key's path, so sorted records build the tree from the bottom up. That serves a snapshot's copy and [a build](bulk-load.md), with no second mechanism.
- **The grant index's changes** wait for the end of their entry, and are then sorted and prefetched together.
- Smaller changes: each principal and each credential is hashed once, the window's buckets are prefetched, an object's removals form a chain instead of a B-tree, and a leader's tick no longer visits every narrowed object.

The arrays need unsafe code, in `allocator/src/append_vec.rs`. The safe alternative, one immutable layer for each entry, adds a dependent cache miss to each level of a proof, and was not built.

## Results
`server_cpu.py` on an idle AMD EPYC VM without AVX-512, in alternating runs. Microseconds of all five nodes for a write. No call failed or got a wrong answer. The builds without the index omit its one call in `grant_index.rs`.

| | 0.3.0 | Without the index | With it |
| --- | --- | --- | --- |
| `writes` | 85, 75, 81 | 45, 43, 43 | 75, 79, 74 |
| Thousands of writes/s | 90, 97, 93 | 109, 110, 111 | 89, 88, 91 |
| The largest node, MiB | 438, 445, 443 | 712, 714, 713 | 796, 784, 772 |
| `uncached-writes`, with a cache of 24 MiB | 207, 216, 219 | 61, 69, 65 | 209, 229, 197 |

With the index a write thus costs 1.7 times as much, where 1.3 is its limit. The last row flatters the pool, which is outside the cache's budget and larger than that cache.

With a pool of 2 MiB and the timeline's B-tree, at `4d399b3c`, a write took 55 and 56 us without the index, and a node 620 MiB. With the index it took 96 us at 1,000 KiB and 78 at 2,800 KiB, in one run each.
The steps were not timed separately on the idle VM, and the local host was too busy to resolve them.

| Share of all samples at `4d399b3c` | Without the index | With it |
| --- | --- | --- |
| SHA-256, and building the branches' messages | 17% | 23% |
| Descents and their prefetch | 8% | 9% |
| Unpacking blocks and pages | 4% | 9% |
| Packing them | 5% | 14% |
| Copies of memory, on all threads | 6% | 6% |
| The rules, the window and the log | 13% | 9% |
| Switching threads and locks in the kernel | 8% | 4% |

## What stands in the way
- **The index makes half of the writes cold.** Its key is the grantee's, which is uniform here. A cold write decodes, hashes and encodes the eight records of a block, and copies a page. No pool helps with that, and
  smaller blocks exceed the index's limit on space. It also fills the pool twice as fast, so the documents stay unpacked for half as long.
- **The threads that apply nothing take 15 us a write,** of the 40 that are required. Half of that is the core threads.
- The rest is flat. No function except SHA-256 and `memmove` has over 4%.

## Costs
- A shard that is written to holds up to 3 MiB, and its arrays have a quarter more capacity. That does not grow with the records, but a node with 64 busy shards has 270 MiB more.
- A cached page takes about the same memory, and its handle 24 bytes less. Its entries and its items now share one allocation.
- An entry waits while its shard is packed, for an estimated 5 ms in every 900 writes.
- A page merges with its sibling only if that is resident.

## Wrong guesses
- I estimated a third of the apply threads' time, and got 0.46 without the index. As before, the estimate counted instructions and one cache miss for each step.
- Sorted inserts were expected to speed up an empty spare's copy severalfold. It takes 47 MiB for each CPU second on a busy host, against 36 to 51 before. The editor is now about 8% of it, new memory 22%, and
  verifying the proofs 20%. Sending packed pages would save that verification and most of the bytes; it is not built.
- [Lanes had lost twice](hash-lanes.md), because they needed a copy of each message and a second traversal. The pool's records are already messages, and its arrays give the order. The idle VM lacked AVX-512, so their own gain is not measured.
- Prefetching the whole pool and its pages before packing exceeded the L2 cache. It now prefetches the branches, and the rest just ahead of its use.
