# A learner that missed five replacements never caught up

Found by an independent model.

## How it showed

A learner was down while all members were replaced. It then stayed in `catching_up` with the first manifest, and refused the old clients
that reached it.

## Cause

A learner pings only the members of its own manifest, and a voter sent its manifest only in answer to a ping.

## Fix

In a cell that has had a replacement, each voter offers its manifest to the listed learners that it has no ping from, as it does for
silent members.

## Test

`learner_that_missed_five_replacements_catches_up` in `crates/cli/tests/commands/blocked_replacements.rs` failed before the fix.

## Cost

No format or wire change. Voters keep dialing a learner that is down, until it is removed.
