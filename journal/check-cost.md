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

## Second attempt

Nothing here was kept, so the ratio stays at 2.3. The goal needs about 980,000 checks/s.

The commit is `7b9d10f`, on AMD EPYC VMs with nothing else on them, with 2 million records and
`checks --batch 64 --concurrency 64 --server-cpus 0-7 --client-cpus 8-31`. etcd did not run.

### Switches within a run

The method is the same as above, in three runs of 45 s at 768,000 to 795,000 checks/s. Each figure is the median of about 50 cycles, with a standard
error of 0.5 to 0.9%.

| Change | Gain, % |
| --- | --- |
| A shard's history compares the newest head before its binary search | 0.1, 0.4, -0.3 |
| A connection skips the credential's lookup at a size that it has already answered | 1.9, 0.3, 0.0 |
| No round starts while another waits for its first replies | 0.5, 0.0, -1.0 |
| No `pipeline_spacing` | 0.2, 0.9, -0.2 |
| Neither that nor the round spacing | 0.9, 0.5, 0.3 |
| The client neither yields before a request nor spaces its requests | 1.2, 0.5, -0.2 |
| Requests of at most 200 reads, unspaced | -2.4, -1.2, -2.4 |

On a shared VM, the first two had seemed to gain 7, 1 and 3%, and 7, -2 and 5%, with a standard error of 2 to 3%. The profile there
had shown cache misses in both.

### Separate runs

The rows alternated, in runs of 5 s. No answer failed or was wrong.

| Change | Thousands/s | Server CPU, us | Client CPU, us |
| --- | --- | --- | --- |
| None | 758, 803, 729 | 8.1, 7.6, 8.4 | 9.8, 9.6, 10.3 |
| Fat LTO | 771, 755, 741 | 8.0, 8.1, 8.3 | 9.8, 10.0, 10.1 |
| `-C target-cpu=x86-64-v3` | 847, 813, 741 | 7.2, 7.6, 8.1 | 9.0, 9.4, 10.1 |
| `ShardVersion` aligned to 128 bytes, apart from its reference count | 822, 767, 748 | 7.5, 8.0, 8.2 | 9.4, 9.8, 10.0 |
| `clients.thread_count=3` | 823, 802, 768 | 7.5, 7.6, 7.9 | 9.4, 9.6, 9.8 |
| For diagnosis: 12 cores for the nodes | 928, 859, 874 | 7.8, 8.4, 8.2 | 9.3, 10.1, 9.9 |
| For diagnosis: `--concurrency 256` | 1,474, 1,393, 1,461 | 4.6, 4.9, 4.6 | 7.6, 8.0, 7.7 |

The medians of the four changes are inside the range of the first row, except for `x86-64-v3`. That may gain a few percent, but its
binary would not start on older CPUs. Three client threads suit five nodes on the same cores, and are not a default for one node on a machine.

### What limits it

- **Not the nodes' cores.** Half as many again give 15%, which still misses the goal. With four times the callers, the same 8 cores serve 1.9 times the checks.
- **The cost of a request and its round.** A request holds about 100 checks, and a round only 1.3 requests. The two concurrencies fit about 1.5 us of server CPU
  for a check plus 0.7 ms for a request. That is an estimate from two points.
- **The serial chain.** Of a call's 5.3 ms, about 2 ms are its client's CPU time, computed from 9.8 us for each of the 205 checks that a client has in progress. Both profiles are flat: the
  largest function is the prefetch, at 10% of the nodes' samples, and hashing, at 8% of the clients' (shared VM).

The group step doubles the requests, so the change of the wire format above remains the only option that we expect to reach the goal. Profile-guided optimization was not tried.
