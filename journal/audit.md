# Complete results, and an audit that names the leaf

Reconcile's scan of the log for groups and accounts is replaced: see [reconcile-cost](reconcile-cost.md).

All times are from a shared 32-core VM at a load average of 100 to 190, so CPU time is the better guide.

## Reconcile: how to stop a node from omitting a result
| option | cost | verdict |
| --- | --- | --- |
| ask a node for the deleted documents | smallest | an omission is invisible |
| scan the log after the cursor | 1.5 us of CPU a leaf | needs a cursor, and grows with all writes |
| **prove each document's header** | 2.6 us of CPU a document | chosen; `version` also says whether it changed |

Groups and accounts do use the scan, because the caller supplies no list of them and state keys are hashes. That is the
weak point: a day at 30,000 writes/s is 2.6 billion leaves, about an hour at the measured rate. A proven range read of
the account subtree, and an index of groups by version, would remove the scan. The index was built later: see
[reconcile-cost](reconcile-cost.md).

Reporting each group once seemed to need a set of all changed groups. `previous_leaf_index` says whether a leaf is the
group's first after the cursor, so the set holds only groups whose writes have had no effect so far.

A trashed document's `version` does not say whether its ACL changed too. Leaving it out of `changed` would bring back
a stale ACL on untrash, so its history is read back to the cursor. That costs a request each: 20,000 documents that were
all trashed took 0.89 s, against 0.17 s for a typical mix.

A misread id is dangerous, because an unknown document is active. Ids may hold spaces, commas and quotes, so trimming
and not trimming are both wrong for some file. The ledger proves which reading was ever written, at one more read for
each line that is not clean. Of 51 mechanically varied files, none was misread silently; four that changed an id's
letter case, spaces or Unicode form gave another result with a warning.

## Changes: where the cursor goes
A follower that saves its cursor after writing to a pipe loses whatever is in the pipe when the consumer crashes. So
`--follow` refuses `--save`, and cursors travel in the stream. A cursor holds only certified heads and therefore advances
a shard at a time. A second format with leaf positions would avoid repeated changes, but `reconcile` and `audit` could
not share it.

Printing cost more than verifying. Escaping control characters by copying runs instead of single characters took
2.07 million JSON lines from 7.7, 6.9 and 6.4 s of CPU to 5.8, 5.7 and 4.8 s, in alternating runs.

## History: saving the proofs
`history` verified each leaf's inclusion and then discarded the proof, so its output convinced nobody else.

| option | verdict |
| --- | --- |
| an RFC 6962 path beside each entry | nodes send multi-leaf proofs; about 20 hashes for each entry; shows nothing about completeness or freshness |
| **the certified responses, as in a saved check** | chosen; the header's proof makes the list complete, and checks and histories share one recorder |

The file takes 300 bytes for each of 50,005 adjacent leaves, as hex. Building the text and the JSON of the output together
cost 1.6 s of CPU and 247 MiB for that history; building only the requested one costs 0.26 s and 117 MiB.

## A fork from a power of two
RFC 6962 omits the old root from a consistency proof when the old size is a power of two. A client on another branch
then saw only a proof that failed, which shows nothing to a third party.

| option | verdict |
| --- | --- |
| after a failure, request a second proof that contains that node | a new retry path in every client, and only reached in a fork |
| **put the old root in front of such a proof** | 32 bytes on a rare proof |

The second also removed the tracker's deferred verification, and the benchmark's avoidance of those sizes.

## Locating a defect in an archive
| option | verdict |
| --- | --- |
| report where the replay fails | wrong: an altered timestamp replays well, and an altered grant may fail at a later, intact leaf |
| compare with the nodes' leaves | fails when the nodes share that archive |
| **bisect over proven prefix roots** | one proof for an intact segment, about 18 more for a damaged one |

A segment is replayed as it streams and verified at its end, so checkpoints are taken only there. The archive has its
own position in the checkpoint. With a single position, a daily audit would read every leaf from the nodes before it
was archived, and would never look at the archive.

## A state that exceeds the cache
With the state in memory, 2.07 million leaves took 3 to 4.7 s on 8 threads, which meets the goal of 300,000 leaves/s.
With a cache of 256 MiB for a run that otherwise peaks at 1 GB, the first run took 35.5 s. The store synced after every 1,024 pages, to
protect a WAL that an auditor does not have. Alternating runs:

| page syncs | time | CPU |
| --- | --- | --- |
| every 1,024 pages | 18.9, 26.2, 36.8 s | 59, 58, 64 s |
| **only at a checkpoint** | 15.4, 14.2, 13.8 s | 48, 47, 48 s |
| the same, on tmpfs | 7.6 s | 41 s |

The guess was that this would leave the audit bound by CPU, at about 7 s. That held only on tmpfs, so the rest is the
busy disk. At 146,000 leaves/s this case misses the goal: each leaf loads, verifies and rewrites a page. At a billion
records, eight shards in memory would need 30 to 50 GB. Replaying a long run of leaves in key order would touch each
page once, but needs a second state machine, and the audit's value is that it runs the nodes' own.

## Figures of the first release

Measured for the first release on five local nodes with 64 shards, 500,000 documents and 2,070,000 leaves, 20,000 of them after the cursor. The commands
ran after 20,000 further writes. The release build of the client and the nodes shared 12 cores of a busy 32-core AMD EPYC
VM. Times are the median of three runs, with the worst in parentheses. CPU time and peak memory are the command's.

| Work | Library | Command | CPU | Memory |
| --- | --- | --- | --- | --- |
| reconcile 10 documents | 6 ms (7) | 22 ms (28) | 23 ms | 34 MiB |
| reconcile 20,000 | 38 ms (39) | 58 ms (76) | 60 ms | 56 MiB |
| changes since the cursor | 14 ms (15) | 80 ms (87) | 110 ms | 60 MiB |
| all changes | 1.4 s (1.7) | 3.8 s (4.4) | 5.0 s | 78 MiB |
| history of 4 writes | 3 ms (4) | 10 ms (13) | 8 ms | 19 MiB |
| history of 50,005 | 0.38 s (0.43) | 0.47 s (0.57) | 0.28 s | 77 MiB |
| audit of an empty ledger | 0.16 s (0.18) | | | |
| audit of all leaves, 8 threads | 2.1 s (2.4) | 2.4 s (2.5) | 14.7 s | 295 MiB |

In a ledger of 20,000 documents, `history --save-proof` for those 50,005 writes took 0.45 s (0.51) and wrote 15 MB, and
`verify` took 0.27 s (0.35).

On an otherwise idle 8-core VM that also ran the five nodes, the audit took 3.1 s (3.2): 680,000 leaves/s.

The audit is that fast while the states of the running shards, an estimated 50 to 100 bytes a grant, fit in half of the cache.
Beyond that, nearly every leaf reads and writes a page. The same leaves on 8 shards:

| Options | Time | CPU | Leaves/s |
| --- | --- | --- | --- |
| none | 3.1 s (3.7) | 22 s | 680,000 |
| `--cache-mib 256` | 7.0 s (7.1) | 46 s | 300,000 |

```sh
freshledger cluster up --dir ledger
cargo run --release -p freshledger-replay --example audit_cost -- ledger/client.toml 500000
export FRESHLEDGER_CONFIG=ledger/client.toml
time freshledger reconcile ledger/documents.txt --since ledger/cursor.json --json > /dev/null
time freshledger audit
```
