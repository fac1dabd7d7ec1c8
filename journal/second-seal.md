# Lagging members of a new cell copy a second seal

Suspected by reading during [an earlier fix](source-lost-in-handover.md), and reproduced by an independent model. **It is open.**

## How it showed

Three members of a new cell activated a shard while two lagged. The source then lost every copy of its seal with three disks, was vouched for, and sealed again.
The two members returned, and stayed `recovering` or `catching_up`, so `cluster add-cell` timed out. The other three served, and a revoked grant stayed denied.
After both disks were emptied, one member became active and the other was stuck again.

## Cause

Until the move ends, a new member takes committed entries from the source, even if its own cell has a leader. By reading, it commits the second seal, which conflicts with that leader's log.
Two such members cannot certify, and the activation needed the other three.

## A third member makes it a fork

Another independent model emptied a third member while the two correct ones were not yet active. It copied the second seal too, and those three certified a log that conflicts with the earlier one. A client that had
written before got a fork, and fenced the cell. No revoked grant was allowed. It showed in 2 of 2 runs with a lost disk and a restart, in 3 of 5 that followed the runbook's first wording, and on release 0.2.0.
The model inferred that Raft, which compares only index and term, lets the leader's entries extend the second seal. Emptying the members that had missed the handover first passed in 8 of 8 runs, so the runbook now says that.
An emptied member can also copy the second seal again. The fork is a race, and has no test yet.

## Why it is open

The first sketch let a member ignore a source that awaits a reset, until its own cell had had no leader for some time. That rests on a timeout, and was not built.

The second was built, and needs no new message. During the handover, a restarted member ignores its source until it has a recovery target, and for good if a peer's recovery report shows the activation.
With it, the expected failure passed, and so did three of three runs of a tester's script that otherwise got stuck in four of five. It was withdrawn for three reasons:

- It must ignore the source's log roots too, since they contradict the right log. By reading, a member that has copied a [diverged source member](diverged-source.md) then follows its leader after a restart, which trades a stuck member for a wrong log.
- It stops emptied members from copying before their vouchers, so `test_handover_ends_on_emptied_disks_if_the_source_loses_writes_that_were_copied` failed.
- A member that was only cut off repeats no log recovery, and would still copy the second seal.

A sound fix compares the copy's root with those of the activated members before it ignores the source.
Until then, the [runbook's steps](emptied-active-cell.md) end the move without the stuck members.

## Test

`test_move_ends_if_lagging_new_members_return_after_the_source_has_sealed_again` is expected to fail.
