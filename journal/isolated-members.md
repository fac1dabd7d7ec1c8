# `cluster restart` stopped a cell whose members could not serve

Found by an independent model, with two members' peer ports cut off.

## How it showed

Both nodes stayed `active` and ready, status tolerated two more failures, and `cluster restart` stopped each of the other three in turn.
The command also restarted a learner of a degraded cell, and reported success without restarting a copying cell. A fenced node was ready.

## Cause

`active` describes a replica's recovery, which no loss of peers undoes. Status, `/ready` and the command looked at nothing else.

## Fix

A node reports `is_isolated` once three members have been silent for 3 s. Its state is then `isolated`, it is not ready, and status does
not count it. A peer is silent after about 100 ms, and a lease ends after 1 s; neither was used directly, since a stall would then take
nodes out of a load balancer. A node with a fenced shard is not ready either.

`cluster restart` also waits while a member has a hung disk or a fenced shard, or knows no leader of a shard. The last condition covers
the first 3 s of an isolation, and the nodes of release 0.2.0 that an upgrade restarts. It checks a learner's cell first, includes a
copying cell, and refuses an outdated directory, which could omit a cell.

## Tests

The three tests of `crates/cli/tests/commands/serving_members.rs` failed before the fix. `fencing.rs` asserts the fenced node's 503.

## Cost

The status has one more JSON field and one more state. `cluster restart` refuses a fenced cell, whose nodes must be restarted by hand.
