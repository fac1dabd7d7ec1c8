# An old topology file gave a new cell an abandoned archive

Found by an independent model, with only documented steps.

## How it showed

A shared archive was moved as in the runbook. `add-cell` then got the cluster's original topology file, whose settings named the old
location. The new nodes archived there, and its later deletion lost 65,536 acknowledged leaves.

## Cause

The [earlier fix](inherited-archive.md) compared only an inherited archive with the members', and trusted one that the file named.

## Fix

`add-cell` refuses an archive that not all members use. A cell with an archive of its own needs `--other-archive`. A key in the file was
rejected, because it would become outdated with the file. Refusing only a file that also lists the members was rejected too: the
reproduction's file lists only the new nodes.

## Test

`new_cell_gets_another_archive_than_the_members_only_if_that_is_confirmed` in `crates/cli/tests/commands/archive_generation.rs` failed
before the fix.

## Cost and limits

A script that gives a new cell another archive must add the option. With the option, nothing checks the location. No format or wire change.
