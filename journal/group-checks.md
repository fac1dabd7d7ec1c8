# Checks through a group

This rule omitted the account, and is replaced: see [common-instant](common-instant.md).

## Problem
A document and a group are on different shards. A check can read the group's grant, miss its
revocation, and then see a user who joined afterward. It must not allow. Each sequential request
adds a certification round to a restore, and popular documents are written all the time.

## Options
| option | requests | defect |
| --- | --- | --- |
| read the document, the group, then the document's version again | 3 | starves while the document is written |
| the same, but compare only the grant's value | 3 | unsafe: revoke, join, leave, grant again restores the value |
| read both again under one nonce, without versions | 2 | unsafe: one nonce does not order two shards |
| accept if either object's version is unchanged | 3 or 4 | starves when a large group and its document are both written |
| **store the leaf index at which a member was added** | usually 2 | 9 bytes for each member, 1 for each grant |

## Decision
The last. If the client knew a head above `added_index` before it read the document, and sees the
member afterward, the membership covered the whole read of the document. Other writes to either
object do not matter. A restoring client may learn the group's head only in its first request, so the
second also reads the document again: an unchanged version gives a common instant too. That costs
one more document proof for checks that need groups. `crates/verifier/src/interval.rs` has the argument.

Absence of a member has no such index, and validating it by the group's version would starve on
large groups. So a denial is fresh in each part, but is not a snapshot.

A saved proof cannot refer to what the client knew. It uses only the heads in the file, and derives
each nonce from the previous step's responses to prove their order.

## Tests
A property test interleaves reads with write cycles in which no state allows. With both objects
written before every read, a new client finishes within four requests. Asserting request counts
found a bug: links, which cannot join groups, paid for a second request.
