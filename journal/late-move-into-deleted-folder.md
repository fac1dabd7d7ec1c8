# A move landed in a folder after its deletion

Found by an independent model, on real processes. An agent that was paused for 60 ms between its read and its write moved a live document into a folder whose deletion had been
acknowledged. The move returned success, and the document was deleted for good: 48 of 100 trials on 0.4.0, and none of 100 now.

## Cause
A move wrote [departure records](hierarchy-records.md) only where it could *revive* its document, and a document without a parent needed none. Its new chain was read, but nothing ordered the move against
a deletion there. The simulator, the fault test and the promise check all tested revivals only, so they agreed with the code.

## Fix
A move writes its records on **both** chains, except on the ancestors that they share. A deletion or a move of any of those documents aborts it first, and its reissue reads the chains again.
So no move changes whether its document is deleted. It needs no new record, and holds in format 5. Below a shared ancestor that is deleted meanwhile, a move can still apply; its document is deleted before and after.

`import` may move into a deleted folder by design, so its moves keep the smaller set of records.

Far more moves now hold records on a busy folder, so a deletion could starve in two ways. Its rejection stops new records for 1 s, but clearing thousands took longer, and from the third
attempt on it also backed off for up to 1 s *after* clearing. It now reissues after at most 250 ms and one page of clearing, which renews the pause, and does not back off.

| Option | Why not |
| --- | --- |
| The deletion confirms the folder's reverse records | It would walk the whole subtree. |
| A record only on the new parent | An ancestor's deletion would not see it. |
| An expiry on the move, and a barrier of 650 ms after each deletion | R8 would rest on clocks, and a check could see the deletion before the barrier ends. |
| No records for a document that was never written | Its move would still succeed after a check had reported the folder as deleted. |
| Locks in the client between one call's moves | Designed, and dropped: a batch's plan already orders them. |

## Cost
`experiments/move_costs.py`, through the agent on 64 shards. A new document at depth *d* takes 2*d* more leaves, which the moves of one batch and shard share, and a fourth round trip for the prune.
The times are from one run each, of a release build against a development build, on three cores of a host with a load average of 60 to 90. So only the leaves compare exactly.

| | 0.4.0: leaves each | Seconds | Now: leaves each | Seconds |
| --- | --- | --- | --- | --- |
| 1,000 single moves by 8 threads, depth 1 | 2 | 5.4 | 4 | 11.4 |
| depth 5 | 2 | 3.7 | 12 | 10.7 |
| depth 20 | 2 | 3.7 | 42 | 15.2 |
| A batch of 10,000 at depth 5 | 1.00 | 4.8 | 1.06 | 7.8 |
| A batch that builds a tree of 10,000 | 1.01 | 5.5 | 4.48 | 9.5 |
| A batch that builds a chain of 100 | 1.54 | 0.1 | 102 | 5.7 |
| A deletion beside 8 threads of single moves into it, median of 5 | | 0.013 | | 0.10 |
| beside batches of 1,000 | | 0.40 | | 0.72 |

The chain is the worst case: the batch's plan sends its levels one after another, and each has records on all levels above. On such a host it exceeds the default timeout; `import` does not have this cost.

**Availability.** While a move into a folder is in flight, the deletion or the move of that folder or an ancestor needs the moving document's cell. If that cell fails at that moment, they wait
for it. A trash does not. No design avoids this, because only that cell can tell whether the move was applied. A folder's move also delays the moves into it until it has applied, for 1 s at most after its last attempt.

## Tests
- `final_deletions.rs` in the client's engine tests: a move is held before its records or before its write, with and without an old parent, while its new parent or an ancestor is deleted or moved. One test counts the leaves,
  and one deletes a folder beside 1,000 new records in each round trip. My first version of that one, with 400, also passed without the fix.
- The simulator's observer checks the rule at every leaf. With the fix reverted, at least three of its 60 fixed seeds failed.
- The exhaustive model of three concurrent movers has the property, and a variant that violates it. The fault test's checker and the promise check have the rule too.
