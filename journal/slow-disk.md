# A slow disk or a small cache

## A very small cache

With `storage.cache_mib=16` and 15 nodes on one disk, 30,000 offered writes/s fell to 4,500 with 43 elections in 10 s. A herd beside them
lost 8,909 of 12,000 clients, with 304 elections. No answer was wrong. The same cold herd with the default cache had a p99 of 50 ms.
The likely cause is that 8 MiB of dirty pages force continuous checkpoints, whose syncs delay every node's WAL on the shared disk. It was not
traced, and an overloaded disk should not cause elections.
