# An independent verifier as a test of the docs

## Problem

The format pages claim to be enough to write another verifier. The Rust tests cannot check that: prover and
verifier share their encoders, so both can agree on something that the docs never say.

## Method

`tests/python/independent_verifier` was written from the pages under docs/, the built program and the files that
it creates. No Rust source was opened. It covers saved checks, cursors and, over TLS to real nodes, reads, paged
listings, writes, leaf reads and consistency proofs. It does not cover fork evidence.

All hashes, encodings and decision rules were right on the first run: 21 kinds of check on two cells, and the
worked examples of the three pages.

## What the docs lacked

| gap | how it was found | fix in formats.md |
| --- | --- | --- |
| The credential and manifest files had no format, so `Hello` could not be built. | by reading the files | a new section |
| Nothing said how to authenticate a node, so a second client would have sent its credential to anyone. | `openssl s_client` | the certificate's issuer and name |
| `known_size`, `linked_size`, `is_bulk`, `manifest_version`, `write_leaf_indexes` and `leaves` had types but no meaning. | guessed, then tested | a table of fields |
| How to ask for a listing's next page. | guessed, then tested | the same table |
| `GetConsistencyProof` refuses `from = 0`, although log-tree.md defines that proof. | a failed test | the same table |
| The two levels of `if_version: Option<Option<u64>>`. | guessed, then tested | one sentence |
| Why an `Access` query has the limit 259, and what to do when it is reached. | by counting | one sentence |
| Not every altered byte is rejected. | a failed test, below | step 1 |

## A wrong guess: every byte of a response is covered

The tamper test flips one bit in each byte of each response. One flip was accepted: `nonce_index` 0 became 1. The
client had sent two requests of one step to the same node, so its nonce was in the round twice, as its own sibling.
`nonce_count` is loose for a similar reason: a path at index 0 has the same shape at sizes 3 and 4. Both variants
prove the same statement, that the nonce is under the signed root. Signing the count would cost 4 bytes and still leave
the first case. So the format stays, and the test skips these 8 bytes.

## Following a change

Consistency proofs on the wire later gained a leading old root at power-of-two sizes. The three new sentences in
log-tree.md were enough to follow it, without opening the prover or the verifier.

## Parents, expiries, suspensions and actors

A model that had not yet opened the Rust source extended the verifier from formats.md and records.md. Every encoding was right on the first run. Of 246 saved checks
of random chains, it rejected 61. The model had read the source for a [review](format-3-review.md) by the time it corrected that, so these corrections are not independent.

| gap | how it was found | fix in formats.md |
| --- | --- | --- |
| Groups and the time are read while the chain is still partial. | the 61 rejections | the term "chain" |
| A replaced state can prove any decision, not only an allow. | by reading the source | one sentence |
| Under a parent, a step repeats the account only if it is early. | guessed, then tested | one clause |

It then accepted all 246, and 2,795 more that were saved beside concurrent moves, trashes, suspensions and changed expiries.
Six mutations of its new rules each fail `test_saved_records.py`.

## RFC 6962 vectors

Of the 196 vectors, 143 apply and pass. Each of the other 53 holds a hash that is not 32 bytes long,
which no message can encode; the test prints their names. All but one of those expect a rejection. The
exception is `consistency/additional/sizes-are-equal-one-and-proof-is-empty.json`.

With or without the vectors, `crates/merkle/tests/log_proofs.rs` compares every log proof up to size 70
with the `ct-merkle` crate, and alters each proof hash in turn.
