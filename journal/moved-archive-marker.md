# Restored nodes used an archive that had moved after the last backup

Found by an independent model. It is the case that [restore-after-archive-move](restore-after-archive-move.md) left open.

## How it showed

The operator moved the archive, and changed only the hosts' `node.toml`. All hosts were lost before the next backup. The restore gave its members a generation
in the old location, which was about to be deleted.

## Cause

Only the lost hosts knew of the move. The earlier entry concluded that a restore has the same files either way, but it overlooked the old archive itself.

## Fix

A node keeps the archive settings of its last start in `archive-location`. When it starts with another location, and the old one has its archive's identity, it writes the
object `moved` there. A node creates no generation below a location with that marker. It keeps its segments local, and its error names both remedies.

- The marker holds a digest of its location, because the runbook's second copy carries it to the new one.
- A node that starts with a marked location and knows its identity empties the marker, so an archive can move back.
- The nodes check, not the command. Its host need not reach a directory on theirs, and a restore should not wait for an archive.

Requiring a confirmation of the archive for every restore without a running node was rejected. That is nearly every restore, so the option would be passed by habit.

## Tests

`test_restored_nodes_do_not_use_an_archive_that_moved_after_the_last_backup` in `tests/python/test_archive_locations.py`, and the next test there for a return.
With the fix but without a marker, the same steps create the generation, as the expected failure below shows.

## Cost

One file and one object, which earlier releases ignore, and one background request at each start. The file has mode 0600, and repeats any secret in the S3 `options`.
If only one node has left a shared archive and no other has restarted since, restored nodes refuse it until the operator deletes the marker.

## What remains

A node tries once. If it cannot write to the old location at that start, or its previous start was with release 0.2.0, no storage that outlasts the hosts records the move.
The restore and its nodes then read the same bytes as if the archive had not moved. `test_restored_nodes_do_not_use_an_archive_that_was_unreachable_when_it_moved` is expected to fail.
