# A node archives only to an initialized directory

Found by an independent model. It replaces the decision of [unmounted-archive-directory](unmounted-archive-directory.md), and the mount rules of
[archive-identity](archive-identity.md).

## How it showed

Five new nodes created their archive in an unmounted mount point that `/etc/fstab` listed through a symbolic link. They did the same if it omitted the mount point.
They could then remove local segments for copies that the mount would hide.

## Cause

A node guessed from the mount tables whether a directory awaited a volume. The guess had grown rules for bind mounts, btrfs subvolumes, chroots and escapes, and
the earlier entry shows that none can be complete while an empty directory is a valid archive.

## Fix

An empty directory is no archive. A node creates an identity only where the subdirectory `CLUSTER_ID` exists, and `freshledger init-archive` creates that. The mount tables are no longer read.

- Every archive of an earlier release has that subdirectory. A restore's generation needs no step if the directory above it has one.
- A node initializes the default `data/archive` itself only if it is absent, because a mount point exists. It does so by a rename, so that a crash leaves no empty directory.
- The command refuses a directory that does not exist, and a node that has another archive. So it repairs neither an unmounted volume below which the path lies, nor that of an old node.
- A bucket needs no step.

| Option | Why not |
| --- | --- |
| Resolve the links in `/etc/fstab` | It leaves every mount that the table omits. |
| `cluster init` initializes the directory | It runs on another host, and on loopback it would repeat the guess. |
| Keep creating a directory below a mounted volume | A nested mount point is below a mounted volume too. |

## Cost

A new directory needs one command, also on a new host with an archive of its own. The undone attempt failed because layouts of the manual stopped archiving with no remedy. Now every
layout has the same step, the node's error names it, `FreshledgerArchiveFailing` fires until then, and the segments stay local. An operator who runs the command on an unmounted mount point still chooses the wrong disk.

## Tests

`test_new_node_writes_nothing_to_an_archive_directory_before_its_initialization` in `tests/python/test_archive_locations.py` replaces the expected failure.
`new_node_writes_nothing_to_an_unmounted_mount_point` in `crates/server/src/shards/tests/node_archive.rs` covers generations and stray files.
