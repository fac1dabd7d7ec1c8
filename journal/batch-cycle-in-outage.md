# With a cell down, one batch still formed a cycle

[batch-plan.md](batch-plan.md) has replaced its deferred moves.

Found by an independent model. Release 0.2.0 has it too. This continues [batch-move-cycle.md](batch-move-cycle.md).

## How it showed

`inner` was in `outer`, and its cell was stopped. A batch cleared the parent of `inner` and moved `outer` into it. The first write was
unavailable and the second saved. Once the cell was back, both folders and all their descendants denied everyone with `parent_cycle`.

## Cause

Silence was taken for absence, in two places. `validate_moves` replaced the error of the read of `inner` by the batch's new parent. And
`may_be_below` ended its search of former parents at a folder whose read had failed. I found the second by reading: it needs only a
rejected first move, and a folder in between that lies in the stopped cell.

## Fix

A failed read stays an error whatever the batch does to that document, and a move fails with the error of any read that could hide a cycle.

I first meant to defer such a move. But later writes to its document are deferred with it, so a revocation could have waited for another item of the stopped cell.

## Test

`test_earlier_move_hides_no_unread_ancestor` in `tests/python/test_agent_batch_moves.py` failed in both cases without the fix.

## Cost

A batch that takes a folder out of a stopped cell's folder, and then moves a document into it, now fails that second move as unavailable. A repetition succeeds.

## A second symptom

The same model showed a revocation that failed behind a deferred move: the batch cleared the parent of a folder in the stopped cell, moved `inner` into it,
moved `outer` into `inner` and revoked on `outer`. The hidden error let the first two moves pass, so the third and the revocation waited for the stopped cell.
Its script passes with this fix, and so does `test_revocation_waits_for_no_move_below_an_unread_folder`, which fails without it.

I took that for the whole cause. Another model then showed a move that is rightly deferred, and whose old ancestors include a folder of the stopped cell that the batch also writes.
Every later write to the document was deferred with it. Now a change of entries is deferred only behind a write that is more than a move, or if either has an `if_version`.
Those are different records, whose order no batch promises. `test_revocation_waits_for_no_deferred_move_of_its_document` fails without that.
