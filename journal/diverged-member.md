# A diverged member that led, and was copied

[A later fix](diverged-source.md) keeps such a log out of a new cell, and has a stopped member refuse snapshots.

Found by an independent model. **It is fixed only in part.**

## How it showed

After a rollback of all disks, only four current ones were put back. Node 1 kept a discarded history without a revocation. Its peers logged differing heads, but it stayed
active and the leader. Two other nodes were then rebuilt as the runbook says, copied its history, and the revoked grant was allowed.

## Cause

Raft takes entries with one index and term for equal, and two histories from one backup can share both. A signer that saw a differing head only counted it, because it cannot
tell which of the two is wrong.

## Fix

That signer now asks all members to exchange their log roots for 1.2 s, with [the learners' comparison](learner-lost-history.md). A replica that three members contradict at one
of its indexes logs that its own disk is corrupt, stops counting as active, and hands over its leadership. Two wrong disks are both stopped. The verdict lasts until the process ends,
and the next start renews it. Nothing is deleted.

At first only a differing head began an exchange. An independent model showed that a discarded batch has more leaves in fewer entries, so that no two heads ever have one
size, and the bug returned. A node now also asks whenever a replica becomes active after a restart. A healthy cell sends nothing new at other times. The request is a new peer message in a frame of its own, which a member of 0.2.0 drops, so the rule needs three upgraded peers.

## What remains

- If the discarded log is the longer one, Raft takes it for an extension, and the good replicas apply its last entries before any head is compared. Only a hash chain over Raft's
  entries prevents that. It changes the WAL and every append, and was not built. `a_longer_discarded_log_does_not_extend_the_current_one` shows it, and is expected to fail.
- The comparison follows the activation, so the diverged member is active for a few heartbeats, and longer if it cannot reach three active peers during the exchange.
- A stopped member still votes, and still serves a snapshot if the leader cannot. A node that copies it is stopped in turn, just after it has become active.

## An attempt without a hash chain

A recovering follower rejected an append that began at its last entry, so that the leader sent that entry again, and ignored the leader if the two copies differed.
In the test above, the followers found the difference and applied no discarded entry. But they never became active, because the discarded log was their recovery target and its node kept leading.
Of 202 other tests, one timed out in a cold start and one panicked on an index outside the log. By reading, it also compares nothing once either log is compacted past that entry, since the leader then sends a snapshot.
A complete fix must verify snapshots against the follower's log too, and exclude the contradicted log from the recovery target. We undid the attempt.

A second model read this attempt and the test: the attempt failed for the stated reasons, and the hash chain is a fix that has not been tried.

## Tests

`members_that_three_others_contradict_stop_leading_and_counting_as_active` corrupts one and two members in the simulator, and
`a_discarded_disk_is_found_after_its_start_and_is_not_copied` needs no request. With the finder's script, node 1 is now `catching_up` and
leads nothing, and the grant stays denied after both rebuilds. That script is not among the tests, because the terms of its two histories depend on timing.
