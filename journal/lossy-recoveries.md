# Recoveries that lose more than their stated price

Found by independent models. **This is a design. None of it is built**, and `tests/python/test_known_recoveries.py` holds the expected failures.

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

## Common cause

A cell resumes after a loss with its old keys, its old epoch and its own view of state that spans cells. Only `cluster restore` repairs all three.
No node can tell B's evidence from that of a real rollback, because it is true: writes that the discarded history acknowledged are lost. Only the root key can say which history counts.

## Design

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

## Rejected

| Option | Reason |
| --- | --- |
| A runbook step that repeats `activate-filter` | The cell allows deleted accounts until the step is done. |
| An online command that lifts the quarantine after it has copied marks and revocations | It avoids a restore's downtime, but the old keys stay, so a client that saw a lost write still fences the cell. |
| Ignore evidence from before a recovery | A certificate has no trusted time. |

## Expected cost

Three lost disks then take a restore of the whole cluster, where the cell now resumes by itself. Frames and WAL records get a second mask, so it needs format 4 on all five members.

## What no design closes

Disks that are put back without `vouch --quarantine` look like a cold start. A shard that has moved away before a report stays unfenced.
