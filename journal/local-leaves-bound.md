# Bounding local leaves in bytes

## Problem
Found by an independent model. With `local_leaves_mib = 64` and one shard, 1,000 writes of 1,000 changes left 244 MiB local and archived nothing.
A node archives only sealed segments of 65,536 leaves that precede the duplicate window of 131,072. Both are counts, so 196,608 leaves of each shard stayed local: up to 51 GB.

## Options
Only the last was built. An earlier attempt had compared the first five, and concluded that the log needs a new format.

| Option | Why not |
| --- | --- |
| Archive the sealed segments of the window, given the stored window file | The active segment remains: 17 GB at worst, and all of the 244 MiB. A new member then needs the archive to start. |
| Refuse large writes above the bound | The segment seals only by count, so the refusal would last until 65,536 small writes have come. |
| Seal a large segment early with padding leaves | The window stays unbounded, and each seal uses up to half of it at once. |
| Upload byte ranges of the active file, and punch holes | Nodes never delete an object, so such leaves take twice the space. Watermarks, moves and the scrub know only whole segments. |
| Make the unit of files and of the archive a range of at most 16 MiB | A new format of the log directory, the archive, its watermarks and the audit. The window must become a part of each checkpoint and snapshot. |
| **Pad each large write in proportion to its length** | Kept. A count of leaves then bounds their bytes, in the window and in a segment alike. No file, archive, backup or snapshot changes. |

## Design
While the window's leaves of 480 bytes or more exceed 16 MiB in total, one `Padding` leaf follows a write for each 480 bytes of its leaf. Only leaves of version 5 count.

- **The bound.** A padded or small leaf averages under 494 stored bytes. A window holds at most 16 MiB and one leaf of others, and 196,608 leaves lie in two windows. That is **at most 128 MiB for a shard**,
  or 8 GiB for 64 shards, which is half of the default. The leaves since the last checkpoint, about 256 MiB for a node, come on top.
- **The rule is a function of the window's leaves**, so a restart, a snapshot and a replay agree with the other replicas. A stored window ends with their lengths, which take no bytes below version 5.
- **A replay accepts any number of padding leaves** after a leaf of version 5, because a backup may end within them. They have no effect but to age the window, which any writer can do.
- **The threshold** keeps padding out of the logs of ordinary writes, and of occasional large ones.

## Results
| One shard | Before | With padding |
| --- | --- | --- |
| Local leaves after those 1,000 writes, with a limit of 64 MiB | 244 MiB | 80 MiB |
| An import of 500,000 grants with ids of 200 bytes: leaves | 11,966 | 193,316 |
| Its time, while a node is killed and restarted | 17.6 s | 23.8 s |
| 200 single writes/s meanwhile: p50, p99, failed | 6 ms, 34 ms, 0 | 12 ms, 47 ms, 0 |
| `audit`, after another node was rebuilt | 4.3 s | 4.3 s |

One run each, on four cores of a busy host.

## Costs
- A padding leaf takes 14 bytes and 37 of hashes, so padded writes take a tenth more space.
- The window covers about 60 MiB of padded writes. An older base is stale, and the client searches the object's history before it reissues the write.
- `import` reads its own leaves again once they are padded, because its receipts no longer account for the log's growth. That probably explains its time above.

## Limits
A limit below 128 MiB for a shard does not hold. Nor is there a bound for leaves from before version 5 until they leave the window, for a log from `freshledger-bench build`, or with a smaller window than the default, which no command sets.
