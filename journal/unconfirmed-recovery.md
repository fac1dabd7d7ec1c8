# A lost move made a document count as deleted

[loss-times](loss-times.md) replaces the rule by which a restore sets the bit.

## Problem

A document left a folder, another cell deleted the folder, and a [recovery](one-recovery.md) lost the move. Checks and `reconcile` then reported the live document as deleted, and an application
purges on that. The runbook asked to stop all purges first, but app servers reconcile by themselves.

## Options

All but the last were rejected by reasoning.

| Option | Defect |
| --- | --- |
| Deny the documents that `Depart` leaves name, in the generation's first entry | It misses a cell without a quorum, a deletion on another shard of the recovered cell, and a move whose records were all lost: a move within one subtree writes none on the common ancestor. It must search the other cells' logs from a time that a fenced disk does not give. The command cannot read a stopped shard, so it would also deny documents whose move survived. |
| The same after the cell serves | An app server can reconcile in between. |
| [A witness for each link](design-recovery.md) in the trusted evaluator | A record, a leaf and a further read for each link. |
| **A bit in the recovery's manifest, until the operator confirms** | Chosen. No client can verify a recovered shard without that manifest or a later one, so the bit needs no read, no clock and no other cell. |

While the bit is set, no call reports an inherited deletion:

| Call | Result |
| --- | --- |
| A check or a restore | `denied`, with the reason `unconfirmed_deletion` |
| A status, a saved proof, a move without the override, the children of a deleted folder | Unavailable |
| `reconcile` | Unavailable, so that no cursor passes a deletion that may be real |

A document's own deletion and an inherited trash are reported as before. A call counts the bit if it was set at its start or is set at its end, because its reads may precede the repeated move.
`cluster recover --confirm` holds the cells and signs the next manifest, like a step of `add-cell`. A restore takes the bit from its backup, and also sets it for a backup with rolled-back shards.

## Cost

- Every recovery needs that command, even one that lost nothing: nobody can prove that of three disks. Until then, real deletions of folders reach no application, on any cell. A mask of shards would spare chains on healthy
  cells, but with three cells and three levels those are under a third.
- Each call of checks takes the client's lock once more. That was not measured.

## Not closed

A manifest from before `cluster upgrade` cannot hold the bit, since clients of 0.3.0 must decode it. There, the command still asks to stop the purges.

## Tests

`tests/python/test_lost_moves.py` has the steps of the former expected failure.

## Two smaller bugs of recoveries and restores

- **A page token survived a restore** whose indexes stayed complete, because only a backfill changed their id. Such a restore now appends a `Begin` and a `Complete` with a new id: two leaves on each shard.
- **A repeated `recover --yes` said that a node was running** if the first had ended during its backfill, which invited a second recovery. Its record now stays as `recovery.unindexed` until a backfill finishes. It counts only
  while its cells have a quorum. Keeping `recovery.pending` instead would have made a later, real recovery start the nodes on their bad disks.
