# A batch deleted or exposed a document after one of its writes had failed

Found by an independent model, on real processes, in the new [plan](batch-plan.md).

| Batch, whose first write is rejected | Result |
| --- | --- |
| `report` into `project/keep`, `keep` into `archive`, delete `project` | `report` was deleted. 0.4.0 has this too. |
| delete `project/drafts`, `drafts/report` into `archive`, delete `project` | `report` was deleted. The plan's last fix had closed this one already. |
| restrict `team/salaries`, `team` into `company` | The company could read `salaries`. |

## Cause
A folder's move or deletion needed only the moves that left the folder in one step. The model checked that same rule, and not its purpose.

## Fix
The model got two invariants first: a failure deletes no document that the whole batch keeps, and gives no access that the batch does not give. A batch is not atomic, so the second
permits the access of each *prefix* of the batch: `[grant, revoke]` can always stop between the two. It also generates restrictions and trashes now.
It showed at once that the kind is wider: a failed revocation on a folder and a move into it, or a failed trash and a grant above.

One rule replaces the list of leaving moves. **A widening needs the success of every earlier write to its document, an ancestor or a descendant, unless both change only grants. A deletion needs
every earlier move of a descendant.** A grant counts as an earlier write because it may lower a role. Other narrowings still wait for no read.

A document in a stopped cell may be below any folder. The client then reads which widened documents have no child, and withholds the widenings of the others. A failed change of grants there withholds
a folder's move only if that leaves a trash or a block.

| Option | Why not |
| --- | --- |
| Withhold every widening after any failure | It would order all moves of a batch, and one stopped cell would fail all of it. |
| Exempt a stopped cell | My first version did. It passed 150 seeds, and seed 375 exposed a document. |
| The same rule for members of groups | It needs the groups above each changed group, and the grants on every chain. That remains a known issue, with an expected failure. |

The model also found a false refusal. A write that was withheld after a planned refusal counted as planned itself, so a later move was refused for a cycle with it. It is now withheld.

## Tests
`batch_model.rs` has the invariants, with rejected writes and with a stopped cell. Its random batches showed only exposures in the old plan, so it also enumerates 675 batches of
a rejected move, another move and a deletion, which show the loss. `batch_order.rs` has the first case, a table of narrowings and widenings, and the stopped cell.
Two tests in `test_agent_batch_moves.py` required a grant on a folder after the failed move of a document out of it, which is this exposure. They now require that of an unrelated grant.

## Cost
- A batch of only grants and revocations, or of only narrowings, takes the same requests. Any other reads the chains of the documents that may conflict, and a related widening follows a round trip later.
- If such a chain needs a stopped cell, those widenings wait for half of the timeout.
- More is withheld, and must be repeated: a grant after the failed move of its document, and a folder's widening after a failed move, trash, block or deletion in a stopped cell.

## Found afterwards

An independent model found the first and the last of these.

- **A regression:** each unblock of one document needed the one before, so 5,000 timed out in every repetition. The failure of an unblock or an untrash leaves less access, so no later write needs it now.
  `unblocks_of_one_document_share_their_requests` counts the requests. Moves that alternate with grants on their folder still go one at a time.
- The test of an import in an overlong chain showed that a refused write of an *unchanged* parent withheld its ancestors' rows. Such a write is no longer recorded.
- A narrowing that was refused for a stray id withheld only deletions. It now counts as a write to an unknown descendant, which `move_of_a_folder_is_withheld_after_a_narrowing_of_a_mistyped_id` shows.
  A resumed account still gets a grant whose revocation has failed, like a group's new member.
