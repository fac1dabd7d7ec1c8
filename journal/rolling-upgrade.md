# Activating a format version

Replaced by [format-5](format-5.md), which ends the support for programs before release 0.3.0.

## Problem

The [rule for expired writes](write-expiry.md) changes outcomes, so replicas that apply it at different leaves diverge. Release 0.1.0 has no
negotiation. Its source shows what it does with unknown input:

| Input | Release 0.1.0 |
| --- | --- |
| an unknown command in an entry | skips it, and so diverges in silence |
| a frame with trailing bytes | drops the frame and keeps the connection |
| a WAL record of another version | exits with an error that names the version |
| a leaf with another `format_version` | its client decodes it; its audit reports it |

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A version in the manifest | It needs the root key and an operator's step, and old clients cannot decode it. |
| A new kind of leaf | Old clients cannot read past it, which breaks `reconcile --since` after a restore. A new cluster must delay its first writes until it commits. |
| **The first ordinary leaf whose `format_version` is 2** | Chosen. |

A leader at version 2 starts each entry with a command of 2 bytes that adds no leaf. The shard's version is that of its last leaf, which a
restore reads anyway, so checkpoints, snapshots and the audit need no new field. A new cluster's first WAL record has version 2.

Hearing from five members is not enough for safety: one can be downgraded, or replaced by an old program, right after it announces.
So an activated node appends its version to every frame, which an old program drops, and writes it into every WAL record, which an old program
refuses. The announcements then decide only availability. The cost is 2 bytes for each frame and 6 for each entry.

Two signals remain poor, because the old program cannot be changed. An old node with an empty disk waits without saying why, and an old audit reports
the first leaf of version 2 as invalid. The status message has a fixed layout that old operators' tools decode, so the version is a metric.

## Evidence

A cluster of release 0.1.0 with 4 shards ran `freshledger-fault-test record` for 40 s. Two old command-line clients granted, checked, revoked and
checked in a loop. Three nodes were upgraded, one was reverted, and `cluster restart` upgraded all. The gauge read 1 in each mixed state and 2 at the end.

| Run | Operations | Violations | Failed or unknown | Old clients' cycles, all correct |
| --- | --- | --- | --- | --- |
| 1 | 934,073 | 0 | 79 | 639 |
| 2 | 933,256 | not recorded | 425 | 641 |
| 3 | 932,169 | 0 | 182 | 478 |

The failures first looked like an effect of the restarts. In run 2 all were writes to the workload's contended objects, and most began after the last
restart, when the shared machine's median write latency exceeded 50 ms. After runs 1 and 3 the audit passed, also after a member was replaced, and the old
program exited on upgraded data with `WAL record 21195 has format version 2; expected 1`.

## To format version 3

`experiments/rolling_upgrade.py` upgraded five nodes with 64 shards to `5f9309d`, with debug builds on a shared machine. An old and a new recorder each ran 130 s at 300 writes/s and 600 reads/s.

| From | The old recorder's operations | Failed or unknown | Violations in either history | The old agent's writes, all read back |
| --- | --- | --- | --- | --- |
| `dddd2cd` | 172,900 | 0 | 0 | 8,322 |
| `3582383` | 172,857 | 0 | 0 | 8,068 |

About 5% of the new recorder's calls failed or had an unknown outcome, against 2.6% in a run without an upgrade, where it cancels calls on purpose. Some of its clients are
pinned to nodes that were still old, which probably explains the rest. The checker of `3582383` lacks rule 4 and reported thousands of violations in an earlier run,
so that of `dddd2cd` checked its history. Both old releases' `audit` still report `invalid_leaf`.
