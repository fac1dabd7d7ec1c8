# Recoveries that lose more than their stated price

Replaced by [one recovery](one-recovery.md).

Found by independent models. It took three designs, each read by another model against the code, and the third is built.
`tests/python/test_recoveries.py` follows the runbook's steps, and `test_known_recoveries.py` and `test_known_lost_writes.py` hold what remains.

## The bugs

| | After | What goes wrong |
| --- | --- | --- |
| A | a vouched loss, or putting the current disks back | The cell lacks filter marks or the activation, and a deleted account is allowed for good. |
| B | putting the current disks back | A head of the discarded history, in an agent, an audit state, a cursor or a backup, fences the good disks. |
| C | a proven rollback | The cell's other shards keep certifying, and a backup's proof fences nothing. |
| D | the loss of one cell | A restore returns the healthy cells too, and revoked credentials work again. |
| E | a move | A source with its first manifest, or a new cell's `data/` that is copied again, certifies an old state. |
| F | a voucher | It stays pending, and accepts a loss that happens later. |

A wider fence (C) makes B worse, and keeping a healthy cell's writes (D) gives up the [single instant](backup-cut.md) of a backup. So they need one design.

Each has its own entry: [A](lost-filter-marks.md), [B](discarded-history.md), [C](fence-scope.md), E ([source](recovered-source.md), [new cell](formatted-data-copied-again.md)) and [F](pending-voucher.md). D is in the entries on backups.

## Common cause

A cell resumes after a loss with its old keys, its old epoch and its own view of state that spans cells. Only `cluster restore` repairs all three.
No node can tell B's evidence from that of a real rollback, because it is true: writes that the discarded history acknowledged are lost. Only the root key can say which history counts.

## First design: quarantine

**Every recovery that abandons a certified history ends in a new generation, and the cell answers no application before that.**

1. *Quarantine.* A shard in quarantine certifies only for an admin's credential, and accepts no write and no evidence. It is stored and spread like a fence, in the WAL and in frames.
   A replica enters it when it completes log recovery through a lossy branch: three or more damaged disks, with a voucher. A fence also quarantines the cell's other shards (C).
   `vouch --quarantine` on a stopped node's disk sets it, for putting the current disks back (B).
2. *Backup of what survives.* `cluster backup` reads quarantined shards only with `--include-quarantined`, and only if they extend the previous backup. Otherwise they, fenced shards and an unavailable cell keep their previous heads,
   the others advance, and the exit code is 3 (D). A backup that proves a rollback reports it (C).
   The cut keeps the name of the previous backup's heads, so that a backup during a rollback can be undone (B).
3. *Restore* already gives every shard all marks, the highest stage and all credential revocations (A, D), retires every key so that old evidence is refused (B), signs a current manifest (E) and starts a new archive prefix.
   It additionally asks each reachable node for its sizes in the preview, and names the writes that the backup lacks (D).
4. *Vouchers.* The lossy branches count only if all five nodes answer within 10 s of the vouched start (F).
5. *A formatted new member* completes log recovery only once three members of each source answer its own ping with the copying phase. If it learns a later manifest first, its disk counts as damaged (E).
6. *A client* reports a fork again only for a head that it has just received, not for a call that fails on its stored evidence (B).

The order is 6, 4 and 5, which stand alone, then 2, then 1.

### Rejected

| Option | Reason |
| --- | --- |
| A runbook step that repeats `activate-filter` | The cell allows deleted accounts until the step is done. |
| An online command that lifts the quarantine after it has copied marks and revocations | It avoids a restore's downtime, but the old keys stay, so a client that saw a lost write still fences the cell. |
| Ignore evidence from before a recovery | A certificate has no trusted time. |

### Expected cost

Three lost disks then take a restore of the whole cluster, where the cell now resumes by itself. Frames and WAL records get a second mask, so it needs format 4 on all five members.

### What it left open

Disks that are put back without `vouch --quarantine` look like a cold start. A shard that has moved away before a report stays unfenced.

### Review

It was not ready to build.

| Step | Objection | Consequence |
| --- | --- | --- |
| 1 | A vouched replica completes recovery at once and stops being damaged, so the other four recover normally. One witness spreads nothing. | Persist the state when the target is adopted, put it in `ReplicaReport`, and inherit it from any report. |
| 1 | Signers see nonce roots and no credentials, so they cannot enforce "only for an admin". A move's statement tests only fences. | Let a lossy branch set the existing fence, on every shard of the cell. Only backing up the survivors then needs a new format: heads under their own signature domain. |
| 2 | Any brief outage would replace a consistent backup by a mixed one. | Keep the last complete heads, and restore mixed ones only on request. |
| 2 | A backup that holds the discarded history is not extended by the good disks, and the undo cannot work, because `heads.json` and the cut are overwritten. | Fail, and require a new location. Let backups report rollbacks last, or they fence the good disks. |
| 3 | The preview is optional, `--yes` needs stopped nodes, and sizes miss forks. | Compare heads, and require an acknowledgement of the loss. |
| 4 | Empty mounts can appear within the 10 s, a slow start voids a true voucher, and it adds a third rule that uses a clock. | Bind the voucher to the damaged nodes and incarnations that `vouch` displayed. |
| 5 | Sources answer `MovePing` before their own log recovery. | They must answer only after it. |
| 6 | Undecided reports retry forever with the stored evidence. | Cover that loop too. |

It also misses that `cluster status` must report an older manifest and commands must repair it, that a restore's `data/` is as reusable as a new cell's, and that a report during a move needs a redirect and three confirmations.
Two of the reproductions pass only if the operator adds a step.

The reviewer checked the arguments for the issues without a complete fix, too:

| Issue | Verdict | What can still be closed |
| --- | --- | --- |
| A trial restore | Holds while clients adopt restores by themselves. | A silent node still counts as stopped. The archive prefix can derive from the manifest's digest. |
| A deletion without marks | Holds in this format. | `audit` can report it. |
| A proxy's delayed grant | Holds. | The agent could require `deadline_ms`. |
| A retired member gets a credential | Holds only for bearer credentials. | Bind the credential to the TLS session. Clients refuse retired members, but not removed learners. |
| A truncated list in `reconcile` | Too strong. | `list_evidence.rs` skips its search for unlisted changes when every id is known. |
| Three restored disks after a reboot | Holds without an outside witness. | Compare with a backup's heads. |
| All clocks set back | Fails for the tested case. | The log holds the later timestamp, so `highest_ms` in `clock.rs` can start from it. |
| A checker sees neighbors | Only a format's cost. | Hash the neighbors in proofs of absence. |
| The agent's port | Holds for unprivileged ports. | Socket activation. |

## Second design: a reset, and a mode for backups only

Three lost disks whose survivors are current usually lose nothing, and should not cost a restore of every cell. So the vouched recovery stays online, and appends a leaf that resets the filter.
Putting the current disks back would still end in a new generation: a marker file would make a node serve only an admin's backup.

| Its review found | Consequence |
| --- | --- |
| A replica that reports `Damaged` until its reset deadlocks the cell: once both survivors have a target, no branch admits the three empty nodes. | A separate flag, inherited from any report. |
| An older member ignores the reset, and three of them can certify the old state. | All five must be upgraded before the recovery. |
| `Required` no longer proves format version 3 on every shard. | The client checks that below `Complete`. |
| A restore could omit a deletion on a reset shard. | It counts a reset as `Required`. |
| The marker is a runbook step, and the cell answers wrongly without it. A host usually outlives its data disk. | A record beside the manifest. |

## Third design: a reset, and a fence record

The mode for backups is gone. A fenced node writes a record outside its data directory. Other disks that start beside it append a reset, which also stores a bound on the discarded history.

| Its review found | What was built |
| --- | --- |
| A lagging node's bound is too low, and a node that adopted the fence has no head to compare. | Records travel in recovery reports, and every replica waits for all of them. Evidence is refused until then. |
| Deleting a record reopens the bugs when the same copy is installed again. | One rule for both recoveries: a reset is pending while the state lacks its id. No record is deleted. |
| A record could fence a restored cell, and a bound could outlive a restore. | The record names its cluster and node, whose id a restore retires. The bound includes the epoch. |
| A crash between record and fence looks like a change of disks. | The WAL's fence comes first. A fenced node writes a missing record again. |
| A check in `vouch` misses a restart on 0.2.0, and putting disks back needs no voucher. | Nodes check their peers' stamps. An answer with a voucher or a reset, and the WAL after one, are undecodable for 0.2.0. |
| The bound hides a second rollback. | Not closed. The node logs an error. Fencing on signatures that are timed after the reset was not built. |
| The default deployment keeps the record on the data volume. | The runbook says to copy it. |

Unlike the design, a reset is not a variant of `FilterChange`, because it depends on the leaf's credential.

## Not closed

Later attempts: [paused filter writes](paused-filter-writes.md), [the record's copy](fence-record-copy.md), [a second rollback](second-rollback.md) and [lost revocations and notices](lost-credential-revocations.md).

- Disks that are put back before any fence, or on hosts without the records, look like a cold start. With fewer than three records the bound can be too low.
- A snapshot between the rollback and the current disks passes if it holds the reported head.
- A vouched loss with fewer than three detected damaged disks [causes no reset](accepted-loss-without-reset.md).
- Lost credential revocations and suspension notices are not restored. The runbook says to repeat them.
- An activation that is paused across a whole recovery can complete the filter again. So can a deletion's marks be lost, if it is paused across a recovery and the next activation.
- A shard that is in its handover when its source loses three disks cannot append the reset, so it gives no statement, and the move needs a restore. An independent model showed that this blocked moves that had lost nothing, so no reset is required if a surviving disk has applied the seal, and the new cell refuses the handover until three source members have applied their resets. For the case in between, [the new cell appends the reset](source-lost-in-handover.md).
- A fence of release 0.2.0 has no head to compare. An independent model installed the old disks again after one, and the bound then hid true evidence. Such a record now stores no bound, so the discarded history can still fence those disks.
