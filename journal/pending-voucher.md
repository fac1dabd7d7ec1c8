# A pending voucher accepted a later loss

Found by an independent model.

## How it showed

Nodes 1 and 2 were down during a revocation. After a power loss they started alone and got true vouchers. Nodes 3 to 5 then started on empty mount points.
The cell became ready without another command, and allowed the revoked user.

## Cause

A voucher was one bit. It enabled both the branch for three undamaged disks and the two branches that give up writes, until its replica was active.

## Fix

`vouch` first asks its node which disks of the cell are damaged (`/disks` on the metrics port), prints them, and writes each one's node and incarnation into the voucher.
The node takes a lossy branch only if its voucher names every damaged disk, and reports its voucher to peers only then. New damage always starts an incarnation, so no clock is involved.
The check is on the vouched node, so peers of release 0.2.0 need no change.

A timer was rejected in [review](lossy-recoveries.md#review): empty mounts can appear within it, and a slow start voids a true voucher.
The confirmation text does not name the disks, so that existing procedures keep working. With `--confirm`, the list is therefore that of the confirming run.

The first version asked the peers with a nonce of its own. A peer answers only the last request of a flush, so a vouched node that still waited never got an answer to its recovery request. The survey now uses the round's nonce.
It also accepted answers from just before the command, and so showed a disk as undamaged that had been emptied since. It now counts only later ones.

## Tests

`pending_vouchers_accept_no_later_loss` runs the case through the CLI, and then recovers on the real volumes. Two unit tests in `consensus/tests/recovery.rs` cover a partly visible loss and a second loss of one node.

## Cost

`vouch` waits 10 s if the silent and the damaged nodes together are three or more. It needs the node's metrics port; without an answer, the voucher accepts no loss. No format changed.
