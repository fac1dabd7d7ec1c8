# A batch deleted what it was to move out of a folder

Found by an independent model. A batch moved a document out of a folder, and then deleted that folder. The move failed, the deletion was sent, and the
document was deleted for good.

| The move | Cause |
| --- | --- |
| was valid, and had `if_version` | The batch's own departure record caused a reissue. A later grant on the same document had been in its chunk, and had changed the version. |
| was refused or rejected | Only an unavailable or unknown move withheld the deletion. |
| was withheld by the agent in an outage | The library never saw it. |

In [the batch's plan](batch-plan.md), a conditional write keeps its order with every write to its object, and a deletion needs the success of every earlier
move out of its subtree. The agent uses `write_many_except`.

I found two more ways. A move whose document has a mistyped id has none of the real document's ancestors, so it now counts for every later deletion. And a folder
that has kept a document could be moved below one that the batch then deleted, so that move is withheld too.

The tests are in `batch_model.rs`, with `deletion_is_withheld_after_a_move_of_a_mistyped_id` and `test_move_that_the_agent_withholds_keeps_its_folder`.
A caller now has to repeat the withheld writes.
