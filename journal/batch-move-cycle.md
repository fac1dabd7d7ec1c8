# One batch formed a cycle, and the example hid its effect

[batch-plan.md](batch-plan.md) has replaced its deferred moves.

Found by an independent model, without any fault.

## The cycle

`inner` was in `outer`. A batch cleared the parent of `inner` with an outdated `if_version`, and moved `outer` into `inner`. The first
write was rejected and the second saved, so both documents denied everyone.

The client validated each move as if the earlier ones were applied, and then sent all of them independently.

It now also follows the parents that earlier moves would remove. If a move could form a cycle through one, it waits until the writes
to its possible ancestors have ended, and is validated again. So do later writes to that document and moves below it. Refusing such a move would have
broken every batch that swaps two folders. A chain that is too long only because an earlier move failed is not detected.

My first version waited for the whole batch. An independent model showed that one item for a stopped cell then kept a deferred
revocation from being sent: `test_dependent_move_waits_for_no_item_of_the_stopped_cell`.

My second version had one group of awaited writes, with the folders of all moves and the objects of all late items. Another model showed that a
move or an expiring grant in a stopped cell still held the revocation. Now a deferred item has the set of the cells of its object and its possible
ancestors, and waits only for writes that need no other cells. A move's set includes that of each move above it, so dependent moves
are still validated together or in turn. `tests/python/test_batch_revocations.py` failed in all three cases without that.

`test_move_that_depends_on_an_earlier_one_waits_for_it` shows it. The cost is one more validation and write for each level of dependence.

## The example

`examples/python/ledger.py` raised `RejectedError`, which promises no effect, for every 409. That status also stands for
`partial_failure` and `inherited_access`. It now decides by the `error` field: `test_example_claims_no_effect_only_if_there_was_none`.
