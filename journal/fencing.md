# Fencing by evidence

A fence now covers [every shard of its cell](fence-scope.md), and leaves a [record](discarded-history.md) outside the data directory.

## Problem
Revoke a grant, restore all five data directories and reboot. The cell reported five active replicas, and allowed the revoked
grant to a client without heads. The writer exited with `reported_rollback`, and could tell nobody.
[docs/internals/replication.md](../docs/internals/replication.md#fencing) has the design and its safety argument. Only the chosen options were built. The others were rejected by
reasoning, except where a broken variant is named.

## Where the fence is stored
| Option | Result |
| --- | --- |
| A log leaf and a state record | Snapshots would carry it. But every auditor would need a new leaf kind, and it extends a log that is known to be wrong. |
| A field of the manifest | It needs the root key, which no node has. |
| Each member's WAL, and a trailer of its frames | Chosen. Without a fence, no stored or transmitted byte between members changes, so no fixture did. |

## Who decides
| Option | Result |
| --- | --- |
| Believe the client's pair of heads | Only the client knows the order of a rollback's heads, so any reader could fence with two true ones. |
| Compare at the replica's commit index | `FenceWithoutReadIndex` fences a lagging replica, in a script and within ten random seeds. |
| Share a ReadIndex that is in progress | `EvidenceJoinsEarlierRead` fences a healthy replica whose response is delayed. |
| A certification round instead of a ReadIndex | It would need no leader. But its head includes only what three replicas had applied, so a leaked key among the evidence's signers could fence. |
| Any three keys of the head's epoch | `EvidenceFromRetiredKeys`: rotation would no longer make a leaked key harmless. |
| Only heads of the current epoch | One replacement after a restore would void all evidence. |
| One member's finding spreads | `FenceFromOneWitness`: one diverged replica would end the shard for good. |
| Three members' findings spread | A member that recovers from three peers, one of them not yet fenced, would miss it. Two suffice. |

The first draft compared whole heads of equal size. The simulator's existing fault `CorruptLogRoots` suggested the flaw: two replicas with a flipped
root would have fenced a healthy shard. A member now compares only log roots, after it has checked its head against its stored hashes.

## Costs elsewhere
- `vouch` after a real loss used to leave a serving cell. Now the first client with a lost head fences that shard, and nothing removes a fence.
- An audit of saved heads fences too. `--no-fork-report` exists for that, and two tests that examine a forked cell now pass it.
- A report opens five connections for each forked shard, one shard at a time. A fleet's reports were not measured.

## A later restore command
Evidence counts only with a signature of a current member, and a fence is only in WALs and frames. So a generation with new keys and
new WALs starts without fences, and older evidence cannot fence it. It must not be reached by replacements, which hand the fence on.

## Checks
In 500 seeds from 2^34, clients reported true heads to every node amid all other faults. Nodes found 224,472 of them consistent, refused
326,230 (learners refuse all), and fenced nothing. Each of the eight broken variants fails a script.
The simulator passes evidence straight to the node, so only tests on real processes cover the client's reporter and the session.
