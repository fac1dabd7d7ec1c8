# The runbook had the operator empty a new cell that had activated

Found by an independent model. The steps came from [an earlier fix](source-lost-in-handover.md).

## How it showed

One new member copied a [second seal](second-seal.md), and blocked the move. For a stuck move, the runbook said to empty all five new nodes and to vouch with `--accept-data-loss`.
The cell then copied its source again, and allowed a grant whose revocation four healthy disks had held.

## Cause

The steps assumed that a stuck cell has acknowledged nothing. But a cell can serve while one member is stuck, and each shard activates by itself.
So "unless a node is `active`" would not have been enough: if the source lost a write of only one shard, all five nodes are `catching_up` while the other shards take writes.

## Fix

The runbook no longer empties the cell, and needs no voucher. If three nodes are active, the move ends without the others, which are emptied once the source has deleted the shards.
Otherwise the operator rebuilds one node at a time, so log recovery keeps every acknowledged write. The timeout of `cluster add-cell` says so if a shard has activated.

## Tests

`test_stuck_handover.py` follows both cases, and requires that a grant which the new cell has revoked stays denied.

## Cost

Up to five copies in sequence, instead of five at once.
