# A shard with a reset was handed over to a node of release 0.2.0

Replaced by [format-5](format-5.md), which ends the support for programs before release 0.3.0.

Found by an independent model. It was a regression from [two](source-lost-in-handover.md) [fixes](diverged-source.md) of moves.

## How it showed

A cell had recovered from three lost disks. Later, `cluster add-cell` ran with one new node on release 0.2.0.
The handover was signed, no new node activated, and the moved shard was unavailable until that node was upgraded. No output named it.

## Cause

A new cell activates no shard with a reset while a member runs 0.2.0, but nothing checked that before the handover, which is final.

## Fix

A node's status names its `reset_shards`. If a new node runs 0.2.0 and a moving shard is among those, the command signs no handover, and names the node.
The source still serves, and `--cancel` works. The command checks, because a cell of five old nodes has no member that could.

The tester suggested activating the shard if its resets are all applied. That was not built: 0.2.0 ignores the reset in its copy, so three such members could certify a state without it.
If a reset or an old node appears only after the signature, the shard therefore still waits, and the command's timeout names the node.

## Tests

CI has no program of release 0.2.0. `test_status_names_the_shards_whose_reset_a_new_cell_must_apply` and the unit tests in `move_releases.rs` cover the two halves.
The tester's script, with one and with five real old nodes, now ends with the refusal, a served check and a cancellation. Without a reset, the move to a cell with an old node still ends.

## Cost

One optional field in the status. Such a move needs upgraded nodes.
