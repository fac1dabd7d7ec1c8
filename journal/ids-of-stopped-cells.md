# An old directory reused an id that only a stopped cell knew

[copied-manifest](copied-manifest.md) closes most of the remaining case.

Found by an independent model, as a remainder of [the outdated directory](outdated-cluster-directory.md).

## How it showed

Node 6 of cell 1 was replaced by node 11 while cell 0 was down. With cell 1 down instead, `add-learner` for cell 0 from an older copy of the directory gave out 11 again.

## Cause

Ids are common to all cells, but the command confirmed the directory with one cell, and stored its list in one.

## Fix

`add-learner` confirms the directory with three members of every cell, and waits until three of each have saved the list, so that a later `replace` in any cell sees it.

## Test

`learner_gets_no_id_that_only_a_stopped_cell_knows` in `crates/cli/tests/commands/missed_changes.rs` failed with the earlier program.

## Cost and what remains

No learner can be added while any cell is down.

Two replacements can still share an id and a manifest version: one in each cell, each while the other cell is down, and the second from an old copy of the directory.
`replace` is promised to need only three members of its own cell. Then the two commands have no node and no file in common, so the second cannot learn of the first.
Random ids would not help, since the version collides too. Requiring every cell would close it, but would forbid repairing one cell during another's outage.
`test_outdated_directory_reuses_no_id_while_the_changed_cell_is_down` shows that case, which [a later fix](copied-manifest.md) closed.
