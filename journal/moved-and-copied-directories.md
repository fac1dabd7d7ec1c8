# A power loss could lose a moved data directory or a copied archive

A known issue, which an independent model judged fixable. It ends the limits of [unsynced-copies](unsynced-copies.md).

## How it showed

A trace of a node's calls has no sync of a data directory that was moved between two processes of one boot, and none of a copied archive. The operator deletes the
original, so a power loss in the next seconds loses the only copy. By reading, a forward step of the clock after a copy skipped the sync too.

## Cause

A current runtime mark counted as proof that the files were synced, although a copy has the same contents. Without a mark, a change time was compared with the boot time, which follows the wall clock.

## Fix

- **The data directory.** The file `synced` holds the device, inode and birth time of the directory, and of each part that is a link or on another device. A start that finds other values syncs everything. No clock is involved.
- **The archive.** The runbook's move copies objects while the nodes run, so one sync at the start was not enough. Every 5 seconds a thread lists the directories whose change time differs from that in `archive-synced`,
  and syncs their newer files. It lists a directory until two passes agree, because a copy may still append.
- **A local segment** is removed only after its archived copy has been synced, whoever wrote that.

| Option | Why not |
| --- | --- |
| The inodes in the runtime mark | After a reboot there is none, so the clock would decide again, or every reboot would sync 500,000 files. |
| `syncfs` on the archive | It waits for every other program's writes on the volume, every 5 seconds. |
| The ids of all directories | The node creates most of them after the record, so its first restart would sync everything. |

## Cost and limits

The first start after the upgrade syncs the data directory, and in the background the archive. So does a start after a device has been renumbered. Each upload causes two listings of its directories, and a few syncs of clean files.
Neither time was measured at full size. Earlier releases ignore both files.

A copy into a running node's archive is unsynced until the next pass. Files that are copied *over* those of the node's own data directory keep its inodes, and are still found only by a missing mark and the boot time.

## Tests

`node_syncs_a_moved_data_directory_and_every_copy_into_its_archive` in `crates/cli/tests/commands/durable_changes.rs` traces a real node. `archive_sync.rs` has the test of the passes. No real power loss was tried.
