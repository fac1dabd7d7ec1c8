# A new node archived into an unmounted mount point

Found by an independent model. It is the case that [segments-by-hash](segments-by-hash.md) left open, and it is **fixed only in part**.

## How it showed

An emptied node's `storage.archive.directory` was a mount point that `/etc/fstab` omits, and nothing was mounted. The node created a new archive
on the volume below, so it could remove its local segments for copies that the mount would hide.

## Cause

Any existing directory counted as the operator's choice. By reading, a stray file in such a mount point also let a restored node create its generation there.

## Fix

A node creates an archive in an existing directory only if a volume is mounted on it, or it has the subdirectory `CLUSTER_ID`. That covers replacements,
learners and emptied members. A generation needs that subdirectory beside it.

The members that `init`, `add-cell` and a restore create have the file `archive-founder`, and accept a plain directory. They still refuse one on the root
file system if their data is on another, which is how a forgotten mount usually looks, also in a container.

I first designed the rule without that exemption. It would have stopped archiving in every new cluster whose operator had created the directory, as
the manual of 0.2.0 allows, and as most of this project's own tests of an archive do.

## Tests

`test_new_node_writes_nothing_to_an_archive_directory_that_awaits_its_mount` in `tests/python/test_archive_locations.py` failed before the fix. The server's
`joining_node_creates_an_archive_only_in_an_existing_directory_of_its_cluster`, `generation_is_not_created_beside_a_stray_file` and
`founding_member_with_a_data_volume_creates_no_archive_on_the_root_file_system` cover the other rules.

## Cost

One empty file. A joining node with a new archive of its own keeps its segments local, and reports an error with the path, until the operator creates `CLUSTER_ID`
there. A node that joins a shared archive needs nothing.

## What remains

A founding member cannot tell these two executions apart. In one, the operator has created an empty directory for the archive. In the other, that directory is a
mount point, `/etc/fstab` omits it, and the mount comes later. Its files, the mount tables and its peers are the same until then. Only refusing the first is safe for
the second. `test_founding_member_writes_nothing_to_an_archive_directory_that_awaits_its_mount` is expected to fail.
