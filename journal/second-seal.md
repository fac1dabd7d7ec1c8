# Lagging members of a new cell copy a second seal

Suspected by reading during [an earlier fix](source-lost-in-handover.md), and reproduced by an independent model. **It is open.**

## How it showed

Three members of a new cell activated a shard while two lagged. The source then lost every copy of its seal with three disks, was vouched for, and sealed again.
The two members returned, and stayed `recovering` or `catching_up`, so `cluster add-cell` timed out. The other three served, and a revoked grant stayed denied.
After both disks were emptied, one member became active and the other was stuck again.

## Cause

Until the move ends, a new member takes committed entries from the source, even if its own cell has a leader. By reading, it commits the second seal, which conflicts with that leader's log.
Two such members cannot certify, and the activation needed the other three.

## Why it is open

No fix was built. The sketch: a member ignores the entries and statements of a source that awaits a reset, until a majority of its own cell has answered for some time without a leader.
That rests on a timeout, and skips [the comparison of roots](diverged-source.md) for followers, which prevents a wrong answer. A sound fix asks three members of the new cell whether they hold a seal, which needs a new message.

## Test

`test_move_ends_if_lagging_new_members_return_after_the_source_has_sealed_again` is expected to fail.
