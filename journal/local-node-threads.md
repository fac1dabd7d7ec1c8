# Threads of nodes that share a host

320 loopback nodes started 31,000 threads on 32 cores, near the limit of 32,768 process ids. Each sized its pools for the whole host: 16 client threads,
16 for bulk proofs, 8 that apply entries, and up to 80 that block on the disk. The page cache was already divided among the nodes whose peer addresses name one host.

| Option | Result |
| --- | --- |
| `cluster init` writes thread counts | Not built. The files would pin them, although a cluster can grow or move to another host. |
| Each node takes cores / nodes | Not built. One member can have most of a cell's clients, and the one-machine benchmarks would give it 2 threads on 8 CPUs. |
| **Cells divide the cores and the disk threads; a pool keeps at least 2** | A host with one cell is unchanged. |

`host_share.rs` holds the rule for both memory and threads. A node computes its share at its start, so it changes only with a restart after a cell is added.
