# An old copy of the directory gave two replacements one id

Found by an independent model. It is the case that [ids-of-stopped-cells](ids-of-stopped-cells.md) left open.

## How it showed

Node 6 of cell 1 was replaced by node 11 while cell 0 was down. With cell 1 down instead, an older copy of the directory replaced node 1 by another node 11, in another manifest of version 2.

## Cause

`replace` needs only its own cell, so the two commands had no node in common. The manual said to use an old copy only while all nodes answer, but nothing recognized a copy.

## Options

| Option | Assessment |
| --- | --- |
| A range of ids for each cell | Not built. The test would pass, but both manifests would still have version 2 and different histories, and each cell's nodes would refuse the other's. |
| Every cell for every replacement | Not built. One cell's outage would forbid the repair of all others. |
| Every cell for the first replacement from a copy | Chosen. |

## Fix

`manifest.stamp` holds the inode number and the change time of `manifest`. No copying program can preserve both. Each command that replaces the file renews a stamp that matched.
If the stamp does not match, a replacement or an abandonment needs three members of every cell, and renews it then. A restore renews it too.
A directory of 0.2.0 gets its stamp with its next backup or change.

## Tests

`test_outdated_directory_reuses_no_id_while_the_changed_cell_is_down` in `tests/python/test_copied_manifest.py` got the id 11 before the fix. The next test there shows that a confirmed copy needs only one cell again.

## Cost

One file. A current directory that was copied, or whose `manifest` had a `chmod`, cannot replace a member while another cell is down. The command fails after 10 s, and names the
stamp, whose deletion asserts that the directory is current. A cluster of one cell is unaffected.

## What remains

A file system that returns to a snapshot has a matching stamp, and a copy from before the first stamp has none. Such a directory and the nodes that answer are in the state that they
would have without the first replacement, in which the second must succeed. `test_directory_from_a_snapshot_reuses_no_id_while_the_changed_cell_is_down` is expected to fail.

## A regression

Another independent model killed a command between its writes of `manifest` and of the stamp. The directory then counted as a copy for good, so a later `replace` failed while another cell was down.
A matching stamp is now removed first. A copy that is made after such a kill, and before the next backup or change, goes unrecognized. `interruption_after_the_manifest_is_written_leaves_no_copy` failed without it.
A third model showed the same kill in `restore`, which wrote the manifest by itself. It now uses that function too. `directory_is_no_copy_after_a_restore_is_killed_at_its_commit` kills it there with a preloaded library, and failed without the call.
