# Backup and restore of the ledger

[backup-cut](backup-cut.md) extends the decision on heads from different instants, and [backup-replacement](backup-replacement.md) adds a conditional write.

## Problem

After the loss of three disks of a cell, the only resort was to restore all five disks. The cell then certified revoked access under its old keys, and
since [fencing](fencing.md) it stops for good. The options below were compared by argument. Only the chosen ones were built.

## What a backup holds

| Option | Result |
| --- | --- |
| Checkpoints of state pages | Restores without a replay, but needs a peer's identity, is not incremental, and still needs the log for proofs and history. |
| The nodes' archive | It lags by up to a segment of each shard, and has no certified head. |
| Chunks at fixed leaf indexes | Each backup rewrites the last chunk of every shard. After a restore, an interrupted backup's chunk has the name of a different one. |
| **Chunks named by the size and root after them, each with the frontier before it** | Chosen. The head authenticates the chain from its end. It needs no index, listing or conditional write, and histories cannot collide. |

The audit's `RangeReader` downloads the leaves. The audit's replay keeps no log, so the restore runs the same `StateMachine::replay_leaves` on a node's own shard files.

## How a generation starts

| Option | Result |
| --- | --- |
| A new cluster and an import | Every client needs a new root key, and history and cursors are lost. |
| A generation number in manifests and heads | Released clients could not decode them. |
| **Five replacements, whose activations the root key signs** | Chosen. No encoding changes, and the state machine gains one rule. It costs ten leaves for each shard, five of which hold the manifest. |

Fencing already refuses evidence whose signers are all retired. The restored checkpoint has Raft index 1: at index 0, a member that later loses its disk would
match the leader's log and apply it to an empty state. The archive gets a new prefix, because the lost history's segments have the names of future ones.

## Heads that are not from one instant

A backup can hold an account's deletion but lack its mark on another shard, whose checks would then allow that account.

| Option | Result |
| --- | --- |
| Fetch heads twice, until no filter change or revocation lies between them | A bulk deletion starves the backup. A file that mixes the heads of two backups still verifies. |
| Cut each log back to a consistent size | Loses acknowledged writes, and the cut has no certificate. |
| **Complete those operations during the restore** | Chosen. It holds for any set of certified heads, and never widens access. Every shard's log gets all marks again, about 6 bytes each. |

## Checks

| Mutation | Result of the tests in `backup.rs` |
| --- | --- |
| The restore adds no marks | A deleted account is allowed as editor. The first test missed this: a new client reads the account's own shard, so the test now reuses one client. |
| It adds no credential's revocation | The credential is `partly_revoked`. |
| A chunk's root is not compared | `--verify-all` accepts an altered chunk. |
| The checkpoint has Raft index 0 | `cluster up` times out in the test that has a learner. |

One run of a debug build on a busy machine, with 64 shards and 300,320 leaves: the backup took 0.25 s and 23 MB, the restore 2.2 s, and the start 1.0 s.

## Not done

- A restore of one cell. It would have to copy marks and revocations from the running cells, while clients continue their deletions.
- A parallel restore on the nodes' hosts. One machine replays every log, and stores five copies.
- A first backup that resumes after an interruption, and the removal of chunks that no head reaches.

## Rehearsals and fenced shards

[A review](learners-fencing-backup-review.md) left three faults.

**A test of a restore signed a manifest that the real clients accept.** A real restore may also run in a copy of the directory, with no node reachable, so the command cannot tell the two apart.

| Option | Verdict |
| --- | --- |
| Replay every log by default, and discard the result | It delays the preview during an outage by a whole replay, and nobody can query the result. |
| A flag in the manifest | Released clients could not decode it, and the test's TLS identities would still be valid. |
| **`--rehearse`: a new cluster with its own root key** | Chosen. It replays under the backup's public key, and needs no `root.key`. It has no archive, so it cannot write to the real one. |

The command without options still signs nothing. It now also checks the root key and the configurations, and points to `--rehearse`. A test with `--yes` remains possible, and dangerous.

**One fenced shard stopped every backup.** It now keeps its previous head, which is safe because a restore completes any set of certified heads. The command exits with 3, and a later restore names
that shard with its own last write, since the other shards' time would understate the loss. A first backup still fails, because it has no certified head of that shard.

**A client with newer heads reported a fork, and then that every signer was retired.** If the two heads share no member, the error now names the restore and the steps to take. Five replacements or a move look the same,
so it asks for the operator's confirmation. The library also stopped repeating such a report every 30 s.
