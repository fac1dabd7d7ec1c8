# The first cursor of a split `/v1/reconcile` still skipped changes

Both cases were found by an independent model, on real processes.

| Symptom | Cause |
| --- | --- |
| A later part had a damaged id. The caller followed the manual of 0.2.0, and stored the first part's cursor, which hid the document's revocation. | That cursor is returned before the later part is seen. |
| A later part, a revocation, and the first part twice, because its response was lost. No response ever listed the revocation. | The agent forgot the later part's heads once it had returned `since`, so that the next reconciliation could advance. |

## The fix

The agent remembers the cursors that it has returned, with the heads from which each has listed changes. A later part with `cursor_not_advanced` marks its cursor as incomplete.
A request with such a cursor as its `since` lists the changes from those earlier heads, until a reconciliation is complete.

A repeated first part and the next reconciliation's are the same request. It gets a fresh cursor that is marked as incomplete, which is right for both. Replacing the heads at the next
later part was rejected by reasoning: a third part of the same list would replace them too.

The last two tests of `tests/python/test_agent_split_list.py` failed before the fix.

## Cost

No format or protocol changes. The agent keeps up to 256 more sets of heads. A request with an incomplete cursor, or an equal one of another caller, can list changes from before it.

## What remains

This memory is one process's. `tests/python/test_known_import.py` has an expected failure for each case with two agents. The agent that gets the first part sees exactly the request
of a complete list, so only the cursor could carry more: its predecessor, and the documents reported since. That was not built. A cursor with any further field is refused by 0.2.0, so
agents of both releases could not serve one caller during an upgrade. And with the predecessor alone, every reconciliation would list each change twice.
