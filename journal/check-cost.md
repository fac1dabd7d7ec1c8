# The cost of checks in batches

## Problem

Checks in batches of 64 took about 9 us of server CPU each, against 2.1 us for a proof, and left two of the
nodes' 8 cores idle ([round-cost](round-cost.md)).

## Method

A shared 32-core AMD EPYC VM at a load average of 20 to 40, with 1 million records, 8 cores for the nodes and 12 for
the clients. Separate runs differed by a factor of two. A temporary build therefore switched settings every
100 ms in all processes. Each figure is the median over 25 or 30 cycles of the rate relative to the same cycle's
baseline, and is uncertain by about 3%. There is one figure for each run.

## Each change by itself

| Change | Gain |
| --- | --- |
| A: prefetch 32 reads and prove them, instead of prefetching the whole request | 3%, 0% |
| B: prefetch one path for each read, without the header's and the credential's | 0%, 1% |
| **A and B (kept)** | **8%, 8%** |
| **The allocator's [thread cache](apply-cost.md) (kept)** | **6%** |
| Answer a large request in parts of 96 reads | 4% |
| The same with 128 reads, and with 64 | 5%, 6%, -2%, 2%; 5%, 4% |
| Prove during the round, for shards whose newest size the client already knows | 6%, 0%; on top of the parts 2%, 5% |
| Verify the parts in parallel | 1%, -1%, 2% |
| Filter the active queries without branches | -3% |
| No spacing between rounds | 1% |
| Requests of at most 256 reads, up to six unspaced | 0% |
| A fast path for ASCII identifiers | -1% |

We do not know why A and B gain only together. A log reader also no longer clones the log's `Arc`, which was 1% of
the nodes' samples and was not timed.

## Not kept

- **Parts** (`experiments/split-responses.patch`). Every response earns hedge budget and gives a latency sample, so the
  client's hedging would have to change too.
- **Proving during the round** wastes the proof of each shard that is written meanwhile, which is when CPU is scarce.
- **Reading a group in the first step** needs to know the group. A cache would have to hit for all of the five or so
  group checks of a batch to save its second round. It was not built.

## Beside etcd

The default data set of 2 million records, in runs of 4 or 6 s at a load average of 16 to 59. The builds alternated.
"After" also has the [cheaper apply](apply-cost.md). No answer failed or was wrong.

| | Before | After |
| --- | --- | --- |
| Batched checks, thousands/s | 356, 454, 593, 679 | 462, 483, 719, 698 |
| Their server CPU, us | 12.2, 11.5, 9.5, 9.0 | 9.3, 9.4, 7.4, 8.0 |
| Writes, thousands/s | 40.9, 40.6, 35.0, 38.7 | 46.0, 44.5, 45.1, 49.4 |
| Their server CPU, us | 163, 159, 186, 173 | 142, 139, 140, 132 |

| Thousands/s, after | Freshledger | etcd 3.4.16 | Ratio |
| --- | --- | --- | --- |
| Batched checks | 462, 483, 719, 934, 783 | 272, 253, 353, 271, 238 | 1.7, 1.9, 2.0, 3.5, 3.3 |
| Writes | 46.0, 44.5, 45.1, 53.0, 48.3 | 15.6, 19.0, 12.9, 22.6, 25.9 | 2.9, 2.3, 3.5, 2.3, 1.9 |

The high ratios are runs in which etcd was disturbed: on a quiet machine it does 350,000 keys and 27,500 puts a second.
Against those, our best runs are 2.7 and 1.9 times as fast. So this does not show that either goal is met.

## What remains

The rate is bound by latency. The three callers of a client share each request, so there are 20 serial chains of about
6 ms: two rounds, proving, six signature checks and verification. The rounds are 3 us of the 8 us of a check, and a
fifth of that is spent waking threads. Removing the second step needs a change of the wire format, in which a node adds
the groups' proofs by itself.
