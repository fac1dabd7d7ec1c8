# Lagging members of a new cell copied a second seal

Suspected by reading during [an earlier fix](source-lost-in-handover.md), and reproduced by an independent model. Another found the fork.

## How it showed

Three members of a new cell activated a shard while two lagged. The source then lost every copy of its seal with three disks, was vouched for, and sealed again.
The two members returned, and stayed `recovering` or `catching_up`, so `cluster add-cell` timed out. An emptied member could get stuck in the same way.

If a third member was emptied, those three certified a log that conflicted with the earlier one. A client that had written before got a fork, and fenced the cell.
No revoked grant was allowed in any run. Release 0.2.0 forks too.

## Cause

Until the move ended, a new member committed whatever its source sent. The source's new leader continues the terms of its surviving disks, as the new cell had done,
so the second seal can have the index and term of an entry in the new cell's log. Raft compares nothing else, so the leader's activation and writes extended the second seal.
The observer of the simulator shows the first step: a lagging member applies another head than its peers at the seal's index.

## Fix

A new member takes entries, snapshots and commit indexes from its source on one of two grounds:

- Three source members have recently reported the shard. A member that lacks a reset reports none, so after the loss at most the two survivors do.
- All five new members accept the seal that the source states with its resets. A member accepts only while its log holds no activation, applied or not, and discards its statements for any other seal.

Otherwise it waits for its own leader. Three more changes belong to this:

- A root beyond the copied entries is not compared while the copy is stopped. Otherwise the second seal contradicts the first as soon as the leader has sent that.
- That could let a copy with lost entries follow a leader that holds the second seal. So a follower logs an activation with a reset only after a statement has named its own root.
- A snapshot transfer fell back to the source's members whenever its first peer failed. It now does so only if that peer is one of them.

## A regression: a livelock on a saturated link

An independent model found that the fix stalled moves without any fault. It limited the link between the cells to 50 to 300 Mbit/s, and gave the new cell a backlog of 100,000 writes or more.
The link stayed saturated, all five new nodes stayed `recovering`, and a shard whose handover was signed stayed unavailable. The same moves had taken 11 to 28 s before.

A report shares its connection with up to 8 MiB of entries, and counts for only 900 ms after its ping. Without three such reports, a member dropped the entries.
It then asked the next source member, which sent them again and delayed its own reports.

A member now defers such entries in memory, and keeps its sender. It appends them once three source members have reported the shard in answer to a ping that it sent after their arrival.
That depends on order, not on age: at most two members report the shard after an entry that follows an unrecorded loss. The cursor stands still meanwhile, so the sender's window bounds the memory, and the link drains.
A member that has accepted a seal discards its deferred entries.

We rejected two simpler rules, by reading. Trusting the sender's own report fails because a survivor that never restarts lacks no reset, and reports the shard with its second seal.
Requiring reports only for the seal fails because the new leader's empty entry before it already conflicts with the new cell's log.

`a_copy_advances_although_every_report_is_delayed` fails without the deferral, and `the_reports_of_two_source_members_confirm_no_deferred_entry` fails if two reports suffice.
The finder's seven stalled settings now complete in 12 to 27 s. No message or stored format changes.

## A second regression: deferred entries after the activation

Another independent model had two members defer writes that the source then lost. They activated from their leader, heard three source members again, and committed those writes after the activation.
They showed `active`, but followed no write. After one more lost disk, a confirmed revocation was gone, in 4 of 5 runs. A member now discards its deferred entries once its log holds the seal.
`deferred_entries_that_the_source_has_lost_do_not_follow_the_activation` fails without that. It loses elections instead of writes, because the simulator's observer reports every lost write.

## Failed attempts

An earlier attempt let a restarted member ignore its source until it had a recovery target, and for good if a peer reported the activation. It was withdrawn: it also ignored the source's roots,
kept emptied members from copying before their vouchers, and missed members that were only cut off.

We considered large jumps in the term after a loss and after a move. By reading, they keep the logs apart, but an emptied member still commits the second seal and is stuck.
Three acceptances would not suffice, because a silent member may hold the first seal with three statements.

The first version of the follower's rule took any activation entry with two commands for one with a reset. Every entry also names its format version, so ordinary handovers stalled in the simulator.

## Tests

- `test_two_lagging_members_and_an_emptied_one_do_not_fork_their_cell` starts the emptied member before the two correct ones, which removes the race. Without the fix, its client reports the fork.
- `test_move_ends_if_lagging_new_members_return_after_the_source_has_sealed_again` was the expected failure. The lagging members now stop before the source's survivors, so that they hold no entry which the source loses.
- The simulator's `second_seals` cover a restart, a pause, an unapplied activation, a member that is down, and a follower with a wrong root. One or more fail without the two grounds, the check for an unapplied activation, the skipped comparison or the follower's rule. The discarding of statements and the age limit of a report have no test.
- `snapshot_comes_from_the_source_of_a_move_only_if_the_preferred_peer_belongs_to_it`.

## Cost

- If a source loses three disks during the handover, a shard that has not activated waits until all five new nodes run, on empty disks if necessary. Three used to suffice.
- In any move, a member copies only while it hears three source members, which the handover needed anyway. Its first entries may arrive a heartbeat later.
- One new message within the new cell, in a frame of its own, which is sent only after such a loss. A member of release 0.2.0 accepts nothing, but its cell could not activate that shard before either. No stored format changes.

## What remains

- A lagging member whose copy holds entries that the source has lost is contradicted by the second seal, although its cell has those entries. It stays `recovering` until it is [emptied](emptied-active-cell.md), and then copies its leader's log. `test_known_second_seal.py` is the expected failure.
- A move needs reports under three election timeouts old (900 ms), which is a regression. With a round trip of 1,000 ms between the cells, an independent model saw nothing copied, while the shards stayed available. Moves at 100 to 800 ms were as fast as before. The fix stays, because the fork is worse. This has no test.
- The regression's finder also saw `cluster add-cell` time out while one new member was cut off from its cell but answered the command, although three or four were `active`. It predates this fix, and ends with the partition. We did not attempt a fix, and it has no test.
- New members of release 0.2.0 still copy a second seal.
- By reading, the reports show a loss only while the reset is pending. A source that has also lost the handover's manifest, and that no new member reaches before its vouchers, applies the reset and serves the shard again. A later seal of it looks like a first one.
