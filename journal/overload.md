# Goodput at five times the capacity

The client's own limits are replaced by credits from the nodes: see [load-control](load-control.md).

## Problem

The goal is 80% of the peak goodput at five times the capacity, with bounded memory, writes that still commit, and no
election. The load machines could offer the reference deployment only 1.4 times its capacity, so the nodes were limited to
one or two cores of a 32-core VM instead:

```sh
freshledger-bench checks --records 500000 --server-cpus 0-1 --client-cpus 2-31 --batch 64 --clients 30 \
    --duration 5s --write-rate 1000 --rate 1600000 --timeout 5s   # --concurrency 240 for the peak
```

Single checks pass: 257,000/s against a closed-loop peak of 161,000/s (one run, on one core). Batches did not. The nodes stay
busy and keep answering, but a call of 64 checks needs about 55 shards and two steps, and it counts only if all of them finish.
Refusals, the client's queue limit and timeouts each drop a *job*, which is one shard of one call. So nearly every call loses a part.

## First attempt: the oldest reads first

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

## Writes and many clients were worse

Nobody had overloaded writes. On the same two cores, 100,000 offered writes/s gave 766/s against a peak of 16,000, with 40 elections.
With 1,000 clients instead of 30, 395 of 200,000 batches completed.

## Options for the client

| Option | Assessment |
| --- | --- |
| Refuse a new call while the oldest queued read is old | An outage of 2 s looks the same, and its calls would fail instead of wait. |
| Newest job first, in each cell's queue | Three cells would choose different calls, and a call needs all three. |
| A window that refusals shrink | A queue in a socket, or in the client's own CPU, causes no refusal. |
| Measure the backlog up to the newest answered job, as TCP's forward acknowledgement does | A node answers the low shards first, which would hide the others. |
| **A new call waits while a cell has more in progress than it answered in 250 ms, plus an allowance** | Chosen. By Little's law it never binds below that latency, and it needs no signal from a node. |

Only the last was built. Waiting calls start in order, and newest first once the oldest has used half of its timeout. Always taking the newest
would starve some callers of a closed loop that a queue in order serves in time.

## Each change

These are single runs, in the order of the work, on hosts whose speed drifted by a factor of two. They show large effects only.
**Local** is five nodes on two cores of one VM. **Separate** is five VMs of one core, with 500 clients on eight other VMs.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| The client's throttle | local, batches, 30 clients | 45,000/s | 412,000/s |
| A stalled shard's jobs are held, not released; a refusal removes the allowance | the same | 412,000/s | 820,000/s |
| The node's budget follows its latency, and so does its retry delay | local, 200 clients: batches; writes | 113,000/s; 43/s | 470,000/s; 26,000/s |
| One wake-up of the apply threads for each flush | local, writes: elections | 104 | 0 |
| Refused jobs stay together, and the allowance returns gradually | local, 200 clients: retried jobs of batches | 3.9 million | 1.1 million |
| A refusing cell has no stalled shards, and a client stays on a refusing node | separate, batches | 76,000/s | 102,000/s; 55,000/s with only the first |
| The request for a write's base waits in the throttle | separate, writes | 800 to 1,100/s | 5,500 and 5,700/s |
| A limit of 300 ms instead of 500, with the round counted when proofs are late | separate, batches on a cold cache: share of the peak | 42% | 117% |

Two rows mix several changes. The row of retried jobs also had the suppression of hedges below, 1.6 instead of 1.8 million checks/s offered, and 30 instead
of 14 cores for the load. In the last row, both runs followed a restart, and their peaks were 30,000 and 55,000/s under the same offered load.

The retry delay went last from half of the latency to all of it, and was not timed by itself on the separate VMs.

## Result

Separate VMs, three alternating runs of 10 s on a new cluster each. [Benchmarks](../docs/reference/benchmarks.md) has the commands.

| A second | Peak | Offered | Before, `66544a6` | After |
| --- | --- | --- | --- | --- |
| Checks in batches of 64, thousands | 78, 87, 99 | 400 | 19, 15; one load machine missed the third start | 142, 104, 97 |
| Writes | 5,130, 5,282, 5,049 | 25,000 | 1,220, 1,129, 1,013 | 8,606, 6,243, 8,705 |
| Failed writes of 10,000 beside the checks | | | 6,454, 6,629 | 1, 3, 9 |

Goodput exceeds the closed-loop peak because waiting calls share larger requests. The build before the last change had 123% for batches in one run, and
58% directly after an overload of writes.

## Wrong guesses

- **We blamed the elections on long batches of events.** A trace showed batches of under 1 ms, followed by up to 367 ms in 13 to 78 outputs. Each shard's
  entries woke an apply thread, which preempted the core thread. A niceness of 3 for the apply threads left 112 elections, and `SCHED_BATCH` 86.
  Delaying the one wake-up until the peers' frames were written also gave none, but needs a further task.
- **The first throttle released calls to a shard that had been silent for 1 s,** so that batches would get their other results. An overloaded shard is
  silent too, and was then flooded.
- **The node first limited reads by their whole latency.** In an instant herd on 15 VMs the network delays the rounds, while the nodes have idle cores. They
  refused 24,000 and 64,000 requests, and the herds took 3.4 and 5.4 s; with the limit off, 1,900 and 3.0 s. Counting only the wait for proofs then
  admitted too much on one core. The limit now takes the latency, but at most four times that wait.
- **Writes seemed to ignore the throttle.** A client that writes 50 times a second over 64 shards never has a recent base, so each write first sent a
  request for a head, which nothing counted.
- Suppressing hedges after a refusal cut them from 53,000 to 19,000 and changed no goodput. A wider spacing of requests lowered it. Neither was kept.

An independent review found three more defects, now fixed and tested. A call that was not being polled kept its answered jobs counted. A call for an idle cell
waited behind those for a full one. Bulk work did not yield below a lowered budget.

## What remains

- At 15 times the capacity, 500 clients' first allowances exceed what five one-core nodes can even read and refuse. Writes fell to 435/s and batches to 32,000/s, in one
  run of an earlier build. The local setting with 1,000 clients collapses likewise at five times.
- Calls that succeed in an overload are slow: a write beside the batches takes 0.8 s at the median.
- A shard that is slow but still answers counts toward its cell's limit, and can delay that client's calls to other shards.
- A refusal of reads also delays the same client's request for a base, by up to one retry delay.
