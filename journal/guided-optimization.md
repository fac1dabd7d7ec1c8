# Profile-guided optimization

## Problem
The profiles of [servers](server-cpu.md) and [clients](client-cpu.md) are flat, so only a change to the whole program could gain much. My guess was that their time goes to missed inlining,
mispredicted branches and the instruction cache, of which a guided build usually saves 15 to 30%.

## Method
[`build-optimized`](../experiments/build-optimized) trains on a herd, single and batched checks, and batched writes, with another seed and 200,000 records. `server_cpu.py` and the client's two commands
then ran alternately on both builds of `af5ec261`, on an idle VM of 32 cores. No call failed. Figures are microseconds of CPU.

| | Ordinary build | Guided build | Ratio of the medians |
| --- | --- | --- | --- |
| Servers: a restore | 3,308, 3,352, 3,435, 3,354 | 3,258, 3,263, 3,115, 3,406 | 0.97 |
| A check in a batch of 64 | 11.9, 12.1, 11.6, 12.7 | 10.5, 10.8, 10.5, 11.6 | 0.89 |
| A write in a batch of 256 | 71.6, 77.9, 75.0, 78.2 | 68.3, 73.4, 66.1, 80.6 | 0.93 |
| Client: a restore | 3,122, 3,532, 3,214, 3,465 | 3,219, 3,112, 3,219, 3,763 | 0.96 |
| A single check | 187, 195, 183, 187 | 157, 157, 169, 183 | 0.87 |
| The build, in seconds | 207 | 419 | 2.0 |

## Decision
It stays an experiment. The main job gains 3 or 4%, which is within the noise. The build needs LLVM's tools in the compiler's version, and `cargo install` cannot run it.
A stored profile would not survive a change of the compiler, because symbols contain its hash.

**The guess was wrong.** With better code gaining so little, the time most likely goes to data that misses the caches, as the earlier entries inferred. The VM has no counters to confirm that.

The first attempt wrote only truncated profiles. The benchmark kills its nodes, so their counters must be mapped to files, and LLVM then cannot store value profiles. So indirect calls were not guided.
