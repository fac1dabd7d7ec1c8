# Nodes that run out of disk space

## Problem

Two nodes with 1.6 GB free returned after 6 minutes. Each copied eight shards at a time beside the states that they replaced, filled its
disk and exited. A start rewrites a WAL segment, so neither could restart.

## Who refuses growth

A replica applies writes in order, so it cannot skip grants and still apply revocations.

| Option | Assessment |
| --- | --- |
| Only the nearly full node refuses | Not enough. Clients move on, and disks that fill together fail together. |
| The cell refuses once any member is nearly full | Not built. One foreign log file would stop all grants, where it used to cost one node. |
| **The cell refuses once a second member is nearly full or unreachable** | Chosen. |

The request travels over the transfer connection and expires, so it needs no Raft entry and no format change. A node of an earlier release
does not understand it: it counts as unreachable, and keeps taking grants. A client stays with a node that refuses for the whole cell, because
leaving would delay its checks.

## Snapshots

Estimating a snapshot's size was not built, because bytes for a record depend on the ids and the page layout. Each chunk checks the free space
instead, and after one failure snapshots run one at a time. Discarding the old state first would need no spare space, but the core may still read it.

The first version never finished on a file system with 150 MiB free and eight shards of about 17 MiB: one shard was installed after 180 s.
The store retains the last tree that it wrote, so each abandoned copy kept its pages. They are now discarded. Seven shards then
fitted, because snapshots left a quarter of the reserve unused. They now leave an eighth: a replica that cannot catch up protects nothing.

A first test passed without any snapshot. Leaders keep up to 256 MiB of entries for a node that is down, and that path still has no check.

## Restart

A start without any allocation would have to rewrite the WAL's last segment in place, which a torn write can destroy. A ballast file leaves that
protocol as it is.
