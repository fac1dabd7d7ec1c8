# A test waits for the checkpoint file, not for a cache metric

## Problem

`restarted_node_without_peers_reads_a_revocation_from_its_checkpoint` failed in CI: a restarted node served its status
to a revoked credential. The test stopped the node once `cache_resident_bytes` was above 0. That gauge rises when a
page is written, which is before the rename that commits the checkpoint. A stop waits for no background work, so the
node could restart from the previous checkpoint. It then served the status, as `docs/guide/runbook.md` allows, or it
applied the revocation again and read no page.

A preloaded library delayed the rename or each sync. The table gives failed runs, with ten test processes at a time:

| Wait condition | No delay | Rename 500 ms late | Each sync up to 40 ms late |
| --- | --- | --- | --- |
| `cache_resident_bytes` above 0 | 6 of 20 | 20 of 20 | 9 of 20 |
| The checkpoint file holds the certified head | 0 of 100 | 0 of 100 | 0 of 100 |

Four of the 35 failures had CI's message. The others failed the assertion that a page was read.

## Options

- **Wait until the checkpoint file holds the certified head.** Chosen: it is the test's precondition itself.
- Wait for `checkpoints_total`. Not built: it also counts a checkpoint from before the revocation.
- Finish the checkpoint in a graceful stop. Not built: a crash leaves the same state, so recovery must handle it anyway.

## Wrong guesses

- That the node accepted clients before it had opened its checkpoints. It opens its ports last.
- That the test covered the disk reader. A second reader removed the cold-page read from `authorize_in_applied_state`,
  and the test failed in 1 of 14 runs with the old wait and in 0 of 16 with the new one: the kernel still cached the
  page, so the client thread read it. The test now evicts the file first, and fails in 20 of 20 runs without the rule.

That reader also restarted a node from a checkpoint without the revocation, eight times. The node returned no record to
the revoked writer, and none of its writes changed an ACL.

## The ordering test on two cores

`heads_stay_ordered_and_linked_when_some_answers_need_the_disk` got the same wait, and then failed on two cores. The wait
was not the cause: with three test processes on two cores, 16 of 96 runs failed before it and 14 of 96 after, all with
`Overloaded`. The test pipelines reads that cost 16,800, and a slow node with two client threads admits 2,048 from one
connection. Accepting the refusal would have let the test skip its cold reads. Its nodes now have 32 client threads,
and 0 of 288 runs failed. A second reader let answers overtake each other, and the test failed in 39 of 39 runs.
