# Evidence that a disk is old

[evidence-of-a-host](evidence-of-a-host.md) replaces the rule that only a node's own mark counts.

## Problem
Revoke with two nodes down, restore the other three data directories, and start all five. On 3582383 a new client was
`allowed as editor`. Each runtime mark named a WAL position that its disk lacked, and was deleted like the mark of an
earlier boot. Case c then saw five undamaged disks.

## What the mark proves
| Option | Result |
| --- | --- |
| Refuse to start | Rejected: one or two restored disks are within the fault model, and must recover without an operator. |
| Any unmatched mark is damage | Rejected by reasoning. A node that starts on an unmounted volume writes a mark for an empty WAL, and the right volume would then count as old. |
| Only a mark with a passed shard | The restored node's first sync writes a mark without one, so a second restore would erase the evidence. |
| The mark also keeps the last position with a passed shard | Chosen. It costs 41 bytes in the same write. |

The mark is no longer deleted. The first sync stores the damage in the WAL, and only then is the mark overwritten.

Five provably old disks would have waited for ever, because a voucher needed one undamaged disk. It now needs one disk
that is undamaged or holds a log, so empty disks still found no ledger.

## Other evidence
| Evidence | Decision |
| --- | --- |
| A heartbeat's commit index is beyond the log | It was set to 0 in silence. It proves a lost acknowledgement, as after a restore of the mark too. In a script, that node then elected a leader without a committed revocation. It now repeats gate 1 as damaged. With an assertion in its place, 20,000 seeds never reached the rule. |
| A peer knows a higher incarnation | It repeated gate 1, but as undamaged. Now shards that have not passed gate 1 in this process count as damaged. |
| A checkpoint is ahead of the WAL | No proof: applying does not wait for the node's own sync, and a snapshot has the same effect. |
| The archive holds later segments | No proof: a lagging node sees the same. |

The incarnation rule errs both ways. It misses half of the disks that lost exactly one incarnation, because the repeated
counter may get the higher suffix. And an aborted recovery on an earlier disk can make a current, rebooted disk count
as damaged; with two other damaged disks, the cell then needs a voucher. None of the 20,000 seeds stalled on that.

## Checks
The model gained a mode in which every loss is detected and any number of disks may be bad. With three faults it has
25,706,630 states and no violation. `IgnoreRollbackEvidence` loses a revocation in one script for each of the three rules.
