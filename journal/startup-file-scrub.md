# The scrub covers every file that a start needs

## Problem

The scrub read only state pages and segments. A running node never reads its other files again, so their damage could
accumulate on three nodes while the status counted five good disks, and a restart then discarded the shard on all three.
Following the start's code gave the list: `node.toml`, the keys, the manifest, the WAL, and for each shard the checkpoint,
the page index, the header and length of the page file, `roots` and the active segment. A removed page file or active
segment is a further case, because the node goes on using the open file.

## Options

| Files | Option | Result |
| --- | --- | --- |
| A shard's | Open the shard a second time | Not built. Opening truncates and removes files, and doubles the memory. |
| | Force a checkpoint | Not enough. It appends to the damaged page index and to `roots`. |
| | Compare with memory, and rewrite | Chosen. It needs no peer, so it also works if all five are damaged. |
| WAL | Rewrite the frames | Not built. The node no longer has their bytes. |
| | Stop the node, and recover from peers | Not built. It discards correct state in memory, and three such stops end the quorum. |
| | Close the segment, checkpoint and truncate | Chosen. A repeated checkpoint event makes an idle core write a base record. |
| Keys, `node.toml` | Rewrite from memory | Not built. Deleting the keys retires a node, and the operator edits the others. They are reported. |

The WAL is verified one segment at a time, by the code that replays it. A scan of the whole directory would race with
truncation on a busy node. The read-back after each WAL sync still stops a node whose last frame starts with damaged bytes,
because it cannot tell that from a restored directory.

Unrepaired damage is reported as `backfilling`, which already means "serves, but the disk counts as bad". Clients of
3582383 could not decode a new state. The scrub of these files has its own threads, because a pass over the segments can
take days.
