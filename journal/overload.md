# Goodput at five times the capacity

## Problem

The goal is 80% of the peak goodput at five times the capacity, with bounded memory, writes that still commit, and no
election. The load machines could offer the reference deployment only 1.4 times its capacity, so the nodes were limited to
one or two cores of a 32-core VM instead:

```sh
freshledger-bench checks --records 500000 --server-cpus 0-1 --client-cpus 2-31 --batch 64 --clients 30 \
    --duration 5s --write-rate 1000 --rate 1600000 --timeout 5s   # --concurrency 240 for the peak
```

Single checks pass: 257,000/s against a closed-loop peak of 161,000/s (one run, on one core). Batches do not. The nodes stay
busy and keep answering, but a call of 64 checks needs about 55 shards and two steps, and it counts only if all of them finish.
Refusals, the client's queue limit and timeouts each drop a *job*, which is one shard of one call. So nearly every call loses a part.

## Tried

The first guess was unfairness between shards. With a backlog, a client fills its requests with one shard's jobs after another's,
so a node that refuses the later requests starves the same shards every time. `experiments/oldest-reads-first.patch` sorts reads by
deadline, and fills each request with the oldest reads of all shards.

One pair of runs on one core went from 17% of the peak to 89%, which looked like proof. Two more pairs, disturbed by a build, gave
118% and 173% without the patch, against 175% and 74% with it. Three alternating pairs of the command above, on an idle machine:

| Thousands | Peak, checks/s | Goodput, checks/s | Calls completed of 125 |
| --- | --- | --- | --- |
| present | 292, 368, 379 | 59, 7, 10 | 5.5, 16.1, 1.2 |
| oldest reads first | 302, 366, 323 | 16, 12, 39 | 0.0, 1.4, 1.6 |

It is no better, and was not kept. Serving the oldest calls first spends the capacity on those that are about to time out.

In all six runs no node exceeded 415 MiB, and there was no election and no wrong answer. Between 97 and 99.9% of the writes were
acknowledged within the timeout, at a median of 1.3 to 1.8 s.

## Not built

The unit of shedding has to be the call. A client could refuse a *new* call while its oldest queued read is older than a part of the
timeout, and always admit the later steps of a running one. A herd would be unaffected, since each of its clients has one call. The
open question is one very large call, whose backlog must not fail the small calls beside it.
