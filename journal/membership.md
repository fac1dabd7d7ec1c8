# Membership change

## Problem

A restored client holds an old manifest, and retired nodes may still run with their keys. The epoch leaf, the statements and the
activation leaf were reasoned only. `docs/internals/replication.md` has the result.

## Gaps found while building it

**No leaf names the first epoch's members.** A node with an empty disk must check the first activation leaf against their keys, and run
gate 1 on them. Options: a genesis leaf in every shard; every node keeping every manifest; or the history in the manifest. The last costs about
100 bytes for each replacement, and makes being several epochs behind no special case.

**A replacement can take a healthy cell down.** With a zone down, replacing a third member leaves two live voters in the new half, and the
successor cannot pass gate 1 with two peers. Clients accept only their manifest's epoch, so the old epoch cannot go on serving either.
The node that receives the operator's manifest refuses it unless three remaining members are active.

**A cold start could wait for the retired node.** The commit index is written only along with entries. On an idle shard the activation was
the last entry, so after a power loss every replica would be in the joint configuration again, and case c would need the destroyed node.
A configuration change now forces a WAL record.

**Two manifests of one version.** An operator who repeats an interrupted command could sign two. Nodes that disagree about the voters
could form disjoint quorums, so frames carry a digest of the cell, and a node adopts only a manifest that continues its own history.

All four were found by reasoning before the first run, and each has a test.

## Voters change at apply time

The state machine validates membership commands, and raft-rs's voters follow the applied version, so snapshots need no separate
configuration. Membership entries carry raft-rs's configuration-change type but our own data: raft-rs then refuses to campaign while one is
committed and unapplied, and never parses it.

## Checks

| Check | Result |
| --- | --- |
| model, one member retired | 270,572 states, no stale certificate |
| model, three members retired | 4,072,007 states, no stale certificate |
| model without statements, without waiting for the activation, without gate 2, or still signing the old epoch | a stale certificate in each |
| simulator, seeds from 2^32 | 30,000 seeds with 78,357 replacements: no broken promise; one progress failure, which was a flaw of the check (see `recovery.md`) |

One script failed at first: after a power loss of all nodes between the two leaves, the old five did not finish the change. That is the rule, not a
bug. Case c needs all five members of each epoch, so the successor must be running. The page lists it as a limit.
