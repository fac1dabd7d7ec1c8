# A failed move blocked its folder's deletion

A [background task](records-of-timed-out-moves.md) now retries the removal too.

Found by an independent model, on real processes. A `set-parent` was rejected for its `if_version`. Any time later, the document's cell lost its majority, and the deletion of its old folder on a healthy cell failed
for the whole outage.

## Cause
The client pruned only the departure records of the last attempt of an applied move. Those of a rejected, refused or timed-out move stayed, and so did those on a chain that a reissue no longer had, and those
whose prune failed. A deletion can remove them only through the moving document's cell. [Records on the new chain](late-move-into-deleted-folder.md) would have made all of these more frequent.

## Fix
One owner, `MoveRecords`, knows each record from before it is sent until its prune is acknowledged.

- An applied move prunes the records of all its attempts.
- Any other move confirms its document's parent and then prunes, before its call returns. A prune alone would be wrong, because another move of that document may rely on the same record.
- A move whose `if_version` precedes the header that it has just read writes no record, since a version never decreases.
- What a call cannot remove, or leaves by being canceled, passes to its client. Its next move retries up to 256 of them, if both cells have just answered. No other write waits for that.
- The reverse record on the new parent joins the client's queue of removed edges.

**What remains:** a process that ends during a move, or before its next one after an outage, leaves its records until the folder's deletion or move clears them. They cannot expire, because only the
document's cell knows whether the move can still apply.

## Cost
A move that fails after its records takes three more round trips, for at most 1 s, and adds a confirmation to its document's history. That makes a concurrent move of the same document reissue.

## Tests
`rejected_move_leaves_no_record`, `reissued_move_leaves_no_record_on_its_former_chain` and `later_move_removes_the_records_of_one_that_failed_in_an_outage` in the client's engine tests. Each fails with its part of the fix reverted.
