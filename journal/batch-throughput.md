# Less work for batches of checks and writes

## Problem
[Batched writes](burst.md) ran at 0.64 times the rate of `3582383`, where 1 is required, and batched checks at 0.77 times that of `dddd2cd`.
**They now run at 0.76 and 0.91. The requirement is still missed, and the roofline below does not forbid it.** All goals beside etcd are missed too.

## Method
Each table ran on its own VM with nothing else on it, with the commands of [the script](../experiments/one_machine_benchmark.sh), in alternating runs of 3 s.
Figures are thousands/s. No call failed or got a wrong answer.

## Batched checks
The second request is not the regression: `dddd2cd` also takes 1.96 requests for a batch of 64. Two costs are new.

- Each check read a bucket of the [account filter](account-filter.md) on its document's shard. The connection's cache saved the bytes, but the node still proved and encoded them, and the client hashed them.
- A packed block that misses the cache of hot blocks is unpacked and hashed. That is 10% of the client threads' samples.

| Option | Decision |
| --- | --- |
| A batch reads all marks on a few shards, as a restore does | Not built. One unavailable shard would fail the checks of other shards. |
| **A: the client keeps the proven buckets, under the filter's hash** | Kept. Every proof of a document already holds that hash. `filter_cache.rs`, since deleted with the account filter, had the argument. |
| A node proves its cell's memberships under the first certificate | Not built. It changes the wire format. The profile suggests a gain of 25 to 40%, which would not reach 3 times etcd. |

A costs a client at most 1,024 buckets, about 600 KB. After a deletion or suspension, the checks that relied on the old filter repeat their first step.
The cache is used again after 16 proofs with one hash. The benchmark's filter never changes, so it shows the whole gain and none of that cost.
The broken variant `StaleFilterCache` omits the comparison of the hashes, and the simulator then reports an allow for a deleted account.

## Batched writes
Apply threads take 78% of the nodes' time. The core threads take 11%, not the 24% from before appends were spaced. A fifth of that sends frames to peers.

- **B:** one traversal hashes and packs a page, and copies each unchanged subtree as a whole. Before, two traversals visited every block.
- **C:** a write unpacks its header's block before it reads, and a revocation does not search for its entry again. Before, one block was decoded up to four times.
- **D:** removals in the timeline and prefixes in a page are compared as words.
- **E:** a thread stays at one arena of the page heap for 32 allocations, and heap headers and request ids are prefetched. A connection finds its heads and cached hashes with fewer cache misses.

In a loop over 40 state machines on a busy machine, B and C together cut a write in an entry of 75 from 10.0 and 10.2 µs to 8.0 and 7.9. D and E were not timed by themselves, and the tables show no gain of E.

| Build, with frame pointers | Batched writes | Batched checks | Single writes |
| --- | --- | --- | --- |
| `3582383` | 99, 108 | | |
| `0f44bd1` | 65, 66 | 381, 386 | |
| A to D; only A concerns checks | 84, 80 | 430, 459 | 22, 20 |
| With two apply threads | 82, 80 | | |
| With two apply threads, and signers that wait 60 ms for an entry | 95, 78 | | |
| With appends 64 to 80 ms apart | 79, 78 | | |
| With appends 12 ms apart below a burst | | | 22, 20 |

## The result, with A to E

| | Batched writes | Batched checks | Single writes | Checks beside writes |
| --- | --- | --- | --- | --- |
| `3582383` | 128, 149, 145 | | | |
| `dddd2cd` | | 630, 590, 595 | | |
| A to E | 103, 113, 106 | 615, 540, 538 | 32, 30, 28 | 58, 63, 62 |
| The same with a `BLOCK_WEIGHT_MAX` of 4, not 12 | 104, 107, 107 | 620, 630, 610 | | |
| etcd 3.5.16 | | 385, 405, 364 | 21, 24, 26 | 25, 28, 35 |

Smaller blocks remove the rest of the checks' regression, and do nothing for writes. They are rejected because each block holds 64 bytes of hashes:
a cached grant would take an estimated 60 bytes instead of 46, which a billion records cannot afford.

## Roofline of a batched write
`3582383` spends 54 µs of CPU on a write, over five nodes. This version spends 73: about 16 outside the apply threads, and 11.4 in each replica's. Parity needs 7.6.

| Estimated least work of a replica for a write, in an entry of 75 | µs |
| --- | --- |
| About 33 hashes at [60 ns](state-tree-tuning.md#roofline): a block's digests, leaves and branches, the path above it, and the log | 2.0 |
| 0.6 pages read from memory and written to it, at 10 GB/s | 0.5 |
| Decoding and encoding nine records | 0.5 |
| Copying and freeing branches | 0.3 |
| Decoding the command, the duplicate window and the log's files | 1.0 |
| Sum | 4.3 |

That is 38 µs a write, or 1.4 times the rate of `3582383`. So the goal of 1.6 is beyond this layout, and the requirement is not.
The apply threads' profile is flat: SHA-256 14%, copying 11%, the page heap 6%, the duplicate window 5%, copying branches 4% and the log 4%.

Not built: hashing all blocks of an entry level by level in SIMD lanes, and keeping recently written records in blocks of their own. Each would save an estimated 10% of the apply threads' time.
Over half of the calls still take a second trip, for an estimated 1% of the grants. Removing it needs a weaker rule for canceled grants.

## Wrong guesses
- The groups' request was taken for the regression of batched checks.
- Larger entries were expected to help single writes, whose entries hold one or two commands. They changed nothing.
