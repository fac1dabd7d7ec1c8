# Recovery from old and empty disks

## Problem

Raft assumes that a disk never forgets. A zone restored from backups breaks that on two nodes at once. `docs/internals/replication.md`
has the rules; this entry records where the implementation had to choose, and why.

## Incarnations: unique values instead of a query round

The first design had a node ask its peers for its highest known incarnation, take the next number, and then send the recovery request.
Working through a slow cold start showed that this query has the very weakness that the recovery request is protected against.
Its answers can come from peers that are wiped one after another, so a node can take a number that it has used before. Peers then
see no new incarnation and keep its lost acknowledgements. This was reasoned, not reproduced: the query was never built.

| Option | Round trips | Repeats a value |
| --- | --- | --- |
| query, then counter + 1 | 2 | in the schedule above, and after an aborted recovery |
| counter + 1 with a random 32-bit suffix, no query | 1, or 2 if the guess is too low | with probability 2^-32 for each repeated counter |

With unique values the recovery request is its own query. A peer that knows a higher incarnation drops the frame and replies
with its vector, and the node takes a higher one. A peer that answers has therefore seen the incarnation as strictly newer, which
is the required rule. Uniqueness also gives the cold-start argument in `recovery.rs`: an answer from a peer that restarted
after the nonce was created always carries an incarnation that is new to the asker, and so discards the round.

`recovery_model.rs` checks this exhaustively, within [its bounds](../docs/internals/testing.md#simulator), and found no defect.
Removing any one rule gives a counterexample:

| Removed rule | Result | Faults in the run |
| --- | --- | --- |
| unique incarnations; the whole vector in every frame; forgetting acknowledgements; dropping outdated frames; counting only peers past gate 1; reaching the target | a quorum lacks the committed entry | at most 2 |
| discarding answers on a newer incarnation (the slow cold start) | the same | 3 |
| exceeding a higher incarnation of oneself (the aborted recovery) | peers drop the node's frames for ever | at most 2 |

The search finds all of these but the slow cold start, which is a scripted run of the model. A search without that rule
was stopped at 13 GB, after 18 minutes of CPU.

The first row shows that the suffix is necessary once the query is gone. An incarnation is modelled as its rank, not as
a counter and a suffix, so the result holds for any scheme whose values are unique and exceed the one that the node knows.

## A mark that covers only some shards

The first idea was to take a new incarnation for the uncovered shards while the covered ones carry on. That is unsafe. A covered shard
would acknowledge entries under an incarnation that perhaps only its leader has stored; after a wipe the node could pass gate 1 with the
other three peers under a lower one, and the leader would never forget those acknowledgements. So:

- A new incarnation always sends every shard through gate 1.
- A process crash in mid-recovery, with a valid mark, continues the same incarnation.
- One lost checkpoint voids the whole mark.

The last point has a trap. The old mark stays valid until the first sync of the new process has finished. If that first record rewrote the
log to start at the older checkpoint, a crash before the mark's update would leave a disk that looks complete, under a valid mark. The first
record therefore holds only the incarnation. `a_missing_checkpoint_voids_a_matching_mark` crashes at that point.

## The voucher

Skipping gate 1 outright would leave the new incarnation unknown to peers, and would let vouched empty disks found a ledger. A vouched node
asks its peers as usual, and only needs fewer answers. That costs no availability, since it cannot serve without two peers anyway.

## What the scripts showed

- Each of the eleven variants without a gate rule has a script that fails under it.
- Accepting a frame for an older incarnation needs the heartbeat guard removed as well: the script's delayed heartbeat commits a divergent entry,
  and the guard (ignore the commit index unless the local entry has the message's term) rules that out by itself. The variant removes both.
- Storing or passing on the target loses no data. It blocks the cell forever, when the only copy of an uncommitted target is wiped.
- The first script for voting in the adopted term passed under the broken variant too. Restricting who may campaign made it reach the double
  vote. A script proves nothing until its variant fails.
- Removing each of 16 other checks in turn left the tests green for four: the recovery nonce, the ReadIndex context, forgetting a peer's
  ReadIndex confirmation, and ignoring commit hints while waiting. Each now has a test that fails without it.

## What the simulator found

- **A deadlock with one bad disk.** After a cold start, one node alone had the longest log, so it was everyone's target and the only possible
  leader. Then its state became unreadable. It did not campaign without a snapshot, and no peer had applied far enough to give it one, because
  only it knew the commit index. Letting it campaign as a last resort would fail again if a membership entry were unapplied. Instead, a replica
  sends its commit hint to all voters with each snapshot fetch.
- **A cold start that waited forever with two bad disks** (seeds 42624 and 111246 at commit 369871b). A rebuilt replica became active while the record that clears its
  "damaged" flag was unsynced, and lost power. The fault model counted its disk as good, so two others could fail; the node still reported damage, and case c saw
  three. A replica now becomes active only after that record is durable.
- **A false alarm.** A frame of an aborted recovery, delayed by seconds, arrived just after the progress check had cut the cell down to three nodes.
  Its node saw a higher incarnation of itself, repeated gate 1 as it must, and waited for a third peer. The check had assumed that healing leaves no
  delayed frame; it now delivers them first. The random suffix has a cost here: a repeated counter is lower than the aborted one half of the time.
