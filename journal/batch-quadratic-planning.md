# Planning 10,000 moves or subgroups stalled the agent

Found by an independent model. Such a batch computed for 13 to 22 s despite a timeout of 5 s, saved nothing, and stopped other callers' checks as long.

Each move searched all ancestors that it could have for any outcome of the earlier ones. Each subgroup searched all groups above and below it. Neither loop
yielded or tested the deadline.

In [the batch's plan](batch-plan.md), a move walks its two chains of at most 101 documents. Each group keeps the length of its longest path in both directions,
with a count of its neighbors by length, so an edge costs only the lengths that it changes. Additions raise each at most 18 times. The lengths also
exclude most groups from the search for a cycle. A batch that keeps adding and removing an edge above thousands of groups still costs that many steps each time, and so does
each refused cycle through them. So every loop of the plan yields after 4,096 steps, and the two that can be long test the deadline.

`plan_of_repeated_moves_takes_linear_work_and_yields` and `plan_of_subgroups_around_one_group_takes_linear_work_and_yields` count the yields.

## The other loops

I sent the agent 27 shapes of 10,000 writes, checks, ACLs, evaluations and exceptions, and measured its CPU time during one unrelated check. The worst was moving
10,000 documents out of a chain of 99 folders, which writes a million records: 0.87 s in the dev profile, because one poll ran the queues of all shards.
With a yield after long polls it was 0.44 s, and no other shape exceeded 0.3 s.
