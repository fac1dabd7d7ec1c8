# A split `/v1/reconcile` skipped a change if its first part ran last

The remaining cases: a [failed attempt](reconcile-returned-cursors.md), and a [fix](reconcile-previous-cursor.md).

Found by an independent model. The first part was repeated after a 503, or sent concurrently with the others. Its cursor was then newer than their reads, so a
revocation in between was in no response, and no later reconciliation listed it. The manual did not demand an order.

The parts have only their `since` in common. For each `since`, the agent now remembers heads that precede the reads of its `documents_only` requests, and returns
no newer cursor. An older cursor is always safe. If that keeps a cursor from advancing at all, the heads are forgotten, so that the caller's next one advances.

`test_first_part_that_follows_a_later_one_skips_no_change` failed before the fix.

## Cost

No format or protocol changes. The agent keeps up to 256 sets of heads, and the next reconciliation may list some changes again.
The memory is one process's. So the manual also says to await the first response, which a caller needs if its parts reach several agents, or one that restarts.
