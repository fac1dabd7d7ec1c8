# Design: gateways

Built, except the gateway inside the client and the deletions. [It misses its CPU targets](gateway-cost.md). It includes the corrections of [a review](design-reviews.md). Figures marked *counted* are computed, not measured. P1 to P5 and R1 to R7 are in [the protocol](../docs/internals/protocol.md).
**R9** is new: a gateway, learner or spare that lies, lags or replays cannot forge a read or an acknowledgement. It is trusted with data, and can write with a credential that it sees, but with no other.

## Problem

Every client talks to every cell. On 80 machines in 16 cells, 61% and 78% of the restores timed out. With 64 cells a restore opens 67 connections. Release 0.3.0 on 12 cores, with batches of 16 checks and 90% of the documents in folders:

| Cells, clients | Server CPU for a check | Requests of a call |
| --- | --- | --- |
| 3, 1,000 | 66 us | 6 |
| 12, 1,000 | 234 us | 22 |
| 3, 8 | 31 us | 0.2 |
| 12, 8 | 61 us | 1.2 |

So with 12 cells a call costs about 816 us, plus 133 us for each request.

**Required:** one connection and one for failover; 1.3 requests for a call; 105 us for a check with 12 cells and 73 us with 3, gateways included; 2.5 times the load on four times the machines; a herd's p99 on 16 and 64 cells within twice that on 3. Memory is bounded in bytes, and a stalled cell fails only the items that need it.

## Options

| Option | Counted, 12 cells | Verdict |
| --- | --- | --- |
| A proxy that forwards each client's reads | over 234 us | It merges nothing. |
| Learners of every cell | one request | Each holds the whole ledger. |
| Merging on all 60 voters | 17 calls in flight on each, so 2.8 or more upstream requests for a call: over 119 us | Too few callers meet. |
| **Merging on a bounded set of nodes** | 816 + 133 + 210 to split 70 paths + 266 for each upstream request: 92 us on 12 gateways, 102 us on 18. With 3 cells, 55 us. | Chosen. At 0.3.0's cost of a path it is 109 and 119 us, so it needs the other CPU savings. |

R4 needs proof that a record took effect before the other reads' instants:

| Option | Cost |
| --- | --- |
| Signed sizes in the greeting, as today | A lying gateway and one lying member void R4. |
| Certified heads in the greeting | 24 KB in each handshake with 64 cells. A newer record costs the client a second trip. |
| **Anchors: the round's nonce commits to earlier certificates** | Three more signatures and 590 bytes for a cell, only if needed, as in every restore. The gateway repeats reads itself, so the client never takes a second trip. |

etcd's [gRPC proxy](https://etcd.io/docs/current/op-guide/grpc_proxy) also coalesces requests, but caches ranges, which P2 forbids here.

## A round

To a cell, a gateway is a client that restores continuously. It reuses the client's engine and the existing `Certified`, `FollowUp` and `AncestorHints`. The cell's certification does not change.

1. **Close** the batch. Build an RFC 6962 tree of the round's id, of the calls' nonces, and of one *anchor leaf* for each cell: `H(00 || "freshledger/v4/anchor" || Certificate)` of its newest certificate for reads, signatures included. The root is the **round nonce**, an ordinary nonce upstream. Later calls wait for the next round. Without the id, the simulator found two rounds of one call with the same nonce.
2. **Open** each cell when a read first needs it: one timed `Certified` request for *all* its shards, with the union of the reads. A round with twice as many reads as cells opens them all at once.
3. **Follow.** Parse each proof into the shard's `PartialTree`, and run `evaluate_check` over its `ReadResult<()>`s for the waiting items, at the later of the call's `client_time` and the signers' time. Send the union of the missing and hinted reads as one `FollowUp` for each cell, at the retained heads. Repeat.
4. **Validate.** Apply the client's `list_early_reads`, made generic over the proof type. An item with an early read, or a `NotRetained`, joins the next round with its call's nonce. After a second early read it goes to its client, which repeats only the other reads, because a record that changes in every round is early in each. After eight rounds an item is refused.
5. **Answer.** Prove only the reads that each final evaluation looked up, from the partial trees, in one proof for each shard and round.

A call's decided items leave after each step. A request is *late* after six times the mean latency and 5 ms, and then delays only the items that need it. Rounds skip a shard that two late requests wait for. A cell that is silent for 1 s fails its items.

Two rounds of a class may be in their first three steps. A round starts at least 0.25 ms for each opened cell after the previous one, and later if the cells have queues. It holds 1,024 checks, and a larger call spans rounds. Writes, listings and log reads have their own rounds, of one request to one cell. The gateway never reissues or alters a write. A node runs several gateways, which share no round.

The gateway checks state proofs against heads, but verifies only one certificate in 64, since all would take 4 ms a round with 64 cells. A failure drops that upstream node.

**Links.** `LogNodes` keeps each shard's log hashes by level and index, from the extensions that consecutive heads carry, up to 1 MiB. It proves consistency from any size that this gateway has served. Other sizes, such as a restored client's, go upstream as `links`, in a follow-up, and last for that round. A head that contradicts the cache empties it. It also splits proofs of leaves and of heads.

**Order.** P3 forbids a lower head after a higher one, and calls finish out of order. So before a connection gets a head, it gets each lower head of that shard which one of its open calls has retained, without reads. The client keeps their `CertifiedState`, as for follow-ups today. An item whose head is below one already sent joins the next round.

## Messages

[The wire protocol](../docs/reference/wire-protocol.md) has `Call`, `CallPart`, `Round`, `Anchor`, `Forwarded`, `Links` and `RefusedCredentials`. A part belongs to one round.

`known_sizes` holds only changes since the connection's last call. A round's `proof` is the multi-leaf proof of the nonce and the anchors. In `reads`, the compact encoding names the call's objects and principals by index, so only a dependent read costs its 35 bytes, about 5% of a path.

The client computes the round nonce from its own nonce, verifies each `CertifiedResponse` for it as today, and gives the proven reads to each item's `CheckDriver`. It verifies an anchor when the interval rule first needs it. `decided` is only a hint. If the reads do not suffice, as when an entry has expired meanwhile, the client asks for the missing ones as `Shards` under a new nonce. It leaves a gateway that then omits one.

A node accepts `Forwarded` only with the TLS client certificate of a listed node. Each request carries its credentials whole, and the node caches their verified signatures. In every round it looks up each revocation, in the certified state of the first answered shard. It serves the reads if one valid credential has the role, and records each write under its own credential. The gateway holds no credential, validates each call and its role before merging it, and answers it only after a cell has accepted its credential in that round. A learner likewise forwards the signed credential with each write, instead of its id.

## Choosing a gateway

The *serving set* is all dedicated gateways, filled up to 18 with voters so that the zones are equally large. A client shuffles it, races one node of each zone, and tries the other voters if that takes half a second. A file beside its head file stores the last list. It leaves a node that refuses, fails verification, decides nothing for 1 s, or is silent for 100 ms after a ping. A restore opens a second connection only then.

Run `gateways = peak response bytes per second / (0.5 * link rate)` in the zones that survive. Only twelve serving voters survive a zone's loss, so a cluster of more than 18 voters needs dedicated gateways to gain load.

**The direct path** was to be the same gateway inside the client. It is still separate, and [the default on up to three flat cells](gateway-routes.md). Saved proofs always use it, and keep their format.

## Bounds

A restore's `CallHeader` goes to the gateway alone, which admits it whole with the service's `call_admission.rs`. Calls have a window of their own: in a shared one, nodes could fill it with calls that wait for each other's requests. A client has at most 4 MiB of unsent responses; after 250 ms beyond that, its items leave their round and wait. Reads in progress reserve 1 KiB each, out of 64 MiB for a cell and 1 GiB for each of a node's gateways, and an excess is refused as `Overloaded`. A proof is charged at its real size on arrival.

## Safety

- **P2, P4, R1 to R3.** The signed `nonce_root` commits to the round nonce, which commits to the client's nonce. Each signer therefore takes its floor after that nonce was created.
- **R4.** An anchor leaf holds three signatures, so three members had applied its heads before the round nonce existed. Every floor of the round is later. So each leaf below an anchor took effect before every read's instant in that round, which is what an accepted head proves today. An anchor counts only in the client's current epoch of its cell, and only for rounds that commit to it.
- **P3.** The tracker and its links are unchanged. An anchor never enters the tracker. One above the same round's head proves a rollback, and fails the call.
- **P1, P5, R5, R6.** The client verifies and decides everything. Omitted reads cause no decision.
- **R7, R8.** Writes keep their id, base and expiry, so a gateway's delay is a network delay.
- **R9** follows from these, and from the voters' check of credentials.

Of the known wrong designs, a gateway touches four. It serves no *cached certificate*: an anchor supplies sizes only. Two *parallel reads* under one round nonce still pass the interval rule. It *reissues no write* on a newer base. It *flattens no group*. It changes nothing about log proofs as answers, acknowledgement at commit, differently signed heads, floors or spares' keys.

## Upgrade and deletions

Nothing stored changes, except the gateway's entry in the [list of nodes](design-membership.md). Clients use gateways once a greeting has listed them, which begins with the activation of format 5. Until then they go direct.

Not done, because the direct path needs them: delete `attested_sizes.rs`, both `quorum_sizes.rs`, `SizeStatement`, `greeting_model.rs`, `GroupHints` with the lease for hints, the client's `follow_ups.rs`, `hinted_reads.rs` and `engine/restore.rs`, and its spare connection for each cell. Only the gateway then uses the `planner` crate. Learners stay as warm spares: they add provers, and serving keeps their caches warm.

## Model check and simulator

`anchor_model.rs` has two shards, a grant, a deletion, and a gateway that builds any tree from any existing certificates. The simulator's gateway lies, lags, replays, mixes rounds, omits reads and delays writes. Invariants: the observer's P1 to R7; no leaf under a credential that the gateway never saw; every byte bound; calls on healthy cells keep their rate while one stalls or is slow; a client with a fast clock gets its decision.

The broken variants `UnboundRoundNonce`, `UncommittedAnchor` and `TrustedDecidedList` fail in the simulator, and the model has those of anchors. `UnverifiedForwardedCredential` and `UnorderedHeads` were not built; the simulator checks the order of heads. Only the gateway's own tests stall one cell among several.

Eight of 1,000 seeds that add records, replacements, learners or moves made no progress. A node with too many spare connections refused a gateway's new one, so that gateway stayed on a node without a majority. The limit no longer counts gateways.
