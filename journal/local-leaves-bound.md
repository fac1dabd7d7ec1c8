# `local_leaves_mib` does not bound large leaves

Found by an independent model. **It is still open.**

## How it shows

With `local_leaves_mib = 64` and one shard, 1,000 writes of 1,000 changes left 244 MiB local and archived nothing.

## Cause

A node archives only sealed segments of 65,536 leaves that precede the duplicate window of 131,072. Both are counts, so up to 196,608
leaves of each shard stay local. With 64 shards and the default of 16 GiB, the setting holds while leaves average under 1.3 KiB.
At the largest leaf, about 260 KB, one shard keeps 51 GB. The disk reserve still refuses writes before the disk is full.

## Options

All were compared by reading the code. None was built.

| option | why it is not enough, or not safe yet |
| --- | --- |
| Archive the sealed segments of the window, given the stored window file | The active segment remains: 17 GB at worst, and all of the 244 MiB. A node that has lost that file, and every new member, then needs the archive to start. |
| Refuse large writes above the bound | The segment seals only by count, so the refusal would last until 65,536 small writes have come. |
| Seal a large segment early with padding leaves | A rule of consensus. It needs the first option too, and each seal uses up to half of the window. |
| Upload byte ranges of the active file, and punch holes | Offsets stay valid, but nodes never delete an object, so such leaves take twice the space for good. With the default archive the disk fills faster than now. Watermarks, moves of the archive, resets and the scrub know only whole segments, so an outdated archive would lose ranges unnoticed. A start would depend on the archive and on the hashes file, which is not synced. |
| Make the unit of files and of the archive a range of at most 16 MiB, within a segment of the tree | The right one: one mechanism, and no second copy. It is a new format of the log directory, the archive, its watermarks and the audit. The window must become a part of the checkpoint and of a snapshot, so that no start reads old leaves. |

## Test

`test_large_writes_stay_within_the_limit_of_local_leaves` in `tests/python/test_known_storage.py` is expected to fail.
