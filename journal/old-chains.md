# Restoring with a manifest that is 100 replacements old

## Problem

Such a restore must have at most 1.5 times the p99 of a current one. It had [2.5 to 5.6 times](membership-commands.md), because each link has four signatures: three members' and the root key's.

## Options

| Option | Cost of 100 links | Verdict |
| --- | --- | --- |
| One check for each signature | 20 to 26 ms, measured | |
| Tables for frequent keys | It helps only the root key's quarter, and a table costs 25 checks. | |
| Links that skip epochs: a transition commits to the whole history, and counts wherever three signers are trusted | Counted: 103 signatures if one seat changes 100 times, and about 200 if all change in turn, since three members outlast only three links | Rejected. |
| A root-signed checkpoint | one signature | It needs the offline key, which healing exists to avoid. |
| **One multiscalar multiplication for all signatures** | about 4 ms, below | Chosen. |
| **Sending the links at the request's admission** | They are verified during the round. | Chosen. It was not timed alone. |

Skipping gains only half for the changes that zone losses cause. It also leaves the skipped links' signatures unchecked, so a gateway could corrupt one. The client would store it, and a later holder of
another epoch, such as the reader of a saved proof, would need exactly that signature.

## Safety

The rules of a link are unchanged, so the chain model and its argument about two retired voters beside an old disk hold as they are. Only the check of the signatures differs:

- The batch has the cofactor, so a signature is valid in every batch or in none. The state machine checks `LinkEpoch` with the same code, so it accepts each link that its node has adopted.
- That accepts more than the single check: a commitment with a component of small order. Only the key's holder can build one, and members assemble links only from signatures that pass the single check.
- A contradiction counts as a fork only after its batch has passed. A failed batch appends nothing.
- A batch has at most 128 links, which bounds the work that forged ones cause.

Only the model that wrote this has reviewed it.

## Measurements

In a release build, the 400 single checks take 16.2 ms, and `append_links` with its batch 4.4 ms. Each is the least of 40 tries, in three alternating rounds that agree within 1%. Three members signed all links, which saves the batch a fifth of its points.

`experiments/healing_benchmark.py replay BINARIES --records 1000000 --herd-clients 1200 --seconds 3 --check-rate 100000`, at `7fe3b075` before its rebase, with three cells on 32 cores. The herds alternate. Times are p50/p99 in ms.
**The host withheld 785 CPU seconds in these 290 s**, so the pairs differ more than their halves.

| Beside | 100 links old | Current | Ratio of the p99 |
| --- | --- | --- | --- |
| nothing | 86/246, 56/135, 15.1/26.2 | 51/125, 11.5/71, 11.0/19.3 | 1.97, 1.90, 1.36 |
| 100,000 checks/s | 461/1,720, 36/116, 62/168 | 557/1,458, 14/69, 21/59 | 1.18, 1.67, 2.84 |

Each restore sent one request to each cell, and none failed. The least disturbed pair shows 4.1 ms at the median. **The bound is not shown**: four of six pairs miss it. With a cost of 4 ms it holds wherever the p99
of a current restore exceeds 8 ms and the client has a free core, which still needs a run on a quiet machine. What remains is 505 square roots and the multiplication; skipping on top of the batch would halve both.
