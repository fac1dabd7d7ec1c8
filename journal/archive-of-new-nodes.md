# A new cell used the archive of the lost history

Found by an independent model, with only documented steps.

## How it showed

After a restore, `cluster add-cell` got the original topology file with five more nodes. The new cell took the lost history's segments
for its own, and the source deleted the only copies of 65,536 acknowledged leaves.

## Cause

A restore appends a generation to each member's archive location. The file's setting replaced the inherited one, generation included.

## Fix

Every new node's location is compared with the members'. One that is an earlier generation of a member's becomes that member's, for
`add-cell`, `replace` and `add-learner`. Any other S3 location in a topology file gets the members' generations appended, which covers
the archive of a cell that was copying before the restore.

The first version did that for directories too. A tester showed that nodes then refused to create the generation below the operator's
new, empty directory, and archived nothing. Another directory now stays as named. If it holds a lost history after all, the nodes'
comparison of hashes keeps them from counting those segments as held.

A successor or learner got no settings, and so no shared archive, if the `node.toml` to copy was gone. It now takes those of another member
of its cell. If no member's configuration is left and the cluster may have been restored, a topology that names an archive is refused.

The generation is read from the members' settings, and not from a new file, so that restores by release 0.2.0 count too. If all members
have the default archive, there is none to read, and a topology's location stays as it is.

## Test

`new_nodes_do_not_use_the_archive_of_the_lost_history` in `crates/cli/tests/commands/archive_generation.rs` failed before the fix.

## Cost

No format or wire change. A member's `node.toml` that exists in the directory but cannot be read now stops these commands.
