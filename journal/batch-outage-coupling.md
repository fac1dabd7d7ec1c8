# One stopped cell failed items that did not need it

[batch-plan.md](batch-plan.md) has replaced the halved timeout of the reads for ids and expiries: each write now waits only for its own.

[stalled-account-reads.md](stalled-account-reads.md) and [acls-outage.md](acls-outage.md) remove two of its limits.

Found by an independent model. Each case had two cells, one of them down.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A revocation failed beside one on an id in NFD, or beside a short link's role change. | The reads that precede a batch waited for the whole timeout. | They get half of it before the other items are sent. |
| Moves into a nested folder failed beside one move into the stopped cell. | Each level of ancestors was awaited for all moves together. | The reads of each cell lead to the next level by themselves. `test_move_into_a_paused_cell_fails_no_other_move` shows it. |
| A resumption failed beside a suspension. | All writes to accounts shared one preparation. | They are grouped by the cells that they need. One account's writes stay in one group. |
| One check made 3,000 others of its batch time out. | Each round waited a quarter of the remaining time for the same dead read. | A job that has outlasted one wait, and newer ones on its shard, hold no further round. |
| A new client failed checks of unmarked accounts, and a restore 87 of 200. | The first step reads the account's header, or its mark on any shard, and failed with that read. | At each quarter of the timeout, a first step that lacks only that read is repeated with the document's own filter. |
| A listing failed for an unmarked account of the stopped cell. | It reads each account's header. | After a quarter of the timeout, it reads those accounts' marks on its own shard. |

The last two fixes apply only to a cell to which a connect has failed. In an overload every read is late, and repeating steps would add to it.
A cell that accepts connections but certifies nothing therefore still fails those calls. A listing that does need the
stopped cell still ends all of `/v1/acls`.

## Regressions of the first fix

Independent models found two:

- A batch with a new short link saved its other items whenever that link's read timed out, even with a short deadline on a healthy
  cluster. Invalid input must fail a whole batch, but while the link's cell is down nobody can tell whether it is invalid. Now only
  a cell without a reachable node lets the batch go on, and then only its narrowings. Any other failed read fails the batch.
  A third model showed that a paused cell, whose connections stay open, then failed the revocations of other cells. A link's read that is
  unanswered for half of the timeout, and at least 1 s, now counts as an outage too, but only if the batch has a narrowing for a cell that did not
  fail a read. Otherwise the read is repeated as before, so that a stall of the only cell fails no item early. The price is that such a batch
  can save its narrowings although its link is invalid. `test_short_link_in_a_paused_cell_fails_no_revocation` failed without the change.
- An item failed at half of the timeout if its cell stalled for that long. Its reads are now repeated after the others have been sent,
  unless a later item has written its object.

They also found that the fallback to the filter was off for a client that had last seen it incomplete. It now always tries.

## Tests

`tests/python/test_agent_outages.py`, of which the tests of checks, listings and mixed batches fail without their fixes, and
`one_stalled_check_delays_only_one_round_of_its_batch`.

## Cost

The calls of the last two rows are answered after a quarter of the timeout. A batch that deletes accounts of several cells writes its
marks once for each. Each call that reads makes one more small allocation.
