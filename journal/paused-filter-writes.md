# A deletion or an activation that was paused across a recovery

Found by an independent model, which paused 60 commands of release 0.2.0 at random across the first `activate-filter` after a [reset](lost-filter-marks.md).
In each of four runs, 2 to 9 of their accounts stayed allowed. The two other cases came from reading the design.

## Causes

| Paused | Across | Cause |
| --- | --- | --- |
| a deletion by 0.2.0 | the first activation after a reset | The reset set `Required`, which tells a client that every shard stores marks. The other cell still ignored them. |
| any deletion, after its marks | a recovery and the next activation | The recovery lost a mark. The activation copied only the accounts that were already deleted. |
| an activation, before its last step | a recovery | `Complete` undid the reset, without the marks that the recovery had lost. |

## Fix

- A reset raises the stage only to `Marking`, and the shard requires permits because of its record of resets. So `Required` has its released meaning again. A current client whose deletion gets no leaf at `Marking` obtains a permit.
- An activation also copies every shard's marks to all others, and a deletion marks its own shard first. Either the copy finds that mark, or the other marks are sent after the copy began, and so after the reset.
- An activation names itself by a random id in each raise. A shard with a reset accepts `Complete` only from an id whose `Required` followed its last reset.

A shard without a reset applies every leaf as before, so its cell may still run 0.2.0.

## Rejected

| Option | Defect |
| --- | --- |
| Void all permits at each activation | It changes state roots in cells that may run 0.2.0, and misses a client that is paused before its permit. |
| Ignore a permit whose mark has a `base_size` from before the activation | A client can choose that base after it has sent its other marks. |
| Require two permits, so that 0.2.0 marks again when it retries | Two paused clients of one account supply both. |
| Store marks at `Absent` | The cell that ignores them has had no recovery, and may run 0.2.0. |
| Never complete a filter after a reset | Each check of that cell would need a second cell for good. |

## What remains

A client of 0.2.0 sends all marks at once. If one reaches a cell that then loses it, and those for all other cells are delayed until the next activation has read their marks, the account stays allowed.
The other cells then receive the same mark, permit and deletion as from a client that began after the activation, and the recovered cell receives nothing.
Only a permit that names the activation would tell them apart, and requiring one would refuse every deletion of 0.2.0 in that cluster for good. `test_known_lost_writes.py` shows it. `audit` reports it, and another activation repairs it.

A first activation that runs on rolled-back disks lists only the deletions that they hold. When the current disks return, only their own cell is reset, and the other cells' complete filters lack its earlier deletions until the next activation.
Those cells receive nothing in that recovery, so they cannot tell it from an activation on current disks. It has an expected failure too.

A second model checked both arguments: the first holds while deletions of 0.2.0 must succeed, and the second only while a check asks no other cell.

## Failed attempt: the client compares the cells

In [the patch](../experiments/compared-filter-stages.patch), a client's checks use no filter until it has read the stage `Complete` on one shard of every cell. A reset lowers the stage, so this needs no new message.
A cell that gives no answer within 1 s counts as incomplete in one variant, and as complete in the other. Listings were left unchanged. Each case ran on real processes:

| | Silence is incomplete | Silence is complete |
| --- | --- | --- |
| The expected failure of the activation during a rollback | passes | passes |
| After the disks return, a new client while the account's cell is down | unavailable | **allows the deleted account** |
| After the disks return, an agent that compared during the rollback | **allows it** | **allows it** |
| `test_new_agent_checks_unmarked_accounts_of_the_stopped_cell` | **all three cases fail** | passes |

A first build omitted the comparison on the agent's path for restores, so that the last test failed in both variants. The table is from the corrected build.

It was withdrawn. The first variant gives up checks during another cell's outage, and the second still answers wrongly, while it adds a step to each new client's first check.
Repeating the comparison, which we did not build, would shorten the running agent's error but not resolve the outage. In one execution the account's cell stops after a correct activation, and in another it stops after its current disks have returned.
A new client then gets the same answers from the document's cell and none from the account's, and must allow in the first but not in the second. Released clients would not compare at all.

## Tests

`test_paused_filter_writes.py` sends the paused steps of each case over the wire, and each of its three tests failed on the earlier program.
`account_marks.rs` in the client's tests covers the order of the marks and the walk over the buckets, and `records.rs` the state machine's two rules.

## Cost

- With an active filter, a deletion or a suspension takes four sequential writes instead of three.
- An activation reads every bucket of every shard.
- If a recovered cell has no active filter, clients of 0.2.0 cannot delete or suspend its accounts until `activate-filter` has run.
- `activate-filter` of 0.2.0 fails on a ledger that has had a reset.
