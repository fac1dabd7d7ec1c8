# Manifests and lists of learners were acknowledged before they were durable

Found by independent models, on real processes whose disk writes were delayed.

## How it showed

- The nodes were killed 300 ms after `cluster add-cell` had installed a manifest. The directory had it, the nodes did not, and no
  command installed it again. After the handover, clients routed to a cell that never got its shards, and failed for good.
- After `remove-learner` had exited with 0 and the voters had crashed, the removed learner caught up and served.
- A power loss of the operator's host brought back a retired node's key, or `manifest.next`.

## Cause

The core answered `InstallManifest` and `InstallLearners` from memory, and the files were saved in the background. One answer was enough
for a command. Its own renames and removals had no directory sync.

## Fix

- A node answers after it has synced the file, and refuses if it cannot. Replying after the WAL's sync was considered and not built:
  the list is in no WAL, so it would have needed both mechanisms.
- A command waits for three members of the cell. For a replacement these are three of the *old* five, which are the nodes that an
  outdated directory would ask.
- Each step of `add-cell` first installs the directory's manifest again. That also repairs a move that release 0.2.0 has left stuck, and
  covers nodes of that release, which still answer early.
- A durable answer alone left one window. The new cell passes the last manifest to its sources before it has saved it. After a crash it
  would wait for their reports, which they no longer send. A source now answers that request with its manifest. Dropping the need for
  reports was rejected, because they carry the comparison of clocks that R7 needs.
- Renames, removals and new directories in the cluster directory are synced.

The first version saved the manifest again on each process's first request. With 20 s for each sync, that doubled the time of the
first step beyond the reproduction's 60 s. A node now syncs the file that it loads at its start instead.

## Tests

The first six tests of `crates/cli/tests/commands/durable_changes.rs` all failed before the fix.

## Cost

No format or wire change. Each step waits for two syncs on three nodes, and for up to 2 s more if a node is silent. A repeated
`add-cell --cells` needed three members of every cell, [which was a regression](wrong-exit-codes-in-outages.md). A voter whose manifest's directory is not writable, against the manual, no longer
counts toward the three.

## The same mistake at a start

Another model noticed, by reading, that a voter took any error in reading its list for an absent list, and so could accept a list from
before a removal. Only an absent or damaged file now counts as none; any other error ends the start. A unit test in `learner_store.rs`
covers it, with a directory in the file's place.
