# The trips of a move, and the cost of imports

## Problem
A move took 7 to 29 trips. Its validation read the new chain level by level, and its guard then read both chains again. A reissue repeated the guard's reads, so a move on a busy
document was exposed to rejection for that long. The benchmark's load paid those reads for each document, and each of its parts also checked every folder, which is quadratic.

## Changes
| Change | Gain |
| --- | --- |
| Through a gateway, `ChainReader` asks for the access of `anyone`, whose proof has the whole chain. | One trip at any depth. |
| Directly, it reads `Access` instead of `Header`, for which nodes send their ancestor hints. | Two trips up to 16 levels, and one on a reissue. |
| A single move's validation reads both chains, and the guard takes them for the first attempt. A batch shares only the new parents, because a document on a stopped cell would delay the others. | The second walk. |
| `Client::with_prepared_moves`: the caller supplies the hints. With `RefuseRevival`, a document without a parent needs no new chain. | The load reads one header for each document, and needs no order. It is off by default, because nothing then refuses a cycle. |

On `--dataset hierarchy` through a gateway, a move now takes **4 trips**: the read, the records, the move and the prune. Beside hot objects on a saturated host, under 1.5% of the writes of two runs took more.
Old reads are safe, because an ancestor rejects a record if its parent has changed. Only a refusal needs reads that follow the deletion, and it repeats them.

Contended moves are lock-free, not wait-free: some mover of a document always wins, and each attempt is now exposed for two trips. No test shows that a given mover ends.

## Imports: missed
`experiments/hierarchy_imports.py`, five nodes on four busy cores. The new build lacks link-time optimization, and also writes the indexes of listings.

| Two alternating runs | 0.3.0: seconds | Nodes' CPU, s | `e8731b20`: seconds | Nodes' CPU, s |
| --- | --- | --- | --- | --- |
| 100,000 grants | 1.5, 1.6 | 2.3, 2.3 | 1.9, 1.6 | 2.9, 3.6 |
| 100,000 members | 0.7, 0.6 | 0.9, 0.8 | 1.6, 1.4 | 2.1, 2.6 |
| 30,300 first parents | 1.7, 1.2 | 1.5, 1.5 | 2.4, 2.4 | 3.0, 3.9 |
| 30,000 moves | 1.1, 1.2 | 1.4, 1.4 | 4.2, 2.8 | 6.8, 6.4 |

A member takes a second record, and those are scattered over the accounts, so an import of members now costs what one of grants does. A move adds and removes a child record and two departure
records. About half of its leaves are departures and their prunes, because `import` makes one call for each shard, and those share no write. A group commit of index writes across a client's bulk calls
would remove those leaves, a computed third of the CPU time. It is not built.

## Three movers
The full model had not ended after 420 s. My first reduction removed only the reads, and let a mover write to any document. It was five times as large with two movers, 1,845,961 states against 381,540.

The full model now also shows that a mover with a current base keeps all its records. A second model rests on that, removes records at once, and covers three concurrent movers with **any number** of moves and
deletions in 1,795,425 states, which take about 20 s. It finds the three variants that it can express.

## Starvation in the benchmark

There is none: `--dataset hierarchy` moves only documents without children, one mover each, and a departure record conflicts only with a move or a deletion of its folder.
`writes --dataset hierarchy --records 100000 --rate 3000 --clients 20 --duration 10s --shards 8` on two busy cores, with a tenth of moves, failed none of 30,000 calls at 902f1a09, in one run.
