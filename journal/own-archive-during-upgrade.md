# A member with its own archive could not be replaced during an upgrade

Found by an independent model. It was a regression of [the check of inherited archives](inherited-archive.md).

## How it showed

Each member had its own archive, one was upgraded, and another was lost. `cluster replace` refused, although every copy of `node.toml`
was correct.

## Cause

Only the upgraded node reported a digest of its archive, so the command took that archive for a shared one.

## Fix

An archive is not shared if the copy of a member without a digest names a third one. Copies that equal the retired node's do not count,
because all of them may predate a move.

## Test

`archive_of_the_only_upgraded_member_is_not_shared_if_its_peers_have_their_own` in `crates/cluster/src/new_settings.rs` is a unit test of
the new rule, since the case needs nodes of release 0.2.0.

## Cost

None in format, wire or requests.
