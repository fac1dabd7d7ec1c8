# A diverged member gave its log to a new cell

Since [a later fix](second-seal.md), a new member copies only while three source members report the shard.

Found by an independent model.

## How it showed

One member had a disk from a discarded history, and had logged that three members contradict it. During `cluster add-cell`, two other members were unreachable,
so three new nodes copied from it. The command exited with 0, and revoked grants were allowed. With a shorter discarded log, the member never completed log recovery,
but one new node still copied from it, and the move timed out.

## Cause

A new member trusted its one sender by index. A source sent log roots only after a reset, and its statements named an epoch but no log. The feed also ignored the replica's state.

## Fix

- A replica that has diverged, or has not completed log recovery, sends no entries to a new cell or a learner, and gives no report or statement. Nor does a diverged learner relay any.
- For a divergence that nobody has detected, every source member sends its roots with each report, and only reports with an equal root count toward the three that the handover needs.
- Every statement names the root after the seal, and counts only for a replica with that root. One that arrives early is kept until the seal is applied, so the handover waits for no further ping.
- A leader's check does not cover its followers, because two histories can share indexes and terms. So a copy that one source member contradicts, and fewer than three confirm, ignores Raft until that changes.

## The same mistake elsewhere

- A diverged member still served snapshots, and a transfer tries every peer. It now refuses them (`diverged_replica_serves_no_snapshot`).
- Members compared roots only after a restart or a differing head, so a successor's first process was never compared. They now also do so after a replacement, a move and a snapshot
  (`a_replacement_ends_with_a_comparison_of_log_roots`). The first attempt tested for an epoch above 0, which every cell has.
- By reading, a learner serves only heads that three voters certify, and segments and repaired pages are verified against the node's own roots. We changed neither.

## Tests

- `test_new_cell_copies_nothing_from_a_member_with_a_discarded_history` uses the commands.
- In the simulator, `a_copy_that_fewer_than_three_source_members_confirm_is_not_ready` and `a_copy_whose_root_differs_from_that_of_the_seal_never_activates` cover the undetected case.

With the finder's script, no revoked grant is allowed. The move finishes if the two members only pause, and waits while they are unreachable.

## Cost

One more small frame for each ping and each statement of a move. Members exchange roots for 1.2 s after each replacement, move and snapshot. There is no new message type, and a node of 0.2.0 drops those frames. A diverged member no longer counts toward the three that a move needs.
A new node that has copied a wrong log must be emptied.

## What remains

- A source member that has sent no root counts as one of release 0.2.0, and its plain statement is accepted. So the check is complete only between upgraded cells.
- A follower's check needs one contradiction. A new member that copies again after the handover is signed, and hears only a member whose divergence is undetected, can follow the right leader with the wrong log. It then is one diverged member of its cell.
- A snapshot is compared only after its installation, so a node that copies from an undetected member is stopped, not protected.
