# The first cursor of a split `/v1/reconcile` still skipped changes

A later fix stores the predecessor in the cursor: [reconcile-previous-cursor.md](reconcile-previous-cursor.md).

Both cases were found by an independent model, on real processes.

| Symptom | Cause |
| --- | --- |
| A later part had a damaged id. The caller followed the manual of 0.2.0, and stored the first part's cursor, which hid the document's revocation. | That cursor is returned before the later part is seen. |
| A later part, a revocation, and the first part twice, because its response was lost. No response ever listed the revocation. | The agent forgot the later part's heads once it had returned `since`, so that the next reconciliation could advance. |

## A failed attempt

The agent remembered the cursors that it had returned, with the heads from which each had listed changes. A later part with `cursor_not_advanced`, or a repeated first part, marked
its cursor as incomplete. A request with such a cursor then listed the changes from those earlier heads. That passed both cases within one agent, but another model showed two defects.

- On a quiet ledger, a correct caller's next reconciliation looked like a repetition, and an idle one never cleared the mark. Its responses listed 1, 2, ... 15 changes. Another caller
  with an equal cursor got them too, and with an unknown id it got `cursor_not_advanced` on every request.
- A second caller with an equal `since`, between a later part and its first, still made the first caller lose a revocation.

The agent cannot tell callers or reconciliations apart by `since`. The old bugs need a caller that ignores a field or reorders its parts, and the new one needed neither. So the attempt was undone.
`test_repeated_split_list_stops_listing_a_change` in `tests/python/test_agent_split_list.py` failed with it. The manual now always demands the order, and a check of every response.

## What remains

`tests/python/test_known_import.py` has expected failures for both cases, for the second caller, and for two agents. The agent that gets the first part sees exactly the request
of a complete list, so only the cursor could carry more: its predecessor, and the documents reported since. That was not built. A cursor with any further field is refused by 0.2.0, so
agents of both releases could not serve one caller during an upgrade. And with the predecessor alone, every reconciliation would list each change twice.
