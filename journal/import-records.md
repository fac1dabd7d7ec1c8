# Import and reconcile of parents, expiries and statuses

[A later fix](import-moves-and-deletions.md) writes `active` and a blank parent, and writes moves level by level.

## Problem

`import` loaded only permanent grants, and `reconcile` refused a document with a parent. An application could neither
migrate its folders nor restore a backup that had any. Options without numbers were compared by reasoning.

## Which kind of row a file holds

| option | defect |
| --- | --- |
| use every known column of a row | a grant table's `status` of `deleted` would delete the document forever |
| a `--kind` option | one more thing to state, and one JSON Lines file could not hold everything |
| **the columns select one kind, and the others count as unknown** | chosen; a joined export must be split |

`active` and a blank parent are never written, but take part in the detection of conflicts. Otherwise the rows
`a,deleted` and `a,active` would delete `a` even with `--on-conflict last`.

The [rule for grants](import.md) now applies to each key: an entry, the parent and the status. No import can tell what a parent
gives, so any other parent counts as widening. The rule does not span keys: a resumed import still writes a document's first
parent after one of its grants was revoked.

Shards are written concurrently, so the client's validation of each move misses a cycle inside the file. The import therefore
holds the documents that are parents in memory, at the cost of a second pass over the sorted rows. The same map gives complete
hints in any order of writes. Writing level by level would have read the log up to 16 times.

Variants of sample files found one silent misreading. A line with a single field passed for a document without a parent or status,
so a row with another separator was dropped. It is now refused. `+0000` and the header `Expires At` were refused, and are now accepted.

## Cost of an import

1 million grants on 250,000 documents into five empty local nodes, in alternating runs of the test profile. The machine
had 32 cores and a load average above 50, so wall times and peak memory are noisy.

| | client CPU, s | peak memory, MiB | wall time, s |
| --- | --- | --- | --- |
| before | 7.0, 6.9, 6.7 | 282, 368, 256 | 3.5, 2.1, 3.1 |
| after | 7.2, 8.4, 7.5 | 381, 375, 371 | 1.9, 2.3, 2.0 |
| then 249,980 parents, up to 4 deep; one run | 16.8 | 524 | 3.8 |

So plain grants cost the importing process about 8% more CPU, and more memory: a buffered row now has space for an expiry.
Their writes are unchanged. The cost of parents was not profiled; the client reads each batch's ancestors again.

## An inherited deletion in reconcile

Headers are read level by level. If a document leaves its parent between two levels, and that parent is then deleted, the headers
suggest a deletion that never applied, and the application would erase the document. Confirming each inherited status with a check
reads its chain again. Instead, links and statuses that predate the reconciliation's heads are known to have held together, and only other chains
are confirmed. Without that condition, `document_that_leaves_before_its_parent_is_deleted_is_not_reported_as_deleted` fails.

## Rows that follow a `revoke-all`
The first rule was for each key, so a resumed import added its unwritten grants and parent to a document that `revoke-all` had made private. The import now recognizes that call's
fence in the log, and skips the object's new entries and parent. Skipping them after any revocation was rejected: one removed user would cost all others their grants.
A trash, a deletion and a lower role are still written. A write that is in flight during the `revoke-all` can still apply, because the client reissues it.
