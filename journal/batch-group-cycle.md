# A batch formed a cycle of groups, and valid memberships were refused

Found by independent models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A batch removed `b` from `a` with an outdated `if_version`, and added `a` to `b`. | The validation assumed the removal, and nothing waited for it. | An addition whose paths have lost an edge needs the success of the earlier removals. | `batch_model.rs` |
| An expired membership counted as a cycle. | The reads ignored expiries. | It is no edge, by the client's clock. Renewing it is an addition, and a past expiry is a removal. | `test_expired_subgroup_forms_no_cycle` |
| An edge of an existing cycle could not get an expiry, so `import` could not end it. | Every addition was validated. | An existing edge is not. | `edge_of_an_existing_cycle_can_be_rewritten_and_another_names_that_cycle` |
| An addition next to a cycle was reported as a 17th level. | A cycle has endless paths. | The error names the cycle, also for a move. | the same |

Additions keep no order among themselves, because a failed one makes no other invalid. An addition that needs one removal waits for all earlier ones:
tracking them separately would be quadratic. A removal after the first addition waits for the reads of the [plan](batch-plan.md), which it could otherwise change.
