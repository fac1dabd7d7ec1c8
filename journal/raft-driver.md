# The Raft library, and how it is driven

## Problem

One thread runs up to 64 Raft groups. At 30,000 writes/s most entries hold a single write, so the cost for each entry
matters more than batching. Recovery needs rules that plain Raft lacks: forget a follower's acknowledgements, refuse to
vote in one term, commit from a hint. The simulator needs the whole thing to be a function of one seed.

## Library

| Option | CPU for one unbatched entry on five replicas | Recovery rules | Deterministic |
| --- | --- | --- | --- |
| raft-rs 0.7 | 10 us | all through public fields | yes, once its timers are bypassed |
| openraft 0.10 | 108 us | not examined | runs its own async tasks and timers |
| our own | not built | direct | yes |

Those two costs come from measurements made before this repository existed, and were not repeated. At 24,000 entries/s, openraft's
figure would take half a core on every node. Our own Raft would save the conversion to raft-rs's message type, but
log matching, flow control and joint quorums are where Raft implementations go wrong, and the driver is not the bottleneck.

What raft-rs costs us:

- It depends on `protobuf` 2, which must not parse untrusted bytes. Peer frames are Borsh, and even membership entries
  bypass raft-rs's proposal path, so protobuf parses nothing at run time.
- Its build script runs a `protoc` binary that ships inside `protobuf-build`. Nothing has to be installed on x86-64 or
  AArch64 Linux. There is no bundled binary for AArch64 macOS. We later replaced that crate, because it panics on a modern `PROTOC`.
- The driver assigns public fields (`raft_log.applied`, `unstable`, `vote`), so an upgrade of raft-rs needs a review.

## Decisions

**`Raft`, not `RawNode`.** `RawNode` holds every follower message behind that follower's sync, and hands out committed entries
only once they are durable locally. Then a stalled disk starves check-quorum, and a coordinator with a slow disk cannot
acknowledge a write that three others hold. The driver withholds only acknowledgements behind entries, and other messages behind the term.

**Our own timers.** `Raft::tick` draws from `thread_rng`. Overriding the timeout after every reset would work, but a fixed order of
succession is better than any random draw: it avoids split votes and puts the new leader where the balancer wants it.

**A one-way commit message.** raft-rs announces a commit with an empty append, which is acknowledged: 16 messages an entry.
With `skip_bcast_commit` alone it is 8, but a coordinator would wait up to a heartbeat to apply. A commit hint makes it 12.

**A stateless spread of leaders.** A shard belongs to the first live node in its order, so no node needs the others' counts and a failure
moves only the failed node's shards. The price: with two nodes down, 64 shards split between 20/22/22 and 18/22/24 instead of
21/21/22. I had guessed 20 to 23; the test said otherwise.

**Entries are dropped as soon as every voter has them.** A fixed tail of 256 MiB would be paid by every healthy node.
The leader's heartbeat carries the lowest matched index, so the tail grows only while a voter lags.

## Measured

The first version of the `consensus_cost` example: five drivers on one thread, 64 shards, 120-byte commands,
one flush for each node and millisecond, no I/O. Wall time of three runs on a shared, busy machine (load average 48 on 32 cores),
before membership changes were added.

| writes/s | entries/s | share of a core, each node | sent by each node |
| --- | --- | --- | --- |
| 0 | 0 | 0.05 to 0.08% | 0.05 MB/s |
| 30,000 | 24,056 | 5.4 to 6.4% | 5.9 MB/s |
| 200,000 | 61,256 | 20 to 23% | 29 MB/s |

That is 11 to 13 us for an entry on all five replicas, including forwarding, frames and WAL records, against 10 us for raft-rs alone.
One flush a millisecond turned out to flatter the driver, since it is batching that the real loop did not do; see `write-path.md`.
Quiescing idle groups was not built: there is under 0.1% of a core to gain.

## Bugs found

Both by scenario scripts, before the simulator existed.

- **A leader whose state machine stalled kept its shard.** Back-pressure stopped its appends, and its heartbeats kept everyone
  else from campaigning. It now hands over after 0.9 s without an append.
- **Elections did not converge when a sync took 1 s.** The candidate's timer paused for its own sync, but expired during the
  voters' syncs, and random backoff was too slow to catch up. A replica now extends its timeout by twice the duration of its own sync.

Later, by fuzzing:

- **An epoch statement for another cell's shard panicked the node.** The message was added after the frame check, whose `match` had a catch-all arm;
  it is exhaustive now. The first `peer_frame` target missed it in 86,000 runs, because a message had to have exactly the right length. Padding each input to
  the length that decodes found it within a minute. Five minutes of each target afterward found nothing: `peer_frame` 131,248 runs, `response_verifier`
  2,844,262, `wal_reader` 40,222, `wal_record` 5,689,651.
