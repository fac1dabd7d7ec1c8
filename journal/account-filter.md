# Account status beside the document

[Removed](hierarchy-checks.md#the-account-filter) in format 5.

## Problem
A check read the account from its own shard, which is in another cell two times in three. A single fleet check took 1.7 requests, and a check
cost 1,490 response bytes, against required figures of 1.25 and 1,200. [The roofline](response-bytes.md) of that layout was 1,250 bytes.

## Decision
Every shard holds a filter of the accounts that may be deleted. [The formats](../docs/reference/formats.md#account-filter) have the rules, and [`filter_changes.rs`](../crates/wire/src/filter_changes.rs) the safety argument.

## The layout
[A model](../experiments/account_filter_layouts.py) counts only the filter's bytes, through a connection's cache of 1,024 slots. A check is the mean
of a connection's checks 211 to 630. A restore reads each account on its document's shard.

| Layout | Check, bytes: 10,000 deleted | 200,000 | Restore, KB: 10,000 | 200,000 |
| --- | --- | --- | --- | --- |
| exact keys | 277 | 450 | 82 | 120 |
| Bloom blocks of 32 bytes | 91 | 266 | 44 | 79 |
| Bloom blocks of 64 bytes | 54 | 256 | 43 | 79 |
| Bloom blocks of 256 bytes | 25 | 326 | 51 | 107 |
| buckets of at most 64 fingerprints of 24 bits | 56 | 255 | 45 | 78 |
| **of at most 128** | **34** | **266** | 49 | 84 |
| of at most 256 | 25 | 312 | 58 | 103 |
| of at most 128 with 26 bits | 34 | 308 | 51 | 96 |

Bloom blocks are no better, although the model sizes them for each count. A real one cannot grow without its keys, while buckets split by themselves.
With 24 bits, 1.2% of the active accounts are marked at 200,000 deletions, and 26% at 5 million. A cluster of that size needs longer fingerprints.

The old cache chose a slot by a hash's first bytes, and held no values. Both ends now run CLOCK replacement. In a first version the node named each new item's slot, and a test found that a flipped bit there still gave a valid response. Clients of wire version 2
get no cache, which [costs them](response-bytes.md#the-encoding) 92 bytes a check.

## Measurements
[The real prover and codecs](../experiments/response-bytes) at 50 million records:

| Response bytes | Check: 10,000 deleted | 200,000 | Restore, KB: 10,000 | 200,000 |
| --- | --- | --- | --- | --- |
| every account from its own shard | 1,471 | 1,634 | 230.9 | 264.5 |
| the filter of the document's shard | **1,137** | **1,367** | 261.3 | 286.1 |
| in a restore, one range of the filter on each of 64 shards | | | 218.5 | 249.5 |
| in a restore, one range on each of 8 shards | | | **208.5** | **239.4** |

A check needs 0.85 answers instead of 1.39. What remains of it is mostly the document's path, 578 bytes, and links, 262. A restore keeps 124 KB of
documents' hashes and 36 KB of links, so 900 bytes and 150 KB are out of this design's reach. That program showed a write at 1,162 bytes instead of 1,143,
but its two runs make different calls, and we did not look further.

Real processes on loopback, once, with `herd --clients 300 --arrival-window 10s --records 500000 --write-rate 1500 --fleet-clients 100 --check-rate 3000 --warmup 5s`.
The host was overloaded, so only counts mean anything. No answer was wrong. 1,537 of 1,620 single checks took one step and the others two, so at most 1.05 requests.
None of the 300 restores took a second nonce, and they verified 12.07 signatures on average.

## Other options

| Question | Option | Defect |
| --- | --- | --- |
| The leaf of a mark | a new kind of write | Older clients decode every leaf for `changes` and `reconcile`, and would report an invalid proof. |
| | a deletion on a foreign shard | They would report a half-finished deletion as done. |
| | **an unchanged removal from a reserved group** | It shows in `changes --all`. |
| How a deletion states its marks | a tag in its request id | One write fewer, but a caller may choose the id. |
| | **a permit in the state** | |
| The filter of a new cluster | a flag in the manifest | Older clients reject any new field. |
| | a flag in each node's configuration | One node without it can lead a shard's first write, and then admit an unmarked deletion. |
| | the first deleting client activates it | Any writer could then declare a filter complete, and so revive deleted accounts. |
| | **`cluster up` runs the activation** | A cluster on real hosts needs the command once. |
| Where the client keeps the filter | in memory, named by a digest in the state | Each deletion would send every client's next checks to a second step. Not built. |

## Costs elsewhere
A deletion takes a read and three sequential writes, adds a leaf to each of 64 shards, and needs every cell. Without a filter it takes the read too.
An older client can no longer delete accounts. Until a client finds the filter complete, one check of each call reads it besides the account.

## Failures and wrong guesses
- We expected the document's shard to be best for a restore too. Its three connections then each receive most of the filter, which is worse than no filter.
- The first restore read marks without knowing the stage, and fetched all accounts in its follow-up if there was no filter. That lost no trip. But in the
  fleet simulator's instant herd without a filter, the p99 rose from 6.5 to 9.2 s, and 28 of 188 restores failed instead of 5 with small packets. A lower admission cost
  for marks did not help. The greeting now tells the stage.
- The first client read the stage and then deleted. The fault test's first run activated the filter in between, and told a current client to upgrade.
  It now obtains the permit and sends the same write again.

Only the model that wrote the safety argument has checked it. The simulator finds a wrong allow without each of five rules, and the verifier's test runs every
interleaving of three writes with a check's reads. The activation has no exhaustive model.

## Review

A model that did not write this change read the client, the verifier, the state machine and the argument.

- **One wrong allow, fixed.** The filter's groups were not reserved. With an admin credential, `group remove group:freshledger:account-filter:N service:stage:03` completed one shard's
  filter without the copy, and a check then allowed a deleted account. An application that passes on its users' ids could send that. The library now refuses such a write,
  and a node refuses it from an older client. A client that speaks wire version 3 itself is still trusted to keep the order of the steps.
- Every deletion passes one rule of the state machine, whichever client, retry or reissue sends it. A half-finished one leaves only marks or a permit, and neither allows anything.
- A mark enters the interval rule like a header, also when a restore reads it on another shard. An inconclusive mark never allows.
- The greeting, the hints and the compact encoding only select reads or rebuild a proof. A deletion reads a proven stage before it marks.
- On real processes, accounts that old clients had deleted at each stage of a [rolling upgrade](rolling-upgrade.md#to-format-version-3) stayed denied after the activation.
