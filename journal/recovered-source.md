# A recovered source cell served a moved shard

Found by an independent model.

## How it showed

Nodes 1 and 2 were down during `cluster add-cell`. Nodes 3 to 5 then lost their disks, and were reinstalled with the first manifest. After the vouchers, the cell served the moved shard to a client with that manifest, beside the new cell.

## Cause

No surviving member knew of the move, and the new cell had stopped talking to its source when the move was complete.

## Fix

Each member of a cell that has received shards sends its manifest to the members of their sources once in an election timeout. They adopt it while they wait for a voucher, and drop the shard.
`cluster status` also reports an older manifest, and commands install the current one.

## Test

`test_recovered_source_does_not_serve_a_moved_shard` runs no command that installs a manifest.

## Cost and limits

After a move, the two cells keep 25 connections, each with about three manifests a second.
If no member of the new cell is reachable during the whole recovery, the source has no witness, and serves the shard until one is. An expected failure shows that. Fencing after every lossy recovery would close it, at the price of a restore.
