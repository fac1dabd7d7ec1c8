# Safety review

A model that had written none of the code looked for stale or wrong answers, lost writes, forks, restored access, leaked
secrets and inputs that crash a node. Each defect below has a test that fails without its fix.

## Defects

| Defect | Fix | Test |
| --- | --- | --- |
| **Stale read.** A host pauses, its node is rebuilt elsewhere with the same key and signs a revocation, and the first host resumes. It repeats gates 1 and 2, but keeps its signed floors, and certifies the grant with two lagging peers. Floors at the commit position did not have this defect. | Any newer incarnation resets the floors. | `a_process_that_repeats_gate_1_forgets_its_floors` |
| **Stale read.** The resumed process signs before it hears of its successor. The coordinator learns of the successor from the third signer, and still counts the signature. | Any newer incarnation restarts the rounds. Three peers store it, so one of any two other signers reveals it. | `a_coordinator_discards_the_signature_of_a_superseded_process` |
| **Restored access.** In one `write_many` or `/v1/writes` of revoke, grant, revoke, the grant was rejected for its base and reissued last. Every write succeeded, and access remained. | A chunk ends before a second write to a key, and reissues go first. Each repeat of a key costs a round trip. | `reissued_grant_does_not_undo_a_later_revocation_of_its_batch` |
| **Restored access.** An import from another client directory, or of a renamed and edited file, counted as new. | It [decides from proven history](import.md), without local state. | `renamed_and_edited_file_from_another_client_restores_nothing` |
| **Lost writes.** After a backup was restored under a running process, the node stayed active and synced to a file that no restart would read. Three such disks could accumulate unnoticed. | Each sync reads back the start of the last two frames by path, and the node stops on a mismatch. | `sync_fails_after_the_open_segment_is_removed_replaced_or_overwritten` |
| **Wrong answer.** A group check succeeded for a deleted account. | `is_member` reads the account in parallel. | `deleted_account_fails_a_group_check` |

The first two need two processes with one key. The simulator produces that in two scripts only, and the model not at all;
Raft under it rests on the incarnation rules and was not searched at random.

For the WAL, comparing inodes would miss a copy over the open file. The read-back took a median of 11, 17 and 25 µs in three
runs of a separate loop of the same system calls, beside syncs of 0.5 to 4 ms, at a load average of 88. It does not notice a
block device that is rolled back beneath the page cache.

## Removing one rule at a time

| Area | Rules removed | Result |
| --- | --- | --- |
| State machine | 14: duplicates, both ends of the window and its boundary, stale base and its boundary, unchanged writes, evicted keys, untrash, raising a role, final deletion, dropping the ACL, `if_version`, revoked credentials | Existing tests caught all. |
| Archive | the read-back after an upload | No storage test failed. A mock object store now acknowledges uploads and stores nothing. |
| Certification | a second proposal reopens a closed round | Neither the unit tests nor the simulator's failed. A test was added. |
| | a late signature lowers the floor; two closed quorums share a floor; a timeout proposes below the coordinator's floor | Only random seeds or an unrelated test failed. Direct tests were added. |
| | the reset of floors | Only the new test of the first defect fails. |
| | asking outside the quorum; not recording a peer's or the coordinator's signature; a first floor, or a first proposal, below the commit position | Existing tests caught all. |

The model covers closed rounds by accepting any head that the coordinator signed. That is a sound abstraction, but it *assumes*
that only the three are asked and that the set never changes; the tests above check those. It now fails with
`ExemptEveryClosedRound` too.

## The simulator's two corrections

Both are as strict as before in what they promise, and neither relaxes a check of the observer.

- **An unreadable state counts as a bad disk, and a snapshot may come from any peer.** Corrupt disks count among the two of the
  fault model. `try_each_peer` in the server asks every peer, and the simulator still needs a running, readable source with both
  links open. It no longer checks safety with three unreadable states, which is outside the fault model.
- **Healing delivers the frames in flight.** They are delivered, not dropped, and delays before healing are unchanged. Only a
  frame that outlives healing into the final failure is no longer produced. Such a frame can send one of three survivors back to
  gate 1, which costs availability and no promise.

## Read and found sound

These were checked by reading, not by new tests.

- **Signed floors and closed rounds.** A certificate of a closed round needs all three members, and a coordinator starts at its
  commit position. Signatures are recorded before they leave. A forgotten round gets floors that are no lower, a replaced round
  gets a new salt, and the first floor after a restart or an epoch change is taken only while active. A write joins a round only
  after the coordinator applied it.
- **Storage.** Only committed entries are applied, so an apply or a checkpoint ahead of the WAL is safe. A checkpoint behind the
  WAL's start voids the mark, and the new incarnation is durable before a base record can hide the loss. An old WAL fails the
  mark. Leaves and directories are synced before the checkpoint that names them, and the log's tail is cut at startup. Snapshots,
  backfills and archive reads are verified against roots. A voucher names one process and one start.
- **Requests.** Limits are checked before the core, leaf reads stop at the certified size, and each answer checks its credential
  in its own certified state. No client input that panics a node was found.
- **Client and verifier.** Each batch draws its nonce when it is sent, retries included. A reissue needs a proven `StaleBase`, or
  a head beyond the window and a history without the write. Old epochs and smaller heads are not delivered. Both rules for an
  allow through a group hold, and a saved proof chains its steps' nonces.
- **Agent.** Authentication precedes routing, a listed link hash opens nothing, and an outage never reads as a decision.

## Fixed after the review

`link:sha256:` with a truncated hash was parsed as a token, so its revocation reported `changed: false` and the link stayed valid.
The prefix is now reserved in any letter case, and anything but 64 hexadecimal digits after it is an input error.

## Left as it is

- The head store skips a consistency proof if the smaller head is the one that it last flushed. If the file was deleted and another
  process refilled it from a forked cluster, that flush does not report the fork.
- 256 connections that never finish a handshake delay new peer connections, so the peer port needs a firewall.
