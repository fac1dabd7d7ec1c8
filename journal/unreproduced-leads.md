# Leads that nobody had reproduced

An independent model tried them on real processes, scaled down, on a busy host. It saw no lost write and no wrong decision.

It found a [history that timed out](archived-history-pages.md), an [ambiguous unit](expiry-units.md), and that the backup guide omitted the cold start of a restored cell.

## Overloads that heal

| Case | During it | Afterward | Control |
| --- | --- | --- | --- |
| A node runs 5% of the time under 11,000 large writes/s | two consecutive snapshots, no failed call | it serves in a quorum of three | no snapshot |
| 8 MiB caches, 1,000 emulated IOPS, a stall, 8,000 checks/s and 1,500 writes/s | 86% of checks and 99% of writes fail | none fails at 300 and 50 | none fails without the limit |
| Batches of 64 at 52,000 writes/s, with a capacity of 14,000 | 99.5% fail | none fails at 3,000 | none fails at 6,000 |

Both cells also recovered under continuous load: 900 checks/s through a stall of 5 s, and 8,000 batched writes/s within 10 s of a burst's end.

## The failed calls of `one-core`

At rates of 2,000, 10,125 of 242,779 calls had no answer:

- 2,063 were the workload's own cancellations, short timeouts and refusals.
- 3,381 were timeouts of clients pinned to a node, mostly a slow or paused one.
- 3,201 were timeouts of grants, nearly all to constantly rewritten documents, which is a stated limit.
- 1,480 were other timeouts, mostly while the quorum needed the slow node.

They ended with the fault. At rates of 200, one of 43,367 calls timed out. At the default rates the host was saturated: 16% of calls failed, and the scenario timed out as in
[slow-node-scenarios.md](slow-node-scenarios.md). The longest gap was 2.3 s.

## Other leads

A cold start with S3, the replacement of five lost S3 archives, and a migration with full disks and kills each left 70,000 right answers and a passing audit.

Not tried: power loss during a migration, diverged replicas or damaged files with S3, a handover onto full disks, and resuming a first backup.
