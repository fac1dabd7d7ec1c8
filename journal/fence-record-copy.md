# The fence record was on the volume that the recovery replaces

Found by a model that reviewed the [third design](lossy-recoveries.md#third-design-a-reset-and-a-fence-record). **It is fixed only in part.**

## How it showed

The systemd unit keeps the manifest, `node-ID.fences` and `data/` in `/var/lib/freshledger`. Putting back the current volumes dropped the records, unless the operator copied them.
The cell then started without a reset, allowed an account that had been deleted during the rollback, and was fenced by a head of the discarded history.

## Fix

The node writes a second copy to the directory in `FRESHLEDGER_HOST_DIRECTORY`, and the unit creates that on the host's own disk. A start merges both copies and completes each, so a node that gets the variable after its fence is covered too.
It is no field of `node.toml`, because that file returns with the volume, and release 0.2.0 refuses unknown fields.

| Other location | Defect |
| --- | --- |
| The runtime directory or its parent | A reboot or a new pod empties it, and any user can write to `/dev/shm`. |
| The user's home directory, by default | The unit hides it, a container loses it, and copies of a cluster on one machine would share records. |
| The archive | By default it is in the data directory. |

## Test

`test_fence_record_copy.py` removes the records beside the manifests when it puts the disks back. The earlier program allowed the deleted account. The unit file is only parsed, and was not run under systemd.

## Cost

An upgrade must install the new unit. A node refuses to start if the variable names no directory.

## What remains

A container has no location that outlives both itself and its volume, so it needs a second volume. Replaced hosts have no record, and disks that return before any fence never had one.

Another cell holds the deletion, so we looked for a fix that needs no record. In one execution, cell B has a power loss. In another, B runs on old disks, acknowledges the mark of an account of cell A, and gets its current disks back.
B's hosts hold the same bytes in both, and a check of B's document sends nothing to A. So B or its clients must ask A before they rely on the filter, after every cold start:

| Option | Defect |
| --- | --- |
| Reset the filter at every cold start | It closes the wrong allow. But every power loss would then stop clients of 0.1.0 and the `audit` and learners of 0.2.0, and make checks depend on other cells until an operator acts. |
| Compare filters with the other cells at a cold start | Nodes hold no credential, and the ports between cells are open only for moves. While A is down, B must wait or reset, although it is almost always right. |
| A client compares the filters of all cells on each new connection | Any unfinished deletion makes them differ, each restore would need all cells, and released clients would not do it. |

Each makes a plain power loss worse, and only the first [was built](#failed-attempt-a-reset-at-each-cold-start). `audit` reports the unmarked account, and `cluster activate-filter` repairs it.

The second fence has no such option. Without a record, a head that the current disks lack is exactly the evidence of a first rollback, with the two histories exchanged.
After a fence of 0.2.0 there is a record but no reported head, and the returned disks may be the old ones, for which that evidence must count.
`test_known_lost_writes.py` and `test_known_recoveries.py` have an expected failure for each case.

A second model checked both arguments: the one for the second fence holds, but the one for the deleted account shows only that a cell cannot decide alone.

## Failed attempt: a reset at each cold start

In [the patch](../experiments/cold-start-reset.patch), a member of a cluster with several cells requires a reset if no answering voter has completed log recovery and a log has entries.
Both expected failures for the deleted account then passed. We also stopped one of two cells, emptied its runtime directories, and started it on the same disks, once with each program:

| After that power loss | Without the patch | With it |
| --- | --- | --- |
| A check by the client of format 1 | allowed | exit code 2, until `activate-filter` |
| A check by the clients of format 2 and of 0.2.0 | allowed | allowed |
| `audit` of 0.2.0 | valid | `invalid_head` with exit code 4, also after `activate-filter` |
| `activate-filter` of 0.2.0 | succeeds | exit code 3 |
| A current client's check while the account's cell is down | allowed | unavailable |

It was withdrawn, because a power loss is within the fault model, and would make a released auditor report a correct ledger as invalid. We did not run a learner of 0.2.0.

One narrower trigger has not been tried: each start could record its incarnation in the host directory, and a start on a disk with another one could require the reset.
That needs a new stored file, and would not help on replaced hosts.
