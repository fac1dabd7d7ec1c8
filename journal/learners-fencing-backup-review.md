# Review of learners, fencing and backup

A model that wrote none of the code reviewed 1d1157a, 609080d and 5670455 against P1 to P5 and R1 to R7. A verdict rests on reading unless it names a test.
Delegated rounds, fences and the root key's activation still have no exhaustive model.

## Defects

| Defect | Fix | Test that failed before the fix |
| --- | --- | --- |
| **One lying voter could break R4 through a correct learner.** A greeting needs sizes from two nodes, so the client rejects a statement that its own node signed. A learner repeats a voter's sizes under its own id, so that voter could supply both values. This is outside the fault model, but the protocol promises R4 if either node is correct. | The learner drops a statement that its sender signed. A correct voter never sends one. | `greeting_of_a_learner_omits_a_statement_that_its_signer_sent` |
| **After a restore, learners kept the old archive location**, where segments of the lost history have the names of future ones. | The restore gives them `generation-N` too. | `learner_shares_the_new_archive_of_the_voters_after_a_restore` checks the location, and archives no segment. |

## Verdicts

| Question | Verdict |
| --- | --- |
| Does a lying learner break R4? | Not alone, because a correct voter's signed sizes bound the result. A learner and one voter together do, as two voters could before. |
| Does delegation weaken R1 to R3? | No. The learner's root is a leaf of an ordinary round, and its sizes only delay that round. The client verifies its own nonce's path. |
| Can a reader fence a healthy shard? | No way was found. Evidence needs a current member's signature for that shard, repeated shards and signers are refused, and the ReadIndex begins after it arrives. A learner is no witness of a fence. |
| Can a writer use the root key's activation? | No. A session proposes only writes, and a voter accepts only writes from a learner. |
| Can that signature be replayed? | It names the cluster, shard and epoch, and the restored log has already activated that epoch. It does not name the manifest. So a lying voter of a surviving old generation could use it for a pending replacement with the same epoch, which is outside the fault model. |
| Do the features combine? | `a_fence_holds_through_a_learner_and_ends_with_the_restore_of_a_backup`: a learner refuses reads and writes of a fenced shard. After a restore, an older client continues, and clients of both lost histories fail without fencing. A learner that returns with lost history gives no stale allow. In that run it stayed in `catching_up`. |

## Limits that the manual now states

- One fenced shard stops every backup, and the restore that ends the fence returns all shards to the last one. Writes to healthy shards are lost with it.
- A test of a restore signs a manifest that the real cluster's clients would accept.
- Two restores from the same copy of the cluster directory and the same backup choose the same `generation-N`.

## Checkers and tests

| Assertion | Verdict |
| --- | --- |
| Simulator, `check_instants` | Stricter, since it demands the reported grant and its expiry. One exception: an allow that also states a true reason for a denial was not compared with its grant. It now is. |
| Simulator, `is_role_possible`; fault test, `is_role_valid` | Equal for histories without parents, expiries and suspensions. They accept any time of the call for an inherited grant, whose instant `check_instants` and `has_path` check. |
| Fault test, `has_path` | Equal for those histories. The comparison with the newest proven state skips a document that has a parent and shares its shard with a possible ancestor, so it covers fewer of a run's allows. |
| Agent's rollback test | Stricter. It keeps its assertions, and checks the fence with and without `--no-fork-report`. |
| Audit's `verify_evidence` | Its assertions are unchanged, but it no longer shows that a command saves evidence with the default setting. The combined test above asserts that for `check`. |
