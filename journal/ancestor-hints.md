# Ancestor hints for ordinary checks

## Problem
On 15 machines at `550c24a`, with half of the documents three folders deep, the herd's p50/p99 was 229/1,098 ms against 63/117 without folders. The fleet's checks took
432/3,981 ms against 40/111, with 1.6 times the packets. An ordinary check took one step for each ancestor.

## The least work
Any ancestor may be trashed, so R4 and R5 require a fresh proof of all four records of a chain, even for the document's owner. No ancestor's read can be skipped.
The benchmark assigns folders at random, so a working set shares few, and has up to 2.5 times the document reads. These figures are computed for one chain on three cells, without groups:

| The client knows | Steps | Requests |
| --- | --- | --- |
| only proven parents, as before | 4 | 4 |
| the chain after the first answer | 2 | 3.11 |
| the chain in advance | 1 | 2.41 |

An ancestor's group adds a step. Fewer requests need a chain in one cell, but a document's shard follows from its id.

## Decision
A node sends `AncestorHints` before an answer that holds a parent. It detects one by the lengths of the proof's values, so other data causes no tree lookup.
The client keeps these hints and all proven parents in a bounded table, and adds the predicted ancestors to a check's step. A proven parent replaces a node's hint, and never the reverse.

A predicted read counts only if the proven child names it. So it is the read that the check would have asked for next, with an earlier instant, and the
[rule for one instant](common-instant.md) is unchanged. A wrong prediction is not awaited: otherwise a former folder's unavailable cell would fail the check.
It can still delay a further step by a quarter of the remaining timeout.

The interleaving tests and their broken variants now also run with fixed predictions, which the moves make right or wrong. Another model has [reviewed](folder-costs.md#review-of-the-ancestor-hints) this argument.

## Measurements
15 loopback nodes, 200,000 records, 100 clients and the test profile. Both versions ran at the same time on a busy host, so only the counts are reliable. Ranges cover three seeds.
Each client made only about 20 single checks or 5 batches, so the gain of remembered chains is mostly absent, and was not measured by itself.

| Call | Requests before | After | Without folders | p50 before, ms | After |
| --- | --- | --- | --- | --- | --- |
| one check | 2.65 to 2.70 | 2.15 to 2.25 | 1.08 | 6.2, 4.7, 3.9 | 4.2, 2.9, 2.4 |
| 16 checks, beside 500 writes/s | 11.5 to 11.7 | 6.5 to 6.6 | 3.9 | 152, 12.1, 8.0 | 83, 8.1, 5.6 |

Response bytes fell by 4 to 8%, and the client's CPU time by 15 to 17%. Without folders, requests and bytes are within 0.5% of the earlier ones, and CPU time within 2%.

## The restore is unchanged
It already reads all chains under its three certificates. It takes 6 follow-ups instead of 3, 226 KB instead of 92, and 1.7 times the client's CPU time. The bytes grow like the reads.
The herd's p99 on 15 machines was not measured again, and a herd that is bound by CPU or bandwidth will probably stay above 1.5 times.

| Option | Gain | Verdict |
| --- | --- | --- |
| Short forms for a follow-up's records | 226 to 203 KB | Not adopted: in three of three runs the client's CPU time rose by 2 to 5%, and the p50 by 3 to 11%. Other commits also separated the two builds. It was [adopted later](folder-costs.md). |
| Naming a principal once for all hints of a chain | 9 KB, computed | Not built. |
