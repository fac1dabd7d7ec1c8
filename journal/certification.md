# Certification

Signed floors and closed rounds were wrong, and are replaced: see [commit-position-floors](commit-position-floors.md).

## Problem

A restored client must verify by itself that an answer includes every acknowledged write. The herd
is 12,000 clients times 64 shards times 3 signers: 2.3 million signatures if each is made separately,
at a time when one zone is down and leaders may be changing.

## Mechanisms

The signed ReadIndex and the chosen mechanism were built and measured; the others were rejected by reasoning.

| Mechanism | Peer round trips for a read | Why not |
| --- | --- | --- |
| Leader lease | 0 | It rests on bounded clock drift, which a paused VM breaks, and a client cannot verify it. |
| ReadIndex, countersigned by followers | 1 at the leader, 1.5 elsewhere | A client's 21 shards in a cell have three to five leaders, so it needs that many certificates, with three signature checks each. Reads stop during every pause and election of a leader. |
| Paxos Quorum Reads: take the highest *accepted* index of a quorum, then wait until it is applied | 1, plus a commit, plus a trip to sign the resulting head | On a shard that takes writes there is nearly always an uncommitted tail, so reads wait for fsyncs, and for a new leader if the old one paused. Raft may also truncate that tail. |
| Nimble: endorsers sign nonce and tail | 1, or a later append if tails differ | One signature for each nonce, ledger and endorser. Endorsers keep keys and state only in memory, so each restart is a reconfiguration, and a power loss on a majority ends the ledger. |
| Acknowledge at Raft commit; read the highest of three *commit* indexes | 1 | Wrong. Followers learn of a commit after the leader, so three can sign below an acknowledged write. The variant `AcknowledgeAtRaftCommit` shows it. |
| **Floors, and acknowledgement by certificate** | 1 or 2 | Chosen. |

The chosen mechanism moves the waiting of Paxos Quorum Reads from readers to the writer: a write is
acknowledged only when three replicas have applied it. A write thus pays one or two round trips after
its commit, which a leader-based design would save. Time-to-ready of readers matters more here.

## How the alternatives were measured

`experiments/certification-policies.patch` builds each alternative into the real certification code.

- **Virtual time:** one second of one cell over a scripted Raft, with 21 shards, 10,000 writes/s, peers
  2 ms apart and applies of 0.25 ms. Every live node coordinates. A read covers all 21 shards. CPU time is
  zero, so latency is only the protocol's own waiting. Signatures are multiplied by three cells.
- **Real processes:** five local nodes and 21 shards, three alternating runs. The host had 32 cores and a
  load average of 90 to 204 from other work, so only large differences mean anything.

## Floors

The choice in this section was wrong, and is reverted: see [commit-position-floors](commit-position-floors.md).

The first version used the commit position as the floor. On real machines with a zone down and 30,000
writes/s, 75% of rounds needed a second trip: each leader is half a round trip ahead on its shards.

| Floor (virtual time, 400 clients/s) | Zone down: second proposals for each round | Read p50, p99 | All up: second proposals | Read p50, p99 |
| --- | --- | --- | --- | --- |
| commit position | 0.72 | 4.35, 4.85 ms | 0.44 | 4.3, 4.7 ms |
| highest signed head | 0.21 | 4.25, 4.7 ms | 0.12 | 4.1, 4.7 ms |
| the same, and propose the highest head seen in peers' proposals | 0.21 | 4.25, 4.7 ms | 0.12 | 4.1, 4.7 ms |
| **highest signed head, with closed rounds** | **0.00** | **2.35, 2.9 ms** | 0.12 | 4.1, 4.7 ms |

*Signed heads* suffice because an accepted head was signed, not merely applied, by three. That spared most
rounds their second trip, but not the median wide read: one of 21 shards usually has a write that its
leader has just proposed. *Heads seen in proposals* changed nothing, even with 2 ms applies, because a peer's
proposal arrives no sooner than the local apply ends. It might help a coordinator that applies more slowly than
its peers, which was not measured; it was left out.

*Closed rounds* use the fact that with three nodes left, each signs every certificate, so its own proposal is
already fresh. The first idea was to omit from a floor whatever was signed for a coordinator that also
signs this round. The signed statement would then have to name required cosigners, and every verifier check them.
Fixing the three signers when a round starts gives the same single trip with no change to certificates. Closing
rounds to the two fastest peers while all five are up might save trips there too, but reads would then wait
for a timeout whenever one of the two pauses. It was not built.

## Batching, and the leader's ReadIndex

Virtual time with a zone down. Each cell is the read's p99, and signatures a second.

| Design | Steady herd, 400 clients/s | Instant herd, 12,000 clients/s | Certificates for a read |
| --- | --- | --- | --- |
| no nonce batching | 2.0 ms, 94,000 | 2.0 ms, 195,000 | 1 |
| a signature for each shard | 2.9 ms, 146,000 | 4.9 ms, 204,000 | 21 |
| leader's signed ReadIndex | 3.65 ms, 10,000 | 5.9 ms, 30,000 | 3 |
| back to back, one round at a time | 3.95 ms, 14,000 | 3.95 ms, 14,000 | 1 |
| four rounds, 0.75 ms apart | 2.7 ms, 35,000 | 2.7 ms, 36,000 | 1 |
| fixed window of 1 ms | 2.95 ms, 27,000 | 2.95 ms, 27,000 | 1 |
| fixed window of 3 ms | 4.95 ms, 9,000 | 4.95 ms, 9,000 | 1 |
| **four rounds, spaced by 0.2 ms times the square root of the last one's shard answers, up to 3 ms** | **2.9 ms**, 35,000 | 4.9 ms, **10,000** | 1 |

Real processes. The herd is 400 clients in 4 s with 64 checks each, beside 3,000 writes/s with a zone down. The
checks are 10,000/s for 3 s with all nodes up. Each cell is the median of three runs, with the worst in parentheses.
No run had a failed or wrong answer.

| Design | Herd p99, ms | Herd signatures | Check p99, ms | Check signatures | Checks' client CPU, s |
| --- | --- | --- | --- | --- | --- |
| **chosen** | 79 (119) | 10,500 | 27 (43) | 34,000 | 7.5 |
| commit position as the floor | 107 (334) | 13,600 | | | |
| no nonce batching | 283 (449) | 32,100 | 99 (236) | 170,000 | 9.7 |
| a signature for each shard | 283 (541) | 44,200 | 92 (213) | 159,000 | 11.9 |
| leader's signed ReadIndex | 619 (864) | 18,700 | 44 (96) | 88,000 | 10.3 |
| one round at a time | 217 (442) | 3,300 | 26 (38) | 42,000 | 8.9 |
| fixed window of 3 ms | 243 (258) | 6,700 | 26 (26) | 20,000 | 7.6 |

Back-to-back rounds batch only as well as the network is slow, and a fixed window delays a lone client too. The
square root makes the spacing settle at a value proportional to the load. The goal of 20,000 signatures for the
instant herd holds only if that herd takes under 2 s. On real machines it took 3.8 s and 41,000 signatures.
Where packets are expensive, one round at a time is the candidate
to try: in the steady herd it trades 1 ms for 60% fewer signatures.

The leader's ReadIndex has real advantages. Writes need no round, which saves each of them 2.35 ms and most of
the steady herd's signatures. With all five nodes up its reads take 3.65 ms against 4.7 ms. It
loses with a zone down, costs every client three to five certificates for each cell, and stops a shard's reads
from the start of a leader's pause until the election. The prototype is unfair to it on real processes: it still
certifies writes, since the client demands that, and it waits 300 ms after any change of leader. The variant with a
signature for each shard also sends a proposal for each.

## One certificate for a request

Answering each shard as soon as it is certified gave 1.70 certificates for a wide read with all nodes up. Repeating
the unchanged heads in the second proposal gave 1.00, with the same latency and signature count. The cost is that
proof building no longer overlaps the second trip.

## Timers and slow peers

On real machines, a node with stalls of 15 ms brought its cell to 37 rounds/s and 126 proposal timeouts/s. The first
version assumed prompt peers in three ways. These were changed together, and their separate gains were not measured.

- The proposal timeout was a fixed 50 ms, so a slow peer got every proposal several times. It is now four times the
  recent reply delay, or the round's age, between 50 and 300 ms.
- A signer that had to apply first sent its floors, then a partial signature after 2 ms, then the rest. It now replies
  once unless it refuses a head, and waits 20 ms. A shard that begins to lag thus delays the others once by 20 ms.
- Spacings of a fraction of a millisecond set timers, which the runtime rounds up. They now end with the next input.

## Details that differ from the obvious reading

- **A floor is a whole head.** The coordinator can then send the second proposal before it has applied
  that far, so that apply overlaps the trip. It is
  safe because every signer, the coordinator included, still compares the head with its own.
- **The third-lowest floor can be one that cannot be signed.** A replica that is 5 s behind always has
  the lowest floor. With floors 0, 10, 11, 12 and 13 the rule proposes 11, which only two can sign, and the
  round waits 50 ms for its timeout. Peers therefore report stalled shards, whose floors count last.
- **On a timeout, the highest floor counts only if the coordinator has applied it** or a quorum needs
  it. The replica that reported it may be a leader that has since paused.
- **The coordinator signs last**, so a superseded proposal that answers nobody costs it no signature.
- **Overlapping rounds can finish out of order**, but a connection's heads must not decrease. A request
  waits for an earlier, healthy round of the same connection and shard. Ordering all connections
  together would make every one-trip round wait for the two-trip round before it.
- **At the limit of 256 rounds the middle one is evicted.** Evicting the oldest would starve a cell whose
  third signer lags by a constant time; the newest are on their second trip.

None of these changes who may sign what. The model in `crates/simulator/src/model.rs` lets any head from
the coordinator's floor up be proposed at any time, so it covers them all.
