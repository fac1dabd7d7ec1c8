# Learners and clients keep an abandoned manifest

Found by an independent model. **Not fixed**; it fails closed.

## How it showed

Two members and a learner saved a replacement, and their zone failed. The replacement was [abandoned](blocked-replacement.md). A running
agent then failed every check with "the client's manifest is outdated", and the learner stayed `catching_up` without a reason.

## Cause

Both adopt a manifest from one node, and then accept only manifests that extend its history of members. The command cannot see who has
adopted it.

## What changed

`cluster status` says that a learner holds an old manifest, and what to do. The deployment guide has the way out for both. Letting them
drop a replacement whose epoch they have no head of would fix it, but changes the verifier, and there was no time to test that.

## Tests

In `crates/cli/tests/commands/blocked_replacements.rs`, `status_names_a_learner_with_an_abandoned_manifest_and_the_current_one_repairs_it`
failed before the change, and `client_with_an_abandoned_manifest_follows_the_current_one` is an expected failure.
