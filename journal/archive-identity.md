# An archive has an identity, and an index decides who may write a segment's name

**[archive-initialization](archive-initialization.md) replaces the rules on mounts.**

When a node creates the directory, and what a watermark covers, are replaced: see [segments-by-hash](segments-by-hash.md).

## Problem

"Read the copy back before the removal" proves that some store holds the segment, not that the archive does. With the
volume unmounted, nodes archived below the mount point and removed their copies. An upload also replaced any object that
failed verification: of four logs with different segments under one name, more than one removed its local copy. And
`AWS_ENDPOINT_URL_S3` beat the configured `endpoint`. Tests reproduce all three on 3582383.

## Identity

| Option | Result |
| --- | --- |
| Compare the device number | Not built. It changes across reboots and moves, and S3 has none. |
| A marker that holds the cluster id | Not built. A wiped node would create it below a shared mount point, and the others would accept it. |
| A random id in the archive, copied to each data directory | Chosen. It moves with the files, and an operator overrides it by copying or deleting one file. |
| An explicit command that creates the identity | Not built. It is the only complete answer for a node that has no copy yet, but every upgraded or new cluster would stop archiving until someone ran it. |
| Create the identity at the first upload | Not built. An unmount before the first upload would go unnoticed. It is created at the start. |

A node without a copy refuses to create an identity when it has evidence against the location: it lacks segments that are
not there either, or the directory is missing below an empty, unmounted directory. It also refuses when `/etc/fstab`
lists an unmounted volume at or above the directory. One case remains: a node without a copy whose `directory` is an
unmounted mount point that `/etc/fstab` omits. The later mount hides its segments without destroying them, and it reports
that. Refusing every empty directory that is not a mount would cover it, but would also stop archiving for each
operator who has just created the directory, and for each upgraded cluster that has archived nothing yet.

## Outdated copies

An archive was copied to a new volume, which was mounted over the old directory and later unmounted. Both had one identity, so nodes
archived below the mount point and removed their copies.

| Option | Result |
| --- | --- |
| Require the shard's previous segment, without stored state | Not built. A wiped node backfills newest first, so the previous segment is missing, and its disk would fill. |
| A counter object for each node | Not built. A partial copy can have the counter without the segments. |
| A stored watermark for each shard, checked for that shard | Not enough. A shard that archived nothing on the new volume accepts the old directory. |
| Check the watermarks of all shards | Not built. It takes up to 128 more requests for each removed file. |
| Check the shard's watermark and the one raised last | Chosen. It takes at most 4 more requests. |

A node must be able to replace a lost watermark segment, but that upload would make an outdated copy pass for every replica that
shares it. So it waits until no other segment of the shard is missing.

A model that did not write `6222d62`, which archives four shards at once, reviewed it. An unmount still cannot make a node remove a segment that the current volume lacks,
because each check and the raise of its watermark are serial. A mount could: one thread uploads to the old directory and is delayed, another archives to the new volume, and the first
passes its check there. Each volume then lacks a removed segment, where a single thread left the old one complete. A thread now also looks up its own segment under the lock, which is one more request.

The check of `/etc/fstab` stays, because a node that has archived nothing has no watermark. systemd's `ReadWritePaths` binds a directory onto
itself, which made an unmounted mount point look mounted. The check now reads `mountinfo` and ignores such binds.

That took a nested btrfs subvolume (`subvol=/@/var` below `/@`) for such a bind, so no default archive worked there. The kernel lists the two alike.
As `mount -a` does, the node now compares the mount with its `/etc/fstab` entry: the `subvol`, the `subvolid`, or the source of a bind. The rule for a missing directory's
parent compared device numbers, which miss a bind mount and take an unmounted subvolume for a mount. It uses the same table now. The btrfs cases are tested on table text only.

## Overwrites

| Option | Result |
| --- | --- |
| Never replace an object | Not built. One flipped bit would need an operator, although the scrub repaired it before. |
| Keep a copy, then always replace | Not built. Two histories would replace each other's objects forever, each after the other had removed its local copy. |
| A conditional write of the leaves | Not enough. `object_store` 0.14 has no conditional multipart upload, and a segment may not fit in memory. |
| A conditional write of the 41 KB index, before the leaves | Chosen. All writers of a name then have equal bytes, and a failed verification under the node's own index is damage. A repair still keeps a copy. |

An object of 3582383 has no index until a read or the scrub has verified it. If it is damaged before then, it counts as a
conflict. Nodes of 3582383 that share the archive still overwrite.

Some S3 stores accept `If-None-Match` and ignore it. A node now writes a probe object twice, and expects a refusal. Only the check at a
start stops the node: a store that changes later would otherwise stop all five at once.

## Environment

Applying the options after the variables is not enough, because `object_store` ranks different keys: the S3 endpoint over
the endpoint, `AWS_REGION` over `default_region`, an access key over a role, and `AWS_SKIP_SIGNATURE` over any credential.
Ignoring the environment altogether would put secrets into `node.toml`, so an option hides only its rivals.

## Wrong guesses

- The first version looked for the segments of an archive without an identity through the listing that checks the
  identity. No such archive was ever adopted. The upgrade test found it.
- `LocalFileSystem` could stay. It needs its root to exist when the node starts, and its multipart upload always
  overwrites, so a directory now uses `std::fs`.
