# Certification

## Problem

A restored client must verify by itself that an answer includes every acknowledged write. The herd
is 12,000 clients times 64 shards times 3 signers: 2.3 million signatures if each is made separately,
at a time when one zone is down and leaders may be changing.

## Mechanisms

These were compared by reasoning; only the last was built.

| Mechanism | Peer round trips for a read | Why not |
| --- | --- | --- |
| Leader lease | 0 | It rests on bounded clock drift, which a paused VM breaks, and a client cannot verify it. |
| ReadIndex, countersigned by followers | 1 at the leader, 2 elsewhere | A client's 21 shards in a cell have three to five leaders, so it needs that many certificates, with three signature checks each. Reads stop during every pause and election of a leader. |
| Paxos Quorum Reads: take the highest *accepted* index of a quorum, then wait until it is applied | 1, plus a commit, plus a trip to sign the resulting head | On a shard that takes writes there is nearly always an uncommitted tail, so reads wait for fsyncs, and for a new leader if the old one paused. Raft may also truncate that tail. |
| Nimble: endorsers sign nonce and tail | 1, or a later append if tails differ | One signature for each nonce, ledger and endorser. Endorsers keep keys and state only in memory, so each restart is a reconfiguration, and a power loss on a majority ends the ledger. |
| Acknowledge at Raft commit; read the highest of three *commit* indexes | 1 | Wrong. Followers learn of a commit after the leader, so three can sign below an acknowledged write. The variant `AcknowledgeAtRaftCommit` shows it. |
| **Floors, and acknowledgement by certificate** | 1 or 2 | Chosen. |

The chosen mechanism moves the waiting of Paxos Quorum Reads from readers to the writer: a write is
acknowledged only when three replicas have applied it. A write thus pays one or two round trips after
its commit, which a leader-based design would save. Time-to-ready of readers matters more here.

## Policies

`experiments/certification-policies.patch` runs the real certification code for one virtual second
over a scripted Raft: 21 shards, two of five nodes silent, 10,000 writes/s in the cell, a third of them
acknowledged through the measured coordinator. CPU time is zero in virtual time, so the table shows
only the protocol's own waiting. Each cell is the p99 of a 21-shard read, and signatures a second
multiplied by the nine coordinators of three cells.

| Start of the next round | 2 ms round trip, 133 clients/s (steady herd) | 2 ms, 4,000 clients/s (instant herd) | 0.2 ms, 4,000 clients/s |
| --- | --- | --- | --- |
| at once, unbounded | 4.0 ms, 101,000 | 4.0 ms, 261,000 | 0.4 ms, 245,000 |
| back to back, depth 1 | 6.0 ms, 26,000 | 6.0 ms, 27,000 | 0.6 ms, 172,000 |
| depth 4, 0.75 ms apart | 4.7 ms, 56,000 | 4.7 ms, 69,000 | 0.6 ms, 172,000 |
| fixed 1 ms | 5.0 ms, 46,000 | 5.0 ms, 53,000 | 1.4 ms, 48,000 |
| fixed 3 ms | 7.0 ms, 18,000 | 7.0 ms, 18,000 | 3.4 ms, 16,000 |
| **depth 4, and 0.2 ms times the square root of the last round's shard answers, at most 3 ms** | **4.7 ms**, 55,000 | 6.9 ms, **19,000** | 3.3 ms, **17,000** |

Back-to-back rounds batch only as well as the network is slow: on a fast one they sign almost every
request. A fixed 3 ms window meets the goal of 20,000 signatures, but delays every client at low load too. The
square root makes the spacing settle at a value proportional to the load; a linear rule has no stable
value between none and the cap. It costs 2.2 ms in the instant herd, where clients queue far longer for
CPU, and nothing in the steady herd. The figure is a rate: a herd that takes 2 s signs twice as much.

## One certificate for a request

With 470 writes/s on each of 21 shards, nearly every first proposal is below some peer's floor. Answering
each shard as soon as it is certified gave **2.00** certificates for a request. Repeating the unchanged
heads in the second proposal gave **1.00**, with the same latency and the same number of signatures.
The cost is that proof building no longer overlaps the second trip. A request stops waiting for a shard
that a peer reports as stalled, and after two slow round trips in any case.

## Details that differ from the obvious reading

- **A floor is a whole head.** The coordinator can then send the second proposal before it has applied
  that far, and peers return floors before they have applied the first. Applies overlap the trips. It is
  safe because every signer, the coordinator included, still compares the head with its own.
- **The third-lowest floor can be one that cannot be signed.** A replica that is 5 s behind always has
  the lowest floor. With floors 0, 10, 11, 12 and 13 the rule proposes 11, which only two can sign, and the
  round waits 50 ms for its timeout. Peers therefore report stalled shards, whose floors count last; that
  case then takes 6 ms. In the experiment above, where followers have equal floors, it changed nothing.
  Over real Raft with jitter, the script of a replica 5 s behind fails without it.
- **On a timeout, the highest floor counts only if the coordinator has applied it** or a quorum needs
  it. The replica that reported it may be a leader that has since paused.
- **The coordinator signs last**, so a superseded proposal that answers nobody costs it no signature.
- **Overlapping rounds can finish out of order**, but a connection's heads must not decrease. A request
  waits for an earlier, healthy round of the same connection and shard. Ordering all connections
  together would make every one-trip round wait for the two-trip round before it.
- **At the limit of 256 rounds the middle one is evicted.** Evicting the oldest would starve a cell whose
  third signer lags by a constant time; the newest are on their second trip.

None of these changes who may sign what. The model in `crates/simulator/src/model.rs` lets any head be
proposed at any time, so it covers them all.
