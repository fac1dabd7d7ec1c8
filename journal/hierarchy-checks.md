# Checks in hierarchies

The read side of [design-hierarchies](design-hierarchies.md): nested groups, blocks, restrictions, 100 ancestors, decisions, and the end of the account filter.

## Measurements

`experiments/hierarchy_costs.py` sends single checks through a warm agent, on 200,000 flat grants. These are one run each of a debug build, on three cores of a saturated host.
The bytes are counts; only the ratios of the times mean anything.

| | 0.3.0 | Required | One cell, direct | Two cells, gateway |
| --- | --- | --- | --- | --- |
| A direct viewer's decision beside 256 groups, against none | 125x | 1.5x | 780 / 750 bytes, **1.04x** | 1,440 / 1,444, **1.00x** |
| The same with the highest role | | | 111,767 | 103,953 |
| A denial with 10,000 subgroups, against 100 | refused | 1.2x | 2,567 / 2,514, **1.02x** | 2,607 / 2,622, **0.99x** |
| Requests of that denial, and of an allow through a subgroup | | 2 | 4 and 5 | 1 and 1 |
| A check with 10% of the accounts deleted, against none | 2.3x | 1.1x | 1,011 / 750, **1.35x, missed** | 1,687 / 1,427, **1.18x, missed** |
| 50,000 suspensions, in seconds | never | 2x | 1.55, 1.77, 1.83 | 1.32, 1.71, 1.87 |
| As many revocations, alternating with them | | | 1.81, 2.19, 2.07 | 2.49, 1.93, 2.45 |

The direct route's four and five requests led to a change in the client, which now turns to a gateway once its checks meet a hierarchy.

Deleted accounts cost 260 bytes on both routes: the path of an absent key among 312 records of its shard. It grows by one hash with each doubling, as the design predicted.

A restore of `freshledger-bench herd --clients 100 --arrival-window 10s --write-rate 300 --no-fault`, on 15 nodes and 2 million records, took 142 KB on flat data and 308 KB with
`--folder-share 0.5`: **2.17x**, against [134 and 305 KB](folder-costs.md) with the filter. The design's bound is 385 KB against 214 at 50 million records, or 1.8x. If that ratio holds at
2 million, the restore takes 1.21 times the bound. It was not measured at 50 million. That restore goes direct, so it gains nothing from minimal witnesses.

## What differs from the design

| Question | Design | Built | Why |
| --- | --- | --- | --- |
| Who selects the closure | the planner | the evaluator's missing reads | A gateway, the client and a saved check would each have needed the planner. The evaluator still accepts either proof. |
| More than four flat groups | the closure | the closure, beyond 16 grants of one role and unless it is larger | It costs a step, and one path for each of the account's groups. The count ignores what was read, so that a gateway and its client agree. |
| The limit of 100 ancestors | from the activation | if one of the chain's first 17 headers has the form of format 5 | A check cannot read a leaf's version. A chain that grows after the activation always has such a header. Old saved checks need no second rule, and the activation itself changes no answer. |
| A saved check | unspecified | version 4 lists its reads | [Derived reads](one-evaluator.md) would have frozen the search in the format, and in every independent verifier. |
| A block's denial | no instant | it held at one instant with the links below it | Otherwise a document that left a folder would be denied by that folder's later block. |
| `IgnoredRestrictionStart` | a variant | `IgnoredMove` and `IgnoredRestriction` | One `link_index` starts both facts. |

**Minimal witnesses** take two evaluations in `list_proof_reads`: the path's entries, and the reads of a decision for the next higher role. The client must find that path without a
document's `Access` or any reverse record, so `ResultSet` indexes the entries that it holds. A first plan indexed them by their group. A batch of 8,192 users below one group would then have
visited 8,192 subgroups in each check, so the index goes upward, by member.

Two mistakes:

- A reverse record is encoded like a membership. A gateway could have proven one as an `Entry` of its group, and so reversed an edge. I found that while writing the index, which takes only sections 1 and 2. A test has the case.
- With listed reads, a saved check survived a changed byte: one proof of absence answers many keys. The test of every corrupt byte found it. A step's nonce now commits to its reads, once the file has version 4.

## The account filter

The design asked for one comparison through a gateway before the removal. **It was not made**, because the gateway did not exist yet. What the removal costs:

- A check needs its account's cell. With the filter, a stopped cell failed only the checks of its own documents and marked accounts.
- A direct check on three cells takes 1.67 requests instead of 1.05. In the fleet simulator's calibration, 250,000 such checks a second made the bare round trip 5.2 times as long, beyond that test's bound of 5.
- A flat restore takes 142 KB instead of 134.

It ends the known issues in which a recovery lost a mark, or a foreign client wrote none. Three of their tests now pass as ordinary ones.

A client reads its account's filter stage before a deletion, and marks only if that stage requires it. Version 5 removes the stage, so no client needs to know the version. Sending the deletion first would save that read,
but a batch that suspends and then resumes an account would apply them in the wrong order in an unactivated cluster.

## Checks

- `random_graphs.rs` compares whole checks, decisions, and a gateway's minimal witnesses with a naive model, with complete and incomplete indexes. Each reported path must exist in one state.
- Its path of 14 edges, one of which is always missing, allows in none of 1,000 seeds, and finds ten broken variants. `hierarchies.rs` finds the other two.
- `experiments/upgrade_answers.py` upgraded two cells of release 0.3.0 with a complete filter. All 109,200 answers during the restarts, the activation and the conversion of the headers equaled the old ones.
  An agent of 0.3.0 denied an account that the new client had suspended.
