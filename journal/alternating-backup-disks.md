# Two backup disks could not alternate at one mount point

Found by an independent model. It was a regression of [the check for an unmounted volume](backup-replacement.md).

## How it showed and cause

The cluster directory remembers how many leaves the last backup at a path had. The other disk has fewer, so every change of disks was refused as an unmounted volume.

## Fix

The record also has the location's mount point. An older backup is accepted if it is at that mount point, on another file system than the cluster directory. An unmounted volume's
path belongs to the mount point above, so it is still refused. Comparing file system ids was rejected, because some derive from the device number, which two disks can share.

## Test

`disks_alternate_at_one_mount_point_and_an_unmounted_one_is_refused` in `crates/cli/tests/commands/backup_location.rs` failed with the earlier program.
It needs no root, so it exchanges directories on one volume, and mounts nothing.

## Limits

A blank disk is still refused once. In a container that binds the mount point, an older backup below an unmounted volume is now extended instead of refused.
