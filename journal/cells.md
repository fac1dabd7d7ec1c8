# Cells: which shards share a machine

## Problem
A restoring client needs a fresh head of all 64 shards. If each shard certifies on its own, one
restore is 64 connections and 192 signature checks, and a herd of 12,000 is 2.3 million signatures.

## Options
The CPU figures are estimates from unit costs: 38 us for a signature check and 222 us for a TLS
accept. The layout has 15 machines.

| layout | connections | signature checks | client CPU for them | server CPU for accepts |
| --- | --- | --- | --- | --- |
| one process for each replica | 64 | 192 | 7.3 ms | 14 ms |
| replicas scattered over nodes, one key a node | 3 to 10 | 10 to 100 | 0.4 to 3.8 ms | 0.7 to 2.2 ms |
| **cells of five nodes** | 3 | 9 | 0.34 ms | 0.67 ms |
| one Raft group for each cell | 3 | 9 | 0.34 ms | 0.67 ms |

- **Scattered replicas** rebuild a lost node from 14 peers instead of 4, and spread its load more
  evenly. But a coordinator would need a signature from nearly every live node in every round, so
  the slowest of ten nodes would set each restore's latency. With 64 random 2+2+1 placements, most
  sets of three failed nodes in more than one zone also stop some shard, and a restore needs all
  shards. With cells, 30 of the 455 possible triples do.
- **One Raft group for each cell** has the fewest messages and heads. Its apply is one thread, its
  leader sends all of the cell's replication traffic, and the 320-node layout would have a
  different hash definition from the 5-node one.
- **One process for each replica** isolates faults best. It also means 21 WALs on one disk, which
  cannot share an fsync.

## Choice
Cells, with one Raft group for each shard inside them. The costs: three survivors carry a cell
whose two-node zone is down, and the cost of a restore grows with the number of cells, because it
needs every cell. `docs/reference/benchmarks.md` has that growth as measured.
