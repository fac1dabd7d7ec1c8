# Listings in the simulator

## Problem

Listings were tested on a mock ledger and on healthy clusters, but in no run with faults. Required roles were thought to be untested
too. They have had seeds (bit 26), an oracle and five broken variants, but CI's filter missed the name of the variants' test.
The fault test with real processes covers neither.

## Design

Seeds with bits 27 and 29 add listings, from random numbers of their own, so all other seeds are unchanged. They list the main
workload's objects, and a tree of 8 documents, 3 groups and 2 users. A race releases one round of the listing's requests at a time,
and writes between some rounds. Most pages have one or two items, and each continues from a token on a new pager.

The oracle uses only the observer's true history:

| Property | Check |
| --- | --- |
| `ValidItem` | The item's grant, path and chain held at one instant of the call, and no unchanged path gives a higher role. |
| `UniqueItem` | No item repeats, even in a listing that fails later. |
| `CompleteListing` | A finished listing has every item whose path no leaf has changed since it began. |

It does not cover links, listings of granted groups, or a token across a recovery.

## Results

850 random seeds passed: 150 direct, 150 through gateways, 150 beside expiries and required roles, and 100 each without hierarchies,
with replacements, with learners and with new cells. The first 300 finished 3,988
listings with 3,710 required items, and 433 items that changed meanwhile. They found no bug.

All five broken variants of listings fail a script. In 30 random seeds with faults, `TruncatedRange` failed 3, `NewRecordAsCandidate` 2,
and `ForgottenExpansion` 10.
