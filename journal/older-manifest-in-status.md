# Status hid a node's older manifest

Found by an independent model.

## How it showed

A source cell was recovered with the manifest that `cluster init` had written, and served a shard that had moved. `cluster status` showed ten active nodes,
and only its JSON had their versions.

## Cause and fix

Status compared versions only for a learner that was not active. It now sets `has_older_manifest`, and prints the voters with the command that repairs them.
That command, a repeated `cluster add-cell --cells COUNT`, already [installs the manifest again](undurable-manifests.md), as do the other commands that change members.
It no longer warns of a copy when it begins none.

## Test

`status_names_the_nodes_with_an_older_manifest_and_the_command_that_repairs_them` in `crates/cli/tests/commands/missed_changes.rs` failed with the earlier program.

## Cost and limits

One more field. The exit code still reports only availability.
