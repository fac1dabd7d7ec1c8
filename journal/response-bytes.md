# Response bytes and their roofline

The nodes' links limit the herd. At 50 million records, a restore should take at most 230 KB, a fleet write 1,600 bytes
and a fleet check 1,200. A compact encoding meets the first two in the model below, and misses the third.

| | Restore, KB | Check, bytes | Write, bytes |
| --- | --- | --- | --- |
| Borsh | 251.4 | 2,106 | 1,766 |
| compact | **227.5** | **1,493** | **1,143** |
| roofline | 212 | 1,250 | 810 |
| required | 230 | 1,200 | 1,600 |

## Method

[experiments/response-bytes](../experiments/response-bytes) loads one shard with a 64th of the benchmark's data set, and uses it
for all 64. Each of 100 clients restores, and then makes the fleet's calls for 90 s beside 30,000 writes/s; the last 60 s count.
The prover and the codecs are the real ones. Figures are medians of the clients' means, so a column need not add up exactly.

These are assumptions: 24 nonces in a round, three cells, a state that the fleet's writes do not enlarge, no account deletion or
group change during the run, and **a second step that reads only memberships**. A check that reads accounts or documents again costs more.
A restore's second step is a follow-up, whose hints and proofs stay in Borsh. Its three greetings add a computed 1.3 KB to these figures.

## What the bytes are

| Borsh | Restore, KB | Check | Write |
| --- | --- | --- | --- |
| state proofs | 202.7 | 1,019 | |
| consistency proofs | 36.3 | 675 | 489 |
| the leaf and its proof | | | 137 and 338 |
| heads and their proofs | 5.2 and 3.1 | 113 and 122 | 81 and 192 |
| certificates and nonce proofs | 1.3 | 127 | 445 |
| lengths, hints and other fields | 2.9 | 50 | 83 |

A check needs 1.39 answers and 0.29 responses on average. A client reaches a shard about every 2 s, or every 1,000 leaves.

## Roofline

R5 needs the path from each record to a signed head, and P3 a link from the client's last head. A sibling hash that the
client has never seen cannot be compressed. The program counts those from the sorted keys, without the prover. It gives the client
unlimited memory for hashes of accounts and groups, and charges nothing for roots, lengths, flags or what the client asked for.

| Fewest bytes | Restore, KB | Check | Write |
| --- | --- | --- | --- |
| sibling hashes of documents, or the state root | 124.2 | 596 | 32 |
| unseen sibling hashes of accounts and groups | 43.3 | 73 | |
| unknown keys and values | 7.5 | 30 | |
| links: a consistency proof from an old head, then the new leaves' subtrees | 36.3 | 398 | 292 |
| three signatures for each response | 0.6 | 55 | 192 |
| proofs of the nonce and of the heads | 0.4 | 97 | 294 |
| **sum** | **212** | **1,250** | **810** |

**A check's 1,200 bytes are below this roofline**, though only by 4%, and the bound is not absolute. A client that has run for
hours and holds every hash of accounts and groups would reach 1,177. The bound also counts the hashes of a popular document
again at each read, and assumes that members sign once for a round, which needs the proofs of the nonce and of the heads.

A restore is 7% above its roofline, a check 19% and a write 41%. The last section lists what remains.

## The encoding

The first plan was to put frontiers in the head tracker and a new kind of proof in the verifier. We kept that state on the
connection instead, as HPACK does for headers. The decoder returns exactly the `CertifiedResponse` that the prover built, so the
verifier, the tracker, saved proofs and fork evidence are unchanged. If a proof does not start from the frontier that the
connection has carried, as in a fork, the encoder sends it literally.

| Step, in this order | Restore, KB | Check | Write |
| --- | --- | --- | --- |
| varints, repeated masks, absent heads, and hashes that a leaf's proof shares with the link | -5.0 | -121 | -246 |
| extensions of a frontier, which also give the log root | 0 | -339 | -377 |
| no log root beside any other link | -2.0 | 0 | 0 |
| short headers and entries: binary UUIDs, and no key that follows from its value | -16.9 | -63 | 0 |
| a cache of 1,024 hashes of accounts and groups | 0 | -92 | 0 |

The check's last three gains are from an earlier run, with records of format version 1. With 256, 512 and 4,096 slots, the cache saves 33, 63 and 128 bytes. It takes 32 KiB at each end from a connection's third response,
which is 130 MB on a node with 4,000 active connections. It is the step that gains least for its cost, and should go if accounts
move beside their documents. A node shares each frontier between its connections.

| CPU, us; medians of three on a busy machine | Restore | Check | Write |
| --- | --- | --- | --- |
| node: encoding | 60 to 131 | 0.4 to 2.0 | 0.4 to 1.2 |
| client: decoding | 50 to 259 | 0.6 to 5.6 | 0.9 to 3.6 |
| client: verifying links | about 190 to 138 | 4.1 to 2.9 | 2.9 to 2.0 |
| client: verifying state proofs, unchanged | 880 | 4.4 | |
| client: signatures at 38 us, computed | 340 | 33 | 114 |

Links verify faster because `verify_prefix` hashed the old root twice. The decoder hashes the new frontier, so in total a
client pays 4 us more for a check, or 9% of these rows, 11% more for a restore, and 2% for a write. The node also copies each
response once more, and its prover records offsets; neither was timed alone.

## Not built

These gains are computed. Most of the first three options [were built later](declared-data.md).

| Option | Restore, KB | Check | Write | Cost |
| --- | --- | --- | --- | --- |
| no state root beside a state proof | -2.4 | -44 | | The decoder hashes every state proof a second time, or the verifier does so before it knows the head, so that an invalid state proof hides a fork. |
| no principal or write that the client sent | -3.2 | -13 | -115 | The decoder needs the requests, even abandoned ones, and a read holds only digests. |
| no nonce root and heads root | -0.2 | -18 | -64 | The same, and 11 more hashes. |
| a filter of deleted accounts in the state | up to -50 | up to -250 | | A new state layout. It is the only option here that lowers the roofline, and [was built later](account-filter.md). |

## Wrong guesses

- The cache first seemed to save 217 bytes of a check. The program's shards shared one tree, and so their hashes. It now salts them.
- We expected the heads proof to be small. A cell's shards are interleaved with the others', so a response for a whole cell held about 30 hashes of absent heads.

## Review

A model that did not write this change reviewed it; no person has. Every decoded field, including a derived `log_root`, still passes the unchanged checks of signatures
and proofs, so a wrong decoder state can only fail a response. The one change to trusted code, in `verify_prefix`, checks the same roots and length. It found no defect.
Five of six mutations failed an existing test. Tests now also cover the size limit across the answers of one frame, and log sizes up to 2^64 - 1, which the decoder uses before any signature is verified.
