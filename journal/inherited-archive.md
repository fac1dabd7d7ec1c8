# New nodes inherited an archive that the members did not use

[An old topology file](archive-in-topology.md) replaces the decision to take a topology's location as intended.

Found by an independent model, with only documented steps.

## How it showed

A shared archive was moved as in the runbook, which changed only the hosts' files. `add-cell` then gave its nodes the old location, which
has the same identity. They archived there, and its later deletion lost 65,536 acknowledged leaves. With one bucket for each member, all
five new nodes got the last member's, so losing that bucket lost every copy.

## Cause

Commands took the settings from the cluster directory's copy of one `node.toml`, and compared it with nothing.

## Fix

A node's status has a digest of its archive's location. The location itself was rejected, since any credential reads a status.
`add-cell`, `replace` and `add-learner` refuse if a copy differs from what its node runs with. A successor's location must also be the
retired node's, or the one that its peers share if that node is down. `add-cell` inherits an archive only if all members have the same
one; otherwise the topology must name one.

Taking the location from the running nodes was rejected: their S3 options may hold secrets.

## Tests

`new_nodes_do_not_inherit_an_archive_that_the_running_members_have_left` and
`new_members_do_not_share_the_archive_that_one_member_has_for_itself` in `crates/cli/tests/commands/archive_generation.rs` failed before
the fix.

## Cost and limits

The status has one more JSON field, and each command makes one more status request. Nodes of release 0.2.0 report no digest, so only
their copies are compared. A location that a topology names is taken as intended. A restore has no running node to ask, and still trusts
the copies; `tests/python/test_known_membership.py` shows that.
