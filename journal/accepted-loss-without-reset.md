# `vouch --accept-data-loss` on a restored disk caused no reset

Found by an independent model.

## How it showed

An account of another cell was deleted while two members were down. Two of the three that stored its mark were lost, and the third rebooted on a snapshot.
The operator ran `vouch --accept-data-loss` on the three waiting nodes. `account-status` said `deleted`, but a new agent allowed the account from its second check on.

## Cause

The flag changed only the command's warning and confirmation. A [reset](lost-filter-marks.md) needed three reports of damage, and a silent node or a rebooted snapshot gives none.

## Fix

The voucher carries the flag. Its node requires a reset when it adopts a recovery target, unless a disk has applied the shard's seal.
It does so even if all five answer, because the other nodes may have restored disks too.

A first version omitted the reset if three peers had completed log recovery. Its unit test showed that this hardly ever applies, because a vouched node continues after two answers.

The field is optional in the voucher file. The command sends it only to a node that has answered its survey, since a node of 0.2.0 discards a voucher with a second line.

## Tests

`test_accepted_data_loss.py` gives the flag to all three nodes, and to the restored one alone. Both cases allowed the account on the earlier program. A third test shows that plain vouchers cause no reset.
`consensus/tests/resets.rs` covers a node that needs no log recovery, and a peer of the earlier release.

Once each on real processes, a cell with two nodes down recovered without a reset in these cases: the new command with three nodes of 0.2.0, the command of 0.2.0 with three new nodes, and one answering node of 0.2.0.

## Cost

- The flag now has the costs of a reset, even if no write was lost.
- A member of 0.2.0 that is down cannot announce its release. In one run two such members returned after the reset and showed `active`, but a check through one of them was unavailable until its upgrade.
  They ignore the reset, so their signatures match no quorum. The command's warning says to upgrade them first.

## What remains

There is no reset if the command or an answering member is of release 0.2.0, or if the command cannot reach its node's metrics port. To wait for an upgrade instead would stop a recovery that works in 0.2.0.
The warning says to repeat `cluster activate-filter`, which copies the lost marks.
