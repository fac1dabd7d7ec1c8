# A backup went back, went elsewhere, or was readable by everyone

Found by an independent model.

## How it showed

- A backup's `PUT` of `heads.json` stalled, and the command failed. A later backup succeeded. The store then applied the stalled request, and a restore lacked a revocation that the later backup had held.
- `--to s3:/bucket/ledger`, which is what path libraries make of the URL, created a local directory named `s3:` and exited with 0.
- Under umask 022, every local user could read the chunks.

## Cause

Only a lock in the cluster directory ordered backups. It covers neither a request that outlives its process nor a second copy of that directory.
Whatever lacked `://` counted as a directory, and was created with all its ancestors and default modes.

## Fix

`heads.json` is replaced by compare-and-swap: `If-Match` or `If-None-Match` in S3, and a comparison under a lock file in a directory. A retry of an applied request is refused by the store, so a refusal is followed by a read.
Each run probes that the store enforces both conditions, since one that ignores them would bring the bug back in silence. The mask of fenced shards had the same race, and moved into the [cut](backup-cut.md).

I considered one immutable object for each backup, with the restore choosing the largest. That needs no condition, but it needs listings, and deleting `heads.json` would no longer start a backup afresh.

A location whose first component has a colon is refused, and so is one whose parent does not exist, which also catches `s3//bucket` and most unmounted volumes.
A later tester, also an independent model, backed up below an unmounted mount point. The mount then hid that backup, and a restore lacked its revocations. The parent rule misses a location directly below the mount point,
so the cluster directory now has a file for each backup directory. My first version only refused a missing or empty directory, and the next tester passed it with a placeholder file and with an older backup below the mount.
The file now holds the number of leaves of the last backup, which the directory must have. A first backup to an unmounted volume still passes, but then the restore finds none and says so.

Directory stores create nothing that others can access. That includes a node's archive, which had the same modes. The group keeps what the umask gives it, for auditors.

## Tests

`crates/cli/tests/commands/backup_location.rs`. Each fails on 0b3306c.

## Cost

Three or four more requests for each backup. A store without `If-Match` can no longer hold backups. A script that deletes its backup directory before each run must delete the marker too. Existing files keep their modes.
