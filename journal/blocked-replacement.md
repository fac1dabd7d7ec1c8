# A signed replacement that no node accepted blocked all others

Clients and learners now [leave an abandoned manifest](abandoned-manifest-holders.md) by themselves.

Found by an independent model.

## How it showed

Node 1 was lost, `cluster replace --node 2` signed its manifest, and node 3 was lost before any node had it. The nodes refused that
manifest, since only two of the members that would remain were left. Every other replacement was refused as well, so the cell stayed at
three members.

## Cause

Nothing could discard `manifest.next`.

## Fix

Replacing one of the two lost members abandons it. The command requires that exactly three members answer, that the abandoned manifest
retires one of them, and that none of them holds it. It signs the *current* members under a version above the abandoned one. Once the
three have saved that, they ignore the abandoned manifest, whose epoch needs one of them. Only then are the successor's keys deleted. Its
id stays reserved.

Deleting the file was rejected, since a lost node may hold it and return. Putting the new replacement into the same step was rejected
too: the unchanged members give a deterministic manifest, so an interrupted command needs no further file.

A returning node with the abandoned manifest counts as behind, so its frames are admitted. But it drops all answers, and wins no
election. The command therefore only has to wait until the three survivors lead every shard, and the nodes are unchanged.

## Test

`replacement_that_no_node_can_accept_is_abandoned_for_that_of_a_lost_member` in `crates/cli/tests/commands/blocked_replacements.rs` failed
before the fix. It also starts a lost node with the abandoned manifest.

## Cost and limits

No format or wire change; a version number is skipped. A lost member that had saved the abandoned manifest never rejoins, and must be
replaced. By reading, if it is started before that, a client with the older manifest can adopt the abandoned one from it, and then fails
until its manifest and head files are replaced. If it returns during the command itself, the survivors can end up with different
manifests and stop serving. Neither gives a wrong answer.
