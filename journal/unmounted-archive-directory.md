# A new node archives into an unmounted mount point

**Replaced by [archive-initialization](archive-initialization.md), which fixes it.**

Found by an independent model. It is the case that [segments-by-hash](segments-by-hash.md) left open. **It is still open: a fix was built and undone.**

## How it shows

An emptied node's `storage.archive.directory` is a mount point that `/etc/fstab` omits, and nothing is mounted. The node creates a new archive
on the volume below, so it can remove its local segments for copies that the mount will hide. The manual says to name a path below the mount point.

## Cause

Any existing directory counts as the operator's choice. By reading, a stray file in such a mount point also lets a restored node create its generation there.

## The attempt

A replacement, a learner or an emptied member needed a volume mounted on the directory, or the subdirectory `CLUSTER_ID` in it. The first members of a cell had a marker file
and accepted a plain directory, but not one on the root file system if their data was on another.

Another independent model then showed two layouts of the manual that no longer archived. A replacement refused `/mnt/archive`, which the operator had created on the volume at `/mnt`,
and `replace` still exited with 0. A new cluster with its data on a volume refused a directory on the root file system. In both, the disk fills in plain use, which is worse than the bug.
Accepting a directory directly below a mount point would have repaired only the first.

## Why no rule works

A node cannot tell two executions apart. In one, the operator has created an empty directory for the archive, as the manual of 0.2.0 allows anywhere. In the other, that directory is a
mount point, `/etc/fstab` omits it, and the mount comes later. Its files, the mount tables and its peers are the same until then.

A second model checked this argument and found that it holds while an empty directory is a valid archive.

## Test

`test_new_node_writes_nothing_to_an_archive_directory_that_awaits_its_mount` in `tests/python/test_known_storage.py` is expected to fail.
