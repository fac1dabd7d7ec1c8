# Loading billions of records

## Problem
A run with 2 billion records on 12 cells loads 167 million into each. Sorted documents had made [that fast](full-size.md), until the grant index: it is ordered by grantee, so each grant changes a random page.
A load through Raft then took 13 us for a record on each node of a busy host, nearly all of it in the index. Beyond the limit on dirty pages, one random page for each leaf had allowed 75,000 leaves/s, so a cell would need an estimated half hour.

## Options
| Option | Decision |
| --- | --- |
| Another order of the writes | None is local in both documents and grantees. |
| Larger entries | Each has a state root. An entry of 4,000 grants still changes 4,000 of a shard's 500,000 pages. |
| Load without the index, and backfill it in sorted order | A new rule and a new leaf, 45 more bytes of log for each grant, and an external sort in the loader. |
| **Execute the writes before the nodes start, and defer the index** | Kept. The leaves and the final roots are those of the ordinary rules, and no intermediate root is ever signed. |

`freshledger-bench build` runs in each voter's new directory. The writes are a function of the seed, so the five members get the same bytes without a copy. The state machine collects the index's changes in packed, sorted runs of
about 30 bytes a grant, and merges them at the end. A restore from a backup defers its index in the same way.

## Results
Thousands of records/s of one cell with five shards, on an idle AMD EPYC VM, in three runs. `load` and `import` share its 32 cores with the five nodes, and `build` is one node on 8 cores.

| | 0.3.0, which has no index | Now |
| --- | --- | --- |
| `load`, 2 million records | 679, 637, 669 | 409, 409, 411 |
| `import`, 1 million rows | 286, 274, 281 | 217, 211, 224 |
| `build`, 10 million records | | 1,613, 1,582, 1,567 |
| `build --dataset hierarchy` | | 1,180, 1,168, 1,191 |

A build takes 2.9 us of CPU for a flat record, and 3.9 in the hierarchy. All dirty pages of those small loads fit in memory, so `load` loses more at full size.

**`load` and `import` are slower than in 0.3.0, because each entry needs a root with its index.** `audit` also replays the index in the log's order.

| Bytes for a record, after a build of 10 million | Flat | Hierarchy |
| --- | --- | --- |
| State pages and their index, on disk | 64 | 104 |
| The log's hashes | 9 | 9 |
| The log's leaves, which an external archive takes | 68 | 115 |
| The page cache | 76 | 119 |
| The resident node after its warm-up, with its fixed part | 110 | 169 |

A machine of 32 GiB therefore holds a cell of about 170 million records of the hierarchy, on 19 GB of disk with an external archive. Each node also hashes the id of every document of the cluster once.
No build ran on separate machines, beyond 10 million records or with S3.
