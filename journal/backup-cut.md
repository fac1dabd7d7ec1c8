# A restore allowed what the ledger never allowed

The bound on the reported time is replaced in [backup-with-fast-clock.md](backup-with-fast-clock.md) and [restore-time-after-rollback.md](restore-time-after-rollback.md).

Found by an independent model.

## How it showed

Connections to one of two cells stalled for 2.5 s while a backup began. Meanwhile an application moved a document out of its folder, revoked a user, and then shared the folder.
The backup held the share but not the move. After a restore, a user whom no state of the ledger had allowed was allowed. So was the user who had been revoked 1.5 s before the reported `last_write_time`.
The guide's last step named only revocations and deletions, so following it left lost suspensions, trash, moves, lower roles and expiries in force.

## Cause

Each shard's head is from whenever it answered. The restore completed only filter marks and credential revocations across shards, and reported the *latest* timestamp of any shard.

## Options

| Option | Verdict |
| --- | --- |
| A barrier across cells | Exact, but a new protocol that stops writes for each backup. |
| Cut each log at one timestamp | Cells do not compare clocks, and such a cut has no certificate. |
| Fetch until two fetches are equal | Never ends under load. |
| Fetch twice, restore the first heads, and revoke every entry that changed in between | The first sketch. It loses acknowledged grants: a viewer who became an editor in that time would have nothing. |
| The same, and trash a moved document | Repeating the move would not undo the trash, and applications purge their trash. |
| Restore the second heads, and undo their widenings | Equivalent, but every concurrent grant would get a revocation in its history. |
| **Fetch twice, and give each key the lowest of its possible values** | Chosen. |

An instant lies between the two fetches, at which each shard was between its two heads. An allow is monotonic in roles, expiries, trash, suspensions and deletions, so their minimum allows no more than that instant.
Parents have no order, and clearing one can lift an inherited trash. A moved document therefore gets a parent in a cycle, which denies and purges nothing. Repeating the move repairs it, and the restore prints that command.
To make this rare, the backup connects first, and tries up to 16 times for a cut without a move.

I first wanted the leaves inside `heads.json`, so that one write commits everything. That file is also a cursor, whose parser refuses unknown fields. The cut is a separate object, named by the heads that it belongs to.
Any cut with those heads is true of them, so a delayed write cannot make it wrong. If it is missing, as in older backups, the restore says so and reports the *earliest* shard's last write, which is sound but can be very old.

The reported time is the backup's start by its own clock, but no later than the newest leaf. A fenced shard lowers it to that shard's last leaf.

## What the first fix missed

A new tester, also an independent model, got `deleted` for live documents, which tells an application to purge them. The application had moved a document out of its folder and then deleted the folder.
The later heads are from different instants too, so the cut held the deletion without the move. I had argued only that the restore allows no more, and forgot that `deleted` and `trashed` are answers. The search for a cut without a move even preferred such cuts.
A cut that holds a document's deletion or trash now extends to a third fetch, of which only the moves count. Every move that preceded the deletion is then known.

The printed moves were sorted by id, so the client refused a move below a parent that was still in the cycle. Parents now come first.

## Tests

`crates/cli/tests/commands/backup_cut.rs`. One test pauses a cell as in the report. One restores a cut that holds every kind of change, with two cells and the filter. One covers the reported time and a damaged cut. One covers a deletion whose earlier move only the third fetch saw. All fail on 0b3306c.

## Cost

A backup fetches the heads four times instead of once, and up to 49 times under constant moves. It stores one more object. A document that moved during every attempt is denied after a restore until the move is repeated.
Release 0.2.0 ignores the cut.

## Left

The mirror case of the third fetch is open, and has an expected failure. If the heads hold a move into a folder, and only the cut holds that folder's earlier untrash, the document is `trashed` although it never was.
The restore cannot apply the untrash, which may follow the cut's instant. It could put the folder below the cycle, but must then also report its old parent. That was not tried.

A fenced shard stays at an earlier backup, so no single instant covers it. The restore names it, and only the guide's last step makes it consistent.
