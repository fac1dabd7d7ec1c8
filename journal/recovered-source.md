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

## While the new cell is unreachable

The source then had no witness, and served the shard. Its first manifest had an ordinary origin: commands updated the manifest of the cluster directory and its clients, but not the copies in `nodes/ID/`, from which hosts are installed.
Each step of a move now saves its manifest there too, unless the node runs from that directory and saves it itself. One node with that file informs the others before any voucher counts.

`test_source_that_is_reinstalled_from_the_cluster_directory_does_not_serve_a_moved_shard` has the steps of the former expected failure. It was `allowed`, and is now unavailable.

## Not closed

All five source hosts can still have an old manifest, if the lost ones are reinstalled from a copy that is older than the move. The source cannot tell these two executions apart:

1. Nodes 1 and 2 stop. Nodes 3 to 5 lose their disks and get the first manifest. The operator vouches for 1 and 2.
2. The same, but a whole move happens while 1 and 2 are stopped, and the new cell is unreachable afterward.

Every file on the five hosts, every message and the old client are equal, and the runbook promises that the first one serves. Survivors that hold the manifest of the copying phase are in the same position: the new cell may not be installed yet, and the source must then serve everything.
So a fix must forbid one of the two. These options were designed and not built:

| Option | Why not |
| --- | --- |
| The handover needs four source members that know of the move, and a recovered source waits for the new cell | No cell could be added while a zone of a source is down, which `test_recovered_source_does_not_serve_a_moved_shard` does. Four lost disks would still have no witness. |
| Every lossy recovery waits until a command installs the cluster directory's manifest | Each such recovery, also in a cluster without moves, would need the cluster directory and another step. An old copy of that directory passes too. |
| Fence after every lossy recovery | It takes a restore of all cells, even if nothing was lost. |

`test_source_that_is_recovered_while_the_new_cell_is_down_does_not_serve_a_moved_shard` now gives all five nodes the first manifest, and is still expected to fail.

A second model checked this argument: it holds while `add-cell` must work with a source member down, and a handover that needs all five to have stored the move, with a
recovered source that then waits for the new cell, is a fix that has not been tried.
