# The indexes of listings

How a listing finds documents by grantee and by parent, and what that costs a write. [Listings](listings.md) has the evaluator, and [the record formats](../docs/reference/formats.md#grant-index) the bytes.

## Problem

The ledger answered only "may X open Y", and its state holds no document's id. A listing must be proven complete, so its index must be in the state tree.
Required: at most twice a record's memory and disk, 1.3 times a write's CPU, no noticeably longer check, and an online backfill that resumes.

## Options

Counted at 50 million records and 64 shards. Only the chosen ones were built.

| Index | Local, on the record's shard | Remote, on the shard of what it is listed by |
| --- | --- | --- |
| Grants by principal | **Chosen.** One more insertion in the same leaf. A listing asks every shard. | Two writes in sequence, twice the CPU, and a grant needs two cells. |
| Children by parent | No protocol, but 64 proofs for each listed document, or 25 KB. With a permanent marker on each folder, that is still 125 to 250 KB of a first page. | **Chosen.** One more leaf for a move, or for up to 1,000 in a batch. Its read shares the parent's path. |
| Groups by member | 64 proofs for each level | [Exists](hierarchy-records.md) for denials. |

## Differences from the reviewed design

| Design | Built | Reason |
| --- | --- | --- |
| The key has the principal's whole digest | 56 bits of it. Grants of one document that share them share an entry, with their highest role. | Most principals have one entry on a shard, so the digest would be half of it: 66 bytes, counted, against about 35. An entry is only a candidate. A test uses a real collision. |
| A new kind, 8 | Kind 7, beside the `IndexState` | Kind 8 would add a level to every path. Kinds 4 to 7 were one sibling hash already. |
| Children in section 5 | Section 128 | It shares the sibling hash of the ancestor hints. Section 5 would add 32 bytes to each ancestor of each check. |
| `Child`, `Move` and `ConfirmNotChild` | A second variant of `Edge` | The writes, the batches, the prune and the restore's argument of memberships then apply unchanged. |
| A deletion's link is pruned like a move's | A deletion stores the former parent, which the pruner reads later | A read before the deletion would queue a narrowing behind reads. |
| `Reindex` indexes 1,000 grants from a position | `IndexGrants` names the prefixes, of many documents | Its work is bounded whatever was granted since, and a leaf serves about 250 documents. |
| One set of complete indexes | Two stages, and `has_all_grants` survives a recovery | Checks do not wait for a scan of the log, and a recovery repeats only the children. |

The backfill finds each document once, at the leaf without a `previous_leaf_index`. It needs the whole log, so `cluster upgrade` now runs it last and without the directory's lock.
Scanning the state instead would need one random read of the archive for each document.

`audit` counts the grants and the entries of its replayed state. It joins links and their records by 64-bit fingerprints, and reads a mismatch again online, because the heads are from different instants.
Checking only newly replayed moves would have let a second audit pass.

## Cost

`a524c04c` with and without [the indexes](../experiments/without-listing-indexes.patch), from one program. Five nodes and the load generator shared four cores of a host at a load average of 100 to 200,
so the times are noisy. Each size is from one run. No call failed or got a wrong answer.

| | Without | With | Ratio |
| --- | --- | --- | --- |
| Cache, bytes a record, after loading 3 million | 46 | 79 | 1.7 |
| Allocated disk, likewise | 47 | 73 | 1.6 |
| Response bytes of a check, 500,000 records | 929 | 954 | 1.03 |
| The same with `--dataset hierarchy` | 2,985 | 3,048 | 1.02 |
| Nodes' CPU for a single write at 5,000/s, in us, three alternating runs | 272, 293, 247 | 330, 321, 287 | 1.09 to 1.21 |
| The same in batches of 256 | 84, 78, 85 | 138, 135, 140 | **1.64 to 1.74** |
| Seconds to load 1 million records, six runs | 4.8 to 6.1 | 12.7 to 16.3 | **2.1 to 2.9** |

The writes are `freshledger-bench writes --records 1000000 --shards 11`, with `--rate 5000 --clients 20` or `--batch 256 --concurrency 8 --clients 4`.

**Batches and loads miss the limit.** The design expected 1.3 to 1.5, because it counted a second insertion like the first. But documents are popular and grantees are not, so the second is always cold,
and a new document's four adjacent grants become four scattered entries. The profile is flat: SHA-256 has 15% of the apply threads, and no other function over 8%.
Not built: one record for a bucket of about ten entries, which hashes 7 blocks instead of about 60. It would enlarge every proof of absence, of which a first page has hundreds.

At a billion records on three cells, a node's state grows from 15 to about 26 GB, and exceeds the default cache on 32 GiB. So the cache evicts the index first, down to a seventeenth of its pages, and loads it last after a start.
Checks then keep their pages, and most writes read one page of the index. That was tested on one store, and not at that size.

A check grows by one hash, which a connection had cached and which now changes with every grant. No local index avoids that.

A new document in a folder takes two writes in sequence, so finding L5 of [the review](design-reviews.md) stands for that write.

A cluster of real 0.3.0 programs with 241,210 grants and 30,000 parents was restarted, and its upgrade killed in the second stage. Listings were refused until a repetition had ended, after 1.9 s. A listing then had the expected 1,662 documents.

## What stays behind

Each costs a listing a read, and never an answer.

- A deletion removes 1,000 entries, so that it cannot stall its shard. The others stay for good.
- A client prunes once it has removed 256 edges. One that ends earlier, a failed move and `--override-deletion` leave records of children.
