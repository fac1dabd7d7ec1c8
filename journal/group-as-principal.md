# A check for a group ignored the groups above it

Found by an independent model. With `sales` in `staff`, and a grant to `staff`, `check plan group:sales` denied and `list-documents group:sales` was empty, although `list-groups` named `staff`.

## Cause

The evaluator used one field for two questions: whose status and blocks apply, and whose memberships count.

## Fix

A query has both an account and a member, and a group is its own member. The searches are unchanged. A subject search predicts `owner` for each granted group, and lets its check find the real role.

Refusing such checks was simpler, but AuthZEN's subject search returns groups, and programs may check them.

## Saved checks

A denial that 0.4.0 saved for a subgroup does not follow from its reads by the new rule, and saved proofs must stay valid. So a file for a group now has version 5, and an earlier one verifies by the old rule.
The version is not signed, so `verify` prints a `limitation` for such a file.

An independent model lowered the version of an allow, and got a valid denial with that limitation. Binding the nonce to the version would stop that edit, but not a file that a program of 0.4.0 saves today, which has the same bytes as an old one.

## Tests

`group_has_the_access_of_the_groups_above_it_on_both_routes` compares random graphs with the reference model, which had always followed a group's memberships but was never asked.
The model of listings had copied the bug, and now follows them too. `test_saved_hierarchies.py` has version 5, and a file of 0.4.0.

## Cost

A check for a group takes the steps of one for an account. A subject search for groups takes one more check for each group below `owner`.
