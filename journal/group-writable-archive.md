# `init-archive` created a directory that the node could not write

Found by an independent model. It was a regression of [archive-initialization](archive-initialization.md), and was never released.

On a volume of `root:NODE_GROUP` with mode 2775, as Kubernetes' `fsGroup` makes it, root's umask of 022 removed the group's write permission from `CLUSTER_ID`. The node then archived nothing.

The new directory now gives its group full access if the volume gives that group the same. The test is `test_initialized_archive_is_writable_for_the_group_of_its_volume` in `tests/python/test_archive_locations.py`.
