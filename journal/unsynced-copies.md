# Files that were copied to a host and never synced

**[moved-and-copied-directories](moved-and-copied-directories.md) ends the limits below.**

## Problem
On VMs, all nodes lost power three minutes after their installation, and none started again. `node.toml` and the keys had been copied without a sync, and were empty, although the nodes had acknowledged writes.
A `data/` from `cluster init` or `cluster restore` is copied in the same way, so the same power loss could have lost data.

## Design
Each start syncs the configuration, the keys, the signed files, and the directories that lead to them. A reloaded certificate is synced before its use.

The data directory can hold 500,000 files, so it is synced only if it may be a copy: without a current runtime mark, and with a WAL that is new or has changed since the boot. That precedes the first vote and the first mark.

| Option | Why not |
| --- | --- |
| `syncfs` | It waits for every other program's writes on the volume. |
| Every file at each start | It would add a cache flush for each segment to each restart. |
| Every file whenever the mark is absent | That includes each reboot, after which nothing is unsynced. |

## Limits
A data directory that is moved to another volume, between two processes of one boot, keeps its mark and is not synced. An external archive is not visited. Run `sync` after either copy.
The test traces the calls of a real node. The power loss on VMs was not repeated for this entry.
