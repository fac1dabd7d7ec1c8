# `reconcile` omitted a revocation after two lists that lacked its document

[feed-inherited-changes](feed-inherited-changes.md) has replaced its rule for `changes`.

Found by an independent model, on real processes. This closes what [reconcile-previous-cursor](reconcile-previous-cursor.md) left.

## Cause

A cursor retained the heads of its predecessor, so an unreported change survived one reconciliation. An idle reconciliation even dropped those. `changes` ignored them, and so did a reconciliation of all principals after one with a list.

## Options

| Option | Defect |
| --- | --- |
| A chain of predecessors | Any bounded chain hides a change after enough incomplete lists. |
| The cursor holds its whole list, and reports every id that it lacked | It grows with the list although nothing has changed, and reports unchanged documents. |
| Digests of the list's buckets | With 1% of new ids in a large list, every bucket differs. |
| A Bloom filter of the list | A false positive hides a change. |
| **The cursor keeps the last position that covers every object, and the listed objects that changed since** | Chosen. It grows only with the changes, and has the bytes and the rule of version 3. |

## Fix

An object that the cursor records is compared with its heads, and any other with the covered position. A reconciliation now copies that position instead of advancing it, and records each listed object that has a later version in its chain.
Forgetting an object only reports it again, so any limit is safe. Only `assume_complete` advances the position, and only to the heads of `since`, which precede every part of a split list in any order.

`changes` begins at the covered position, and below the heads returns only the changes of objects that were not reported. So the agent's memory of split lists is deleted.

The earlier entry called both cases impossible for a cursor of bounded size that advances. That is right, and the fix gives up the second half: without the caller's statement, the position does not advance.

## Tests

`tests/python/test_reconcile_incomplete_lists.py` has the three former expected failures, and the cases of principals and of the change feed.

## Cost

- A cursor grows by 16 bytes for each listed object that has changed since the covered position. The agent records 65,536 at most, which is 1 MiB.
- Until a caller sets `assume_complete`, each reconciliation repeats the changes beyond that limit, and those of a split list's later parts.
- `changes` reads the log from the covered position, which may be old. A cursor from `heads` avoids that.
- A cursor of 0.3.0 has already lost what its own predecessor left out.
