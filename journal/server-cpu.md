# The servers' CPU for a restore, a check and a write

## Problem
Release 0.3.0 uses 6 to 14 times the CPU that estimates from unit costs allow. A restore, a batched check and a batched write were each required to take half, with no change to a hash, a proof or a response.
**All three requirements are missed:** a restore takes about 0.8, and a check and a write are unchanged within the noise.

## Method
- [`server_cpu.py`](../experiments/server_cpu.py) runs five nodes on 8 CPUs of an otherwise idle VM, with Zipf keys and every answer checked. One build varies by up to 25% between runs there.
- [`request_cost`](../crates/replica/examples/request_cost.rs) runs one node's hints, proofs, encoding and state machines on one thread, with 2 million records. Its builds ran at the same time on one CPU of a busy host,
  which resolves about 2%. The host has no instruction counter. All builds printed the same digests of their hints, proofs and state roots.

## Each change
Microseconds in `request_cost`, for three runs of the restores and one of the writes. Changes in one row were not timed separately.

| Build | Hints | Proofs | Encoding | A write in an entry of 75 | A single write |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 830, 875, 775 | 1,006, 1,048, 932 | 172, 164, 147 | 12.4 | 19.2 |
| A, B and C | 365, 373, 362 | 888, 931, 884 | 126, 130, 122 | 12.2 | 19.6 |
| And D | | | | 11.8 | 18.9 |
| And E | 359, 368, 360 | 876, 924, 876 | 126, 132, 126 | 11.8 | 18.9 |

- **A, hints: 0.44.** A document's hints read its header and indirect grants, and the principal's own grant only if there is a group or a parent. That grant had cost a digest for each entry before it.
  Skipped records are not decoded, marks are sorted so that each bucket is decoded once, and the prefetch omits hashes and covers eight shards at a time.
- **B, proofs: 0.9.** A block is decoded straight into the padded messages of its hashes, a page is searched by key bits, and the filter's stage is queried once.
- **C, encoding: 0.78.** An entry's digest is computed only if its key is literal, a UUID is parsed once, and a bucket is not tried as an entry.
- **D, writes: 0.97.** The duplicate window's index is chained, so a removal does not access it. A changed page is searched by key bits, a header is overwritten in place, and commands are not copied.
- **E: 0.99, and up to 90 MB less for a node.** The cache of hot blocks has 4,096 lines instead of 32,768. Proofs do not prefetch the filter, and do prefetch a group's header.
- **Not in that program, and not timed alone:** a consistency proof reads 0.5 KB or on average 5 KB of its hashes file instead of 9.5. A leader's tick no longer reads the writes of every narrowed object, which was 3% of a burst's samples.

## The whole servers
`server_cpu.py`, three alternating runs. Microseconds of all five nodes for an operation. No call failed or got a wrong answer.

| | 0.3.0 | A to D | Ratio of the medians |
| --- | --- | --- | --- |
| A restore | 5,271, 4,194, 5,133 | 4,113, 4,098, 3,596 | 0.80 |
| Its p99, ms | 87, 35, 43 | 30, 34, 28 | |
| A restore, with a cache of 24 MiB | 7,575, 6,369, 8,419 | 5,044, 6,244, 6,144 | 0.81 |
| A check in a batch of 64 | 13.4, 13.6, 14.2 | 13.8, 13.9, 13.8 | 1.01 |
| A write in a batch of 256 | 94, 84, 94 | 82, 95, 93 | 0.99 |
| The largest node during the restores, MiB | 579, 566, 578 | 544, 537, 549 | 0.94 |

That build also has the other changes up to `d4674332`, such as the client's evaluator. E, and checks and writes with the small cache, were not measured this way.
A page's layout is unchanged, and so is its memory for a record: 36.5 bytes in `request_cost`. With the small cache, the kernel still caches the files, so no read waits for a device.

## Profiles beside the floors
Shares of all samples of five nodes on three CPUs of a busy host. Rounds weigh more there than on the idle VM, where the core threads have 23% of a restore, 31% of a check and 14% of a write.

| A restore in 0.3.0; the floor is 400 us | Share | Now, by the factors above |
| --- | --- | --- |
| Core threads: rounds and heartbeats | 26% | 26% |
| State proofs and their prefetch | 19% | 17% |
| Hints and their prefetch | 16% | 7% |
| Consistency proofs, half of it in 64 system calls | 7% | not timed |
| Encoding | 4% | 3% |
| TLS handshake, sockets, requests and sessions | 18% | 18% |

| A batched check before E; the floor is 1.2 us | Share |
| --- | --- |
| Core threads | 47% |
| State proofs, of which SHA-256 is a quarter | 17% |
| Their prefetch | 4% |
| Encoding, of which the connection's cache of hashes is 2% | 5% |
| Sockets, TLS, requests and sessions | 23% |

| A batched write after D; the floor is 16 us | Share |
| --- | --- |
| SHA-256 | 10% |
| Unpacking, searching and packing blocks | 15% |
| Copying, allocating and freeing pages and branches, with the prefetch | 17% |
| The log, the duplicate window and decoding | 10% |
| The rest of the apply threads | 8% |
| Core, client, WAL and checkpoint threads | 40% |

## What stands in the way
- **The floors omit cache misses.** They count about one hash or one copy for each step. A check reads an estimated 45 cache lines, and five nodes share one L3 cache. The same write took 6.7 us in `request_cost`
  on a quiet CPU, 11.8 beside other processes and about 14 in a node.
- **A batched check cannot reach half in the prover.** Proofs, their prefetch and their encoding are about half of the client threads, or a third of all CPU on the idle VM. The rest belongs to a batch's two requests and their rounds.
  One request for each batch, and fewer rounds, come first.
- **A restore** has no part left above a fifth. Hints from the proof's own traversal would save up to 7%, but leave after the round instead of during it, which costs a trip.
- **A write** needs its apply threads at a third. Decoding, the window and the log alone take about that, so no design of the tree suffices by itself.

## Not built
- **A pool of unpacked subtrees,** [built later](write-pool.md). By the profile it saves at most the second and third rows of a write, and half of the first. A block's first write and the packing at a checkpoint pay that again, which is every write once the data is far
  larger than the pool. The estimate is 0.65 to 0.75 for the benchmark, with 100 to 450 MB a node, and every reader of the tree would need to know the pool. [One record in each block](burst.md) had gained under 10%.
- **A prover without the verifier's query tracker, and a direct-mapped cache of sent hashes.** Each would save an estimated 2%, and the second costs bytes.
- **Bottom-up loading,** [built later](bulk-load.md). An import's records arrive as Raft commands with a state root after each entry, so it needs a new command or an offline build of snapshots.

## Wrong guesses
- The cache of hot blocks was expected to matter. Five nodes of one cell ran batched checks at the same time with 32,768 lines, with 2,048 and with none. A proof took 1.9 to 2.1 times its prefetch and encoding on each.
  A small cache stays for [very uneven keys](compact-state.md).
- Hashing was expected to dominate a cold proof. It is about a tenth of `request_cost`'s restore.
- D was estimated at 15%, from the shares of the functions that it shortens. It gains 3%. The likely cause is that the same cache misses now occur in other functions.

## Release 0.4.0
`923030d2` and 0.3.0 ran in turn on an otherwise idle AMD EPYC VM, each on one loaded cluster with a million records. The uncached rows have a cache of 12 MiB. No call failed or got a wrong answer.

| Scenario | Servers, us: now | 0.3.0 | Clients, us: now | 0.3.0 | Thousands/s: now | 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- |
| restores | 3171, 3185, 3252 | 4021, 4148, 4273 | 4411, 4063, 4176 | 4486, 4212, 4151 |  |  |
| checks | 11.8, 11.6, 12.0 | 12.2, 11.9, 12.8 | 13.4, 13.3, 13.7 | 15.1, 14.6, 15.7 | 600, 588, 579 | 570, 560, 524 |
| writes | 75.7, 68.3, 89.9 | 82.0, 76.8, 96.0 | 19.4, 16.4, 20.2 | 19.3, 15.9, 19.2 | 93.1, 98.3, 81.8 | 89.2, 94.8, 76.4 |
| single-checks | 487, 476, 516 | 504, 455, 545 | 233, 227, 244 | 256, 245, 281 | 8.3, 8.3, 7.9 | 8.5, 8.9, 7.6 |
| fleet-checks | 78.0, 77.3, 87.9 | 73.8, 66.4, 74.4 | 164, 158, 174 | 184, 169, 184 | 93.8, 92.0, 77.4 | 99.8, 111.6, 97.2 |
| shared-checks | 18.4, 17.1, 19.7 | 16.1, 14.2, 16.0 | 20.3, 18.6, 21.4 | 17.4, 15.8, 17.4 | 322, 351, 300 | 362, 404, 364 |
| mixed | 146, 122, 141 | 134, 108, 134 | 246, 209, 235 | 249, 206, 248 | 47.6, 57.9, 50.1 | 50.2, 63.5, 49.9 |
| fleet-writes | 266, 210, 265 | 266, 222, 273 | 224, 181, 223 | 237, 196, 239 | 25.2, 31.8, 25.4 | 24.8, 30.7, 24.0 |
| uncached-restores | 4850, 4444, 4450 | 5644, 5394, 5606 | 3691, 3567, 3553 | 4188, 3899, 3967 |  |  |
| uncached-checks | 16.7, 16.0, 17.1 | 17.3, 17.3, 18.1 | 13.8, 13.9, 13.8 | 15.5, 15.6, 15.6 | 444, 462, 440 | 419, 422, 404 |
| uncached-writes | 128, 130, 134 | 220, 229, 218 | 22.2, 22.7, 22.1 | 30.9, 33.2, 28.5 | 59.7, 57.0, 57.6 | 33.6, 30.4, 33.2 |

**Every requirement is missed, and single checks are slower than in 0.3.0**, from 1,000 clients and from 20. I did not find out why. The restores' p99 is 26 to 30 ms against 31 to 33.
The largest node holds about 1.5 times the memory, with the listing index. Earlier runs with other data sizes had ratios of 0.70 for a restore and 0.85 for a batched check; they were not repeated beside these.

The profile is from five nodes on three CPUs of a busy host, with 500,000 records:

| Share of the nodes' samples, % | A restore: 3,185 us, floor 400 | A batched check: 11.8 us, floor 1.2 |
| --- | --- | --- |
| Core threads | 25 | 26 |
| State proofs and their queries | 19 | 23 |
| Their prefetch | 6 | 7 |
| SHA-256 | 6 | 5 |
| The client threads' kernel time | 11 | 9 |
| Copies and allocation | 5 | 6 |
| Encoding | 3 | 5 |
| TLS, and the acceptor | 7 | 2 |
| Consistency proofs | 3 | 0 |
| Checkpoints, sessions, decoding and the rest | 15 | 17 |

No function has over 7%, and the sessions and the runtime are a part of the last row. So nothing in `service` or in the server's connections can halve either figure. The one change there was to [end idle renewals](goodput.md#where-the-capacity-went).
