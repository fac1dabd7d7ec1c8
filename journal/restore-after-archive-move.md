# A restore used an archive that the members had left

[moved-archive-marker](moved-archive-marker.md) closes most of the remaining case.

Found by an independent model, as a remainder of [the same mistake in other commands](inherited-archive.md).

## How it showed

The operator moved the archive and changed `node.toml` on the hosts, but not the copies in the cluster directory. A restore gave its members the old location, which was about to be deleted.

## Cause

Other commands confirm those copies with the running nodes. During a restore none runs.

## Fix

Each backup and each preview compares the copies with the nodes that answer, and marks those that differ. A restore refuses a marked copy until its archive is changed.

Comparing the copies at the restore with the archives at the backup was rejected: an operator whose archive was lost with the disks must name another one just before the restore.
The earlier expected-failure test made exactly that edit, as two passing tests do, so no program could satisfy all three. Its replacement makes the edit before the backup.

## Test

`restore_refuses_an_archive_that_the_members_did_not_use_at_the_last_backup` in `crates/cli/tests/commands/restore_guards.rs` failed with the earlier program.

## Cost and limits

A backup sends each node one status request, which takes up to 2 s if one is silent. A move after the last backup goes unnoticed if no node answers the preview, and so does one on nodes of 0.2.0.
The first case is an expected failure in `tests/python/test_known_storage.py`. No fix was built: the restore then has the same files as if the archive had not moved.
