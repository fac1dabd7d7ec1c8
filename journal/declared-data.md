# Omitting what the client already holds

## Problem
On 15 machines with 50 million records, a fleet write received 1,290 to 1,330 bytes and a check 1,230 to 1,280, against required figures of 1,300 and 1,200.
A restore received 208 to 215 KB, and verified 12.0 to 12.1 signatures against a required 12.

[The model](../experiments/response-bytes) had predicted 1,137 bytes for a check. It warmed each connection for 30 s, so it missed that a client receives the account filter
once for each connection. It now counts 30 s after a warm-up of 10 s, as the benchmark does, and replaces a third of the connections at that point.

## Changes
The decoder still returns exactly what the prover built, so these changes need no trust. Figures are from the model, and each row includes those above it.

| | Restore, KB | Check, bytes | Write, bytes |
| --- | --- | --- | --- |
| cache references of two bytes, and the cache from the first frame | 209.0 | 1,217 | 1,187 |
| no nonce root, heads root or write, which follow from the request | 208.8 | 1,202 | 988 |
| **declarations**: the client names the frontiers and buckets that it has from other connections or its disk | 192.4 | 1,139 | 965 |
| no state root beside a proof of one or two checks | **192.4** | **1,113** | **965** |
| the same from a backup without frontiers, and without the failover | 208.8 | 1,102 | 963 |
| the same as the fourth row, with 200,000 deleted accounts instead of 10,000 | 224.1 | 1,323 | 967 |

The cache should also save a restore 2 KB, since all shards have the same hash of the filter. The model cannot show that, because it salts that hash for each shard.

**Marks at the document's head.** That shared hash does prove that a mark which was read on one shard holds at another's head. A restore then needs greetings only for its allows
through groups. The rule does not apply to a shard whose subtree differs, as during a deletion or a replacement. Its test fails if the hashes are not compared.
Only the model that wrote it has checked the argument, which is in `crates/verifier/src/interval.rs`.

Real processes on loopback, with 500,000 records, a zone down, and 200 fleet clients that send 1,500 writes/s and 4,167 checks/s. The host's load average was 100 to 700, and no answer was wrong.
The first two rows are alternating runs of 100 restores. In the others, both builds ran at the same time. The filter has only 100 marks at that size.

| | Before | After |
| --- | --- | --- |
| Signature checks of a restore | 12.23, 12.07, 12.17 | 11.15, 11.33, 11.42 |
| Restore, KB | 117.1, 116.8, 116.4 | 108.7, 109.8, 109.6 |
| Check, bytes | 697, 695, 701 | 691, 659, 661 |
| Write, bytes | 1,174, 882, 886 | 1,135, 687, 686 |
| Clients' CPU, s | 10.8, 9.7, 8.4 | 14.8, 9.9, 8.6 |

In the first simultaneous pair, a write took 1.18 requests before and 1.89 after. The host's stalls are the likely cause; we did not trace it.

## What remains

| | Restore, KB | Check | Write |
| --- | --- | --- | --- |
| sibling hashes of documents | 124.2 | 578 | |
| records, flags, and the other hashes outside the filter | 15.1 | 76 | |
| the account filter | 18.8 | 51 | |
| heads and links | 22.6 | 268 | 352 |
| hints and follow-ups | 10.5 | | |
| the leaf and its proof | | | 101 |
| proofs of the nonce and the heads | 0.6 | 85 | 295 |
| signatures and other fields | 0.7 | 52 | 218 |

The second and fifth rows are differences. The model has no notices, hedges or TLS. The goals of 150 KB and 900 bytes are below the documents' hashes, the links and the certificates together with the records.

## Costs elsewhere
- A restore's requests grow by 1.6 KB, and a fleet call's by about 3 bytes for each check or write. The frontier file has about 18 KB.
- A client hashes a proof twice to derive its root. That doubles the decoding of a check, from 7.0 to 14.6 us on the busy host, for 26 bytes. Restores and repeated heads do not pay it.
- A client has frontiers only for shards that it has read twice. One that only restores and exits saves none.
- A proxy must hold the requests to decode responses, and must remove declarations.

## Not built
These gains are computed.

| Option | Restore, KB | Check | Cost |
| --- | --- | --- | --- |
| state hashes of 24 bytes | -34 | -150 | 96 bits against collisions, and a rehash of every state. Nothing else reaches the 160 KB that the instant herd needs. |
| buckets in the Elias-Fano code | -3 | | another state format |
| no principal that the client asked for | -3 | -13 | The decoder has only its digest. |
| compact hints and follow-ups | -2.5 | | two more frames |
| buckets of 512 marks | +1.5 | -20 | Each check decodes four times as many marks. |
| signers confirm the greeting in the round's signature: 9 signature checks | | | a new signed statement and peer message, for 0.1 ms |

## A wrong guess
The first checksum of a frontier was the XOR of 8 bytes of each hash. Frontiers enter the dictionary before their response is verified, so a lying node could have planted one that
made honest nodes' answers invalid. It is now a hash of all bytes. A test fails if the node does not compare it.

## Review

A model that did not write them reviewed four commits against P1 to P5 and R1 to R7, by reading the code. It found no counterexample, and ran no model check.

| Commit | Why it holds |
| --- | --- |
| `a3b112a`, a mark at another head | Leaf hashes cover whole keys, so equal subtrees have the same stage and bucket. The account was then active until the latest instant of all reads with that hash, and the pairwise rule holds with that instant. A marked or incomplete filter never enters the rule. |
| The same, with suspensions | A resumption leaves the mark. A later suspension needs no permit, so **the activation must mark every account that has a version**, even an active one. The reviewed draft does. |
| `fe856ef` and `f91c78a`, omitted data | The decoder rebuilds a whole response, and the verifier then checks it as before. A derived root still needs three signatures, and an inserted write its inclusion proof. A wrong frontier or bucket can only cost bytes or invalidate a proof. An abandoned request changes no shared state. |
| `0f4807a`, omitted versions | It drops only the rule for the reported version, and then reports none. The rule for R4 is unchanged. |

- The client drops a declared frontier when a larger head arrives. That is right only because a connection never links below its last head.
- Checksums of buckets have 64 bits. A lying node that found a second preimage could invalidate that client's proofs from honest nodes too, but not cause a wrong answer.
- Expecting three signatures instead of four is as strict as before. The OpenAPI schema became looser: a result without `version` has no types for its fields. A test still requires the version by default.
- The Python test of the second nonce repeats until it sees the expected count, so it shows only that this count can occur.
- The deterministic simulator and the forging proxy encode neither declarations nor relative frames. The review added a test that alters every byte of two such frames.
