# Proven listings

[listing-changed-records](listing-changed-records.md) has replaced the rule that only old records produce candidates, and the 64 nested roots.

`list-documents`, `list-principals`, `list-children` and `list-groups`. `crates/listing` is the pure evaluator, whose modules state the safety argument.

## Problem

The ledger answered only "may X open Y". A guest's search took 100,000 checks, 15 MB and 6.1 s for 20 hits, and offboarding from an application's own index missed a document.

Required: a first page of 50 in 3 trips and 300 KB for a user in 20 groups, and at most 1.5 times that in a tenfold ledger; a million documents at 50,000 a second in bounded memory;
and a herd's p99 at most 1.2 times as high beside listings. No item repeats, a listing ends, and it has every item whose access path was unchanged throughout.

## Stable pages without a snapshot

Pinning a snapshot would hold about 80 MB of pages for each second on a node. Instead the first page fixes a certified size of each shard. Only a grant, a membership or a link that began below
that size produces candidates, and such *old* records can only disappear. The listing scans each shard's grant index for *roots*, goes up to the highest root, lists its subtree, and remembers that folder in the token.

I looked for an order that needs no memory, such as listing each document under its nearest root. There is none without reading history: after a root's grant is revoked, nothing in the state shows whether its subtree was listed.

## What differs from the reviewed design

| Question | Design | Built | Why |
| --- | --- | --- | --- |
| The evaluator's crate | `verifier` | `listing` | No allow depends on it, so a check's trusted code gains only one constructor. |
| The start sizes | from the page's own heads | a first trip reads every shard's index state | One step refuses an incomplete index, voids a token after a recovery, and puts every old record below a known head, so a page needs no anchors. |
| A moved root | omitted | listed, unless a descent may have listed it | A directly shared document would vanish from an offboarding because someone moved its folder. The token records the first 64 roots that descents have listed; beyond that the design's rule applies. |
| `--under` | always a descent | a descent only with access to the folder, and otherwise the scan with a filter | The guest's search would have read all 100,000 documents again. |
| A page's end | at 300 KB | at its limit, or after 8,192 records and 8 for each item | Callers ask for 50 items, not for 300 KB. A user with few documents pays for all shards either way. |
| An item's role | a check | the evaluator predicts it, and a decision for that role proves it | A whole check reads a membership for each group on the chain. The page already has all of the user's groups. |
| Fingerprints of folders | 8 bytes of the digest | salted by the start time | Otherwise 2^51 hashes would hide a chosen document from a listing. |

`UncheckedCandidate` is no broken variant, because an item's type needs the grant from its check.

## Finding the reads

An evaluation continues past a missing read with a predicted number of candidates, so that one step asks for a whole level of a tree. The prediction is the mean subtree at that depth, and the density of a range's digests.

With 200,000 documents in folders of 30, the first version counted each unread range as full, and had one mean for each folder. It took 490 bytes and 45 us of the client's CPU for an item, against 151 and 14 for direct grants.
It now takes 2.0 to 2.4 reads for an item, where 2 are needed, in 5 to 15 steps for a page of 4,000, with 3 to 30,000 children in each folder. The client's CPU fell to 21 us, and to 16 once each ancestor was judged once.

## Wrong guesses

- **A listing can use a gateway while the client's checks stay direct.** Under 1,500 writes and 5,000 checks a second, their answers superseded the page's heads: 3.26 requests on average, and up to 8 trips.
  With all calls on the gateway, every page took 2. So a listing now moves its client there for the next 1,000 answers.
- **Each document can walk its own chain.** With 10,000 documents at depths of up to 100, that took 880 us for each, because every step repeats the walk. Each evaluation now judges an ancestor once.
- **A slow batch should shrink.** A page of principals has a fixed cost, so smaller batches only repeated it more often. A batch now has at least 1,024 items.
- **A gateway's item can begin without a read.** Its round then waited for no shard, forever.

## Measurements

`experiments/listing_costs.py 5 page 200000 2000000`: first pages of 50 through an agent, for ten users in 20 groups each. The sizes are medians in KB, with the largest in parentheses. Every page took 2 trips.

| The user's documents | 200,000 records | 2 million | Growth |
| --- | --- | --- | --- |
| 4,040 | 33 (40) | 38 (45) | 1.15 |
| 24 folders of 30 | 61 (80) | 72 (92) | 1.18 |
| 240 | 95 (110) | 115 (133) | 1.21 |
| 120 | 144 (167) | 175 (201) | 1.22 |
| 24, which is the whole listing | 270 (282) | **339 (352)** | 1.26 |

The last row reads all 64 shards for 22 principals, at 230 bytes each. **So a user with fewer than about 60 documents misses the 300 KB at 2 million records.** Only an index on the principal's own shard avoids that.
Sending each principal's digest once, instead of once for each shard, saved 44 KB of it.

`listing_costs.py 5 stream 1000000`, with the five nodes and the client on four cores of a busy host. The first of the two runs had a load average of 90 to 170, and the second of 27 to 120.
**The CLI reached 50,000 a second in three of four cases, and the agent in none.** No quiet machine has run it.

| A million documents | CLI: items/s | Its CPU for an item, us | Its memory, MiB | Agent, in pages of 10,000: items/s | Proof of an item |
| --- | --- | --- | --- | --- | --- |
| direct grants | 50,700; 54,600 | 12.0; 12.4 | 107; 101 | 42,400; 47,100 | 226 bytes |
| folders of 30 | 34,100; 58,900 | 16.4; 15.5 | 141; 138 | 34,900; 43,900 | 464 bytes |

About 60% of that CPU is on the one thread that evaluates and checks, and a batch's steps do not overlap with it. Fetching the next batch meanwhile is the next gain, but that batch would precede its call.

The guest's search, in a folder of 50,000, takes 2 trips and 48 KB for its 20 hits. A page of the principals of a group with 10,000 subgroups takes 26 requests, 4.6 MB and 1.2 s.

`listing_herd.sh` is written for 32 cores. It ran only scaled down: nodes on two shared cores, a zone down, and 50 restores, 3,000 checks and 300 writes a second. In this order, at a load average of about 27:

| Listings/s | 0 | 50 | 0 | 50 | 0 | 50 | 500 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Restores' p99, ms | 49 | 50 | 58 | 54 | 54 | 79 | 315 |
| Revocations' p99, ms | 9 | 22 | 12 | 15 | 16 | 53 | 330 |

So 50 listings a second gave 1.03, 0.94 and **1.47** times the p99, and 500 gave **5.9** times. No call failed. An earlier series at a load average of 230 had controls from 104 to 1,171 ms,
and ratios of 1.2 and 1.5 at 50, and 1.9 and 13 at 500. Most listings failed there at 500, but no restore or revocation did. **The 1.2 times are not shown, and are missed in an overload of listings.**

A page of up to 256 items has the class of reads, and a larger one that of bulk work.
Listings also move the fleet's other calls to gateways, where one thread serves all classes of a connection. That may be why the revocations suffer; I did not measure it.

## Checks

- `pages.rs` compares 700 random listings with a naive model and with checks. Another 1,500 run under writes between their pages or their reads. It detects five broken variants, and each range of another ledger, start or limit fails verification.
- `test_listings.py` compares listings with checks on two cells, under writes and through two agents.
- The simulator and the fault test run no listings.

## Open

- A token records 8,192 separately shared folders. Evicting those behind the scan would need each changed ancestor's history.
- A role that changes during a listing is a new grant, so its document may be missing. The record does not say since when the principal has had any role.
- Each page of `list-principals` reads two ranges of every granted group and subgroup.
- A restore from an exact backup begins no backfill. Once its logs have regrown, it accepts an earlier token, and may then repeat an item.
