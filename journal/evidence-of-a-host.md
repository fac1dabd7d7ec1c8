# Restored disks went unnoticed after a host had changed its identity

Found twice by independent models, on the programs of 0.4.0. Both cases need three restored disks, which is beyond the fault model, but the manual promises
that the cell then waits unless the hosts have rebooted.

## How it showed

| Trigger | Result |
| --- | --- |
| Three voters are healed, and return under their next identities. All volumes are restored. | Those hosts deleted their marks as another node's. The old epoch passed a cold start, and allowed a revoked user. |
| Volumes from a recovery's downtime are put back after a later revocation. | The successors had used other runtime directories, so the old marks even proved the old disks current. |

## Cause

The evidence was outside the volume, but its *name* came from the volume: the id in the mark, the runtime directory in `node.toml`, and the id in `node-ID.fenced`.

## Fix

Nodes are ordered by host id and then by identity, and a host runs them in that order.

- A later node's mark proves every disk of an earlier one old. The earlier node leaves that mark in place, so the proof outlasts it.
- Every start names itself in the mark of each predecessor: a retired member in its manifest with its host id or its peer address. It also writes their `node-ID.retired`,
  which the host directory keeps across a reboot. So one rule covers a healing, a replacement in place, a recovery and a restore.
- The `node-ID.fenced` of a later identity stops an earlier one.

Marks and fences keep their layout, so those of 0.4.0 count, and the first start of this release covers earlier replacements.

| Option | Assessment |
| --- | --- |
| Write `node-ID.fenced` for the predecessor | Not built. A fence stops the node, but one restored disk of a healed host is within the fault model, and must become a spare again by itself. So the disk only counts as damaged. |
| Delete the earlier keys, and start as the marked identity | Not built. That discards the restored WAL, which a recovery may need. |
| Only at a generation's first start | Not built. A reboot would remove that evidence while the successor runs, and a restore has no such step. |
| A successor inherits the runtime directory | Not built. It would miss every generation that 0.4.0 has created. |

## What remains

- The predecessor's directory is found by replacing the host id at the end of the node's own. With other names that differ, only the host directory helps.
- A successor on another machine cannot tell the old one anything. Destroy the old keys.
- A restore from a cluster directory that lacks a whole generation reuses its ids. On hosts that have not rebooted, the new disks then count as old, as they did before.

## Cost

A start writes two small files for each predecessor once, and one mark. A node that finds a later mark keeps none of its own, and reports that until it has changed its identity.

## Tests

`rollback.rs` has both cases, a reboot with a host directory, and the fence. `mark.rs` compares all 1,024 sequences of five starts of four nodes with the rule.
