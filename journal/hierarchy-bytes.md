# The bytes of a check in hierarchies

## Problem
On `--dataset hierarchy`, a check proves its document, 2.7 ancestors on average, the account and any groups. The second target moves about 4 GB/s, which may exceed its links. Which design cuts those bytes?

## The data set
Every record is a function of the seed and an index, so a generator needs no memory for 10 billion.

- Depths are geometric. Each level has a tenth as many folders as documents, and parents are random. So **a call shares few ancestors**, which is the hard case. A real tenant's working set shares more.
- Every edge is computed from its member. An expected answer goes up from the user, and costs the same beside 10,000 subgroups.
- 80% of the checks in folders ask for a grantee of an ancestor. One folder in three has a group grant, which is our estimate.
- 2% of the documents and folders are restricted, and 2% of those with several grantees block one. The counts below predate that.
- A tenth of the writes add or remove a member. Another tenth put a new document into a folder, or move it from there to a folder without access. Freshness probes check both.

## Options
`hierarchy_designs` in `experiments/response-bytes` builds each shard's sorted keys, and **counts the sibling hashes** of the reads that an evaluator which knows the answer would need. It runs no prover, and omits records, heads and certificates.
These are bytes for each check, with 50 million records in 64 shards. Three seeds differ by less than 0.5%.

| Design | A single check | In a restore of 256 | In the fleet's calls | Shards of a check | The busiest shard, against the mean |
| --- | --- | --- | --- | --- | --- |
| **Built:** the highest role, with shared paths within a call | 3,215 | 2,005 | 2,721 | 4.9 | 1.3 to 1.4 |
| **Built:** `--decision-only` | 3,206 | 2,001 | | | |
| A running client caches every hash that no write has changed | | no gain | 2,301 | | |
| Folders in a subtree of their own | 2,930 | 1,803 | 2,479 | 4.9 | 1.3 to 1.4 |
| A document's key starts with that of its top folder | 1,824 | 1,340 | 1,675 | 2.3 | 1.7 to 1.85 |
| That key and the cache | | | 1,329 | | |

The cache is unbounded, and was counted in the second half of 60 s, for a client with the second target's 33 checks/s beside 30,000 writes/s.

## Decision
We keep the built design, and no other.

- **Sharing within a call is the largest gain**: 1.6 times in a restore.
- The cache gains 1.18 times at best, and nothing for a restore, which is the main job. A gateway would need each client's cache, or a further trip after a miss.
- The folders' subtree gains 1.1 times. A document would change its key when it gets its first child.
- **The top folder's key gains 1.5 times in a restore and 1.8 in a single check**, and halves the shards. But a caller must name the top folder with every id, a move between top folders changes the key and the shard of each descendant, and one large tenant fills one shard.
  It is the design to revisit if links limit a deployment.

## Beside the real system
With 1 million records, the count is 1,054 bytes for each check of a restore, and 1,773 in the fleet's calls. Five loopback nodes sent 1,673 and 2,333, in one run of 60 restores beside 1,000 checks/s and 300 writes/s, without a wrong answer.
So about 600 bytes of a check are not counted here: records, heads, certificates, and reads that the answer did not need. They make every ratio above smaller.

## The bytes that are not hashes
The encoder counted the parts of 58 restores through a gateway, with 1 million records. For each check:

| Proofs | Heads and links | Reads | Round and anchors |
| --- | --- | --- | --- |
| 1,288 | 85 | 21 | 21 |

- **Reads are now references** to the call's checks and to the ids in the proofs. A check has five reads, which took 35 bytes each and 34 more for its principal: a computed 210 bytes, now 21.
- The proofs hold seven records, three of them with a literal key, because they prove an absence. The leaf hashes need all of that.
- Each document with a parent has one more sibling, for its ancestor hints: a computed 80 bytes of a check. Only another stored format would remove it.
- **Beside many flat groups, a check now goes upward.** The highest role beside 256 groups takes 5,741 bytes instead of 111,767, and 6,146 instead of 103,953 through a gateway.

`herd --folder-share 0.5` took 236, 236 and 232 KB with 500,000 records beside hot objects, against 111 KB on flat data. One run with 2 million took 297 against 141. Both are 2.1 times, and 1.17 times the bound
if its ratio of 1.8 holds at those sizes. **It was not measured at 50 million.**

## Deleted accounts: missed
A check takes 175 to 275 bytes more with 20,000 deleted accounts, and one more hash with each doubling. A flat check of 750 bytes permits 75, which is two hashes. The account is on another shard than the document,
so its path shares nothing. By a count, buckets of 20 fingerprints would save about 135 bytes, and need a stored format and a second read after a false positive. A larger cache on the connection helps only
while the set is as small as this benchmark's. Neither is built.

## Trips under load: missed
Five nodes on a saturated host ran `herd --dataset hierarchy --records 1000000 --clients 100 --check-rate 1000 --write-rate 300 --hot-object-share 0.3 --route gateway`, with restores of up to 5,000 checks.
In five runs, 1 to 2% of the restores and 1 to 13% of the fleet's batches took more than two trips, and up to 23. No call failed. A further run at a load average of 600 lost a third of its restores.

I guessed that early reads caused it, and built a step that keeps a gateway's results. A trace then showed no early read among 400 open checks, so I dropped that. They lacked the results of single shards,
mostly the subject's, and read their chains level by level. The likely cause is a head that another connection has superseded, whose proofs the client drops. [A later trace](gateway-routes.md#superseded-heads) confirmed that, and such a check now goes to the gateway again.

Direct restores with `--folder-share 0.5` beside hot objects took four or five trips in 18 to 28% of the cases with 500,000 records, and never in one run with 2 million. I did not trace that.

## Wrong guesses
- We expected one sufficient path to save hashes. It saves 0.3%, because the paths to the documents dominate, and every allow needs all of them. It gains only beside many group grants, which this data set lacks.
- The design counted 5% for the cache, and 1.8 times for the key in a restore.
