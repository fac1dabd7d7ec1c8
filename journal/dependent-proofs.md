# Dependent proofs, and the CPU of the read path

The aim was six ratios of CPU to release 0.3.0. **All six are missed.**

## Method and results

`experiments/server_cpu.py` ran 0.3.0 and `e28518e4` alternately on a quiet machine of 32 cores, with release builds of 8 codegen units. The figures are microseconds for an operation: the median and range of three runs.
That commit also has the other changes since 0.3.0. No call failed, and no answer was wrong.

| CPU of | 0.3.0 | Now | Ratio | Before | Required |
| --- | --- | --- | --- | --- | --- |
| Servers, a restore | 5,610 (5,023 to 6,129) | 3,933 (3,690 to 4,319) | 0.70 | 0.80 | 0.5 |
| Servers, a batched check | 19.0 (17.3 to 20.6) | 16.1 (13.0 to 17.8) | 0.85 | 1.01 | 0.5 |
| Servers, a check through gateways, 3 cells | 86.6 (83.5 to 88.4) | 103.8 (95.7 to 123.3) | 1.20 | 1.30 | 1.1 |
| The same, 12 cells | 277 (273 to 280) | 193 (167 to 194) | 0.69 | 0.62 | 0.45 |
| The client, a restore | 5,885 (5,676 to 6,107) | 4,963 (4,719 to 5,059) | 0.84 | 0.97 | 0.6 |
| The client, a single check | 283 (281 to 326) | 271 (259 to 311) | 0.96 | 0.85 | 0.8 |

"Before" is from [server-cpu](server-cpu.md), [client-cpu](client-cpu.md) and [gateway-cost](gateway-cost.md), on other machines. The new build's runs got slower one after another, by up to 37%, which I have not explained.
So only the restore and the batched check show a gain, and the ranges of the latter overlap. A node's peak memory is 1.1 to 3 times that of 0.3.0 in these runs; I did not trace that.

## What changed

- **A node of a one-cell cluster proves ancestors and memberships in its first response**, if the request names every shard and has at least 16 documents. That replaces a restore's hints and follow-up, and a batch's second request and round.
  With the next change, on a loaded host, in single runs: a batched check fell from 16.0 to 13.7 us on the servers and from 14.0 to 11.9 on the client, and a restore from 3,554 to 3,028 on the client. The servers' restore read 3,530 before and 3,800 after, within that host's noise.
  Larger clusters gain nothing: most dependent reads are in another cell, so a step still needs every cell.
- **A gateway's round keeps its results in one vector**, behind a table of indexes. I did not measure it alone.
- **A round builds each consistency proof once**, instead of twice for each call. On real machines with 16 cells those lookups were the third function of the client threads. These scenarios have no writes, so the gain is unmeasured.

## What stands in the way

No function of a server has over 6% of its samples, except the kernel's scheduler. On three cells, a cell's proofs take 12%, their encoding 4%, the gateway's parsing and hashing 8%, its own proofs 5% and its evaluation 4%.
The rest is rounds, sockets and sessions. In a restore's client, SHA-256 takes 19%, and copies and Ed25519 7% each. Signatures are 40% of a single check, and system calls 22%.

## Not built

The gains are estimates from those profiles.

| Design | Gain | Cost |
| --- | --- | --- |
| Splicing proofs without parsing or hashing | 3 to 5% | 14 to 25% more upstream bytes, for the hash at each fork |
| A gateway's cache of tree nodes across rounds | Only without writes | Memory for each shard |
| SIMD hashing in the verifier | 5% of a restore's client | Unsafe code in the trusted crates |
| The same in the prover and the gateway | 2% each | A second traversal |
| Wider signature tables | 3% of a single check | Three times their memory |
| Batch verification of signatures | Not estimated | It accepts signatures that the single verification rejects |

Reading a gateway's own cell without TLS, and a client's single table of reads, are untried.

## Wrong turns

Data on tmpfs and builds without LTO both distort a profile. The allocator's options for purging and huge pages changed nothing.
