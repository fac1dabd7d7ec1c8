# A recovered new cell never activated

Found by an independent model.

## How it showed

Nodes 6 and 7 had copied the shard, and stopped just before the handover. The move finished, and nodes 8 to 10 then lost their disks. After the vouchers all five stayed `catching_up` for good.

## Cause

The lost disks held the only copies of the seal and the activation, since the source had deleted the shard. A member without the seal does not campaign, and the source no longer gave statements.

## Fix

Once the move is complete, a member that lacks only the seal may campaign, and its leader appends another from the current manifest. It then asks the source's members, which sign their statements again. That is safe without a replica, because the manifest of a complete move proves that three had given them.
The recovery's reset follows the activation. Writes since the survivors stopped are lost, as the vouchers accepted.

The first version had no further condition, because Raft lets such a member win only if three disks are bad. By reading, five old disks from the copying phase would then have served an old state after a reboot, where they used to wait. So it also needs a voucher for three damaged disks, or the reset that such a recovery requires.

The first version also answered any node's request. Three of 200 random seeds with moves failed, because a third cell got the statement of a shard's earlier move.

## Tests

`test_new_cell_whose_survivors_missed_the_handover_activates_after_vouchers` also starts the five old disks, audits the log and restores a backup of it. The simulator's [runs with vouchers](simulated-vouchers.md) count the case as `LostHandover`.

## Cost

No format or message is new. Three of the source's members at the time of the move must be running this release.
