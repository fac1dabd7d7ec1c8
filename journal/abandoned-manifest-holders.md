# Learners and clients keep an abandoned manifest

Found by independent models. For clients it was a regression of [the comparison of histories](head-file-links.md).

## How it showed

Two members and a learner saved a replacement, and their zone failed. The replacement was [abandoned](blocked-replacement.md). A running
agent then failed every check with "the client's manifest is outdated", and the learner stayed `catching_up` without a reason.

## Cause

Both adopt a manifest from one node, and then accepted only manifests that extend its history of members. The command cannot see who has
adopted it.

## Fix

Both may drop their manifest's last replacement of a cell for a higher version, unless they have a head of its epoch.

For a client that makes a retired member count again, so one node's manifest does not suffice. It asks the other four members of the offered
manifest, and adopts it once three hold it. Those three could certify under it by themselves, so the retired key adds nothing, and that
node gets no credential before then. The client then overwrites the abandoned manifest in its files. A learner signs nothing, and needs no witnesses.

| Rejected | Reason |
| --- | --- |
| Adopt any higher version before a head of the epoch | An idle client would trust a manifest from an outdated directory, on one node's word. |
| Recognize an abandonment by the successor's unused id | A directory that lost `manifest.next` reuses the id. |
| Ask three members of the client's own manifest | Only two of them are alive after an abandonment. |

## Tests

`client_with_an_abandoned_manifest_follows_the_current_one` and `learner_with_an_abandoned_manifest_follows_the_current_one` in
`crates/cli/tests/commands/blocked_replacements.rs` failed without the fix. `crates/client/tests/mock/shared_head_file.rs` has the limits of the rule.

## Cost and limits

No format or wire change. A client that is given the current manifest file while its head file still has the abandoned one refuses to start,
because a file has no witnesses; its error says to rename the head file.
