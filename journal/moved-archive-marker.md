# Restored nodes used an archive that had moved after the last backup

Found by an independent model. It is the case that [restore-after-archive-move](restore-after-archive-move.md) left open.

## How it showed

The operator moved the archive, and changed only the hosts' `node.toml`. All hosts were lost before the next backup. The restore gave its members a generation
in the old location, which was about to be deleted.

## Cause

Only the lost hosts knew of the move. The earlier entry concluded that a restore has the same files either way, but it overlooked the old archive itself.

## Fix

A node keeps the directory or URL of its last start in `archive-location`. When it starts with another location, and the old one has its archive's identity, it writes the
object `moved` there. A node creates no generation below a location with that marker. It keeps its segments local, and its error names both remedies.

- The marker holds a digest of its location, because the runbook's second copy carries it to the new one.
- A node that starts with a marked location and knows its identity empties the marker, so an archive can move back.
- The nodes check, not the command. Its host need not reach a directory on theirs, and a restore should not wait for an archive.

Requiring a confirmation of the archive for every restore without a running node was rejected. That is nearly every restore, so the option would be passed by habit.

## Tests

`test_restored_nodes_do_not_use_an_archive_that_moved_after_the_last_backup` in `tests/python/test_archive_locations.py`, and the next test there for a return.
With the fix but without a marker, the same steps create the generation, as the expected failure below shows.

## Cost

One file and one object, which earlier releases ignore, and one background request at each start.
If only one node has left a shared archive and no other has restarted since, restored nodes refuse it until the operator deletes the marker.

## Regressions of the first version

Independent models found three.

- `archive-location` repeated the S3 `options`, with their secrets. It now holds only the URL, which the node looks up with its current options. So no request goes to an old endpoint.
  Storing the public options and restoring the secrets was built first, and dropped: it needed a list of which options are secret.
  `record_of_the_archive_location_holds_no_secret` in `crates/cli/tests/commands/archive_secrets.rs` failed before.
- After a move, a restore and a move back, the marker stayed in the parent of the generation, and stopped the next restore from archiving. A node now also empties the markers of
  earlier generations. `test_archive_that_moves_back_after_a_restore_loses_its_marker` covers it.
- The request ran as a task of the transfer runtime. If the start failed meanwhile, it panicked in the runtime's shutdown, which one run of `store_that_ignores_conditional_writes_is_refused_at_start` showed.
  It now runs on a storage thread that starts after the first check of the archive. No test forces that race.

## What remains

An S3 archive that moves to another store, or to a directory, is not marked.
A node tries once. If it cannot write to the old location at that start, or its previous start was with release 0.2.0, no storage that outlasts the hosts records the move.
The restore and its nodes then read the same bytes as if the archive had not moved. `test_restored_nodes_do_not_use_an_archive_that_was_unreachable_when_it_moved` is expected to fail.

A second model checked this argument: it holds if the old location stays unwritable until the hosts are lost, and repeating the marker's write until it succeeds would
narrow the case, but has not been tried.
