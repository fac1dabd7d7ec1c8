# Design: membership in the log, and spares

Not built yet. It includes the corrections of [two reviews](design-reviews.md). Figures marked *counted* are computed, not measured. The promises, R1 to R7 and the fault model are in [the protocol](../docs/internals/protocol.md), and R9 is in [gateways](design-gateways.md).

## Problem

With a zone down, every answer needs all three remaining nodes of a cell. One slow node slows all, and one reboot stops the cell. On 15 busy machines, 1% to 6% of the fleet's checks failed with three voters, and none with five. A replacement needs the offline root key, and a cluster directory whose copies are [detected by inode](copied-manifest.md).

**Required**, on 15 voters and 9 spares at full load: five active voters within 30 s of a zone's loss, without a failed call; a gap of at most 1 s at a third fault; an empty spare copies at half the link's or the disk's rate; a restore whose manifest is 100 changes old has at most 1.5 times the p99. A pause, a rolling restart or a flapping link causes no replacement, or a bounded number. Stolen members' keys cannot enroll a node.

## Options

| Who orders a cell's configurations | Cost | Verdict |
| --- | --- | --- |
| An online root key | one service | It is a master, and its theft forges everything. |
| Each shard | none | Two leaders can choose different successors. |
| A further Raft group | its own storage, snapshots and recovery; a 65th bit in `ShardMask` | Too much code. |
| The lowest shard's epoch leaf | one commit | Uncommitted logs could name different voters for one epoch, which log recovery cannot handle. |
| **An ordinary leaf in the lowest shard, then today's replacement** | one more commit and round trip | Chosen. |

The cell's lowest shard is its **ordering shard**. A move takes the highest ones, so it never leaves. Three signatures of its decision replace the root key's signature of a new manifest. Steps 2 to 5 of [`membership.rs`](../crates/replica/src/consensus/membership.rs), joint consensus and log recovery keep their rules.

A link of the chain has about 420 bytes and four signatures. So 100 changes cost a restore 42 KB beside 199, 8.6 ms of CPU and no trip, counted. Links that skip epochs would save little.

## Records

```
Identity    = { cluster_id, id: u32, host: u32, public_key, zone, address, peer_address }   root key signs
Enrollment  = { cluster_id, host: u32, last_id: u32, zone, address, peer_address,
                role: Voter | Spare(Option<cell>) | Learner(cell) | Gateway }               root key signs
Transition  = { cluster_id, cell: u32, epoch: u64, previous: Hash, retired: u32,
                successor: Signed<Identity>, reason: Silent | HungDisk | Slow | Spread | Operator }
Link        = 0 Replacement(Transition, [(node, Signature); 3]) | 1 Generation(..)
Chain       = { manifest: Signed<Manifest>, links: Vec<Link> }

Command, LeafContent += Members(Signed<Manifest>) | Enroll(Signed<Enrollment>) | Remove(Signed<host>)
                      | Decide(Transition) | LinkEpoch(Link) | Hold(Signed<{ manifest, previous: Hash }>)
                      | Release(Signed<version>)
```

Each signed structure has its own domain under `freshledger/v5/`. `previous` hashes the outgoing members' ids and keys. [Recovery](design-recovery.md) defines `Generation`.

A *host* is one installed node, named by its first id. It gets eight identities, each with its own signing key and TLS certificate, and uses them in order. `init` gives voters theirs too. `renew-certificates` replenishes them. Cell `c` assigns unused ids that equal `c` modulo 64, so two cells never collide; an `Enroll` that loses a race is signed again. Its keys are installed only after it has been applied.

The membership object (kind 4) gains these state records:

| Section | Shards | Value |
| --- | --- | --- |
| 250 | all | the members' ids and keys. `Members` creates it from a manifest of the shard's epoch, and each epoch leaf replaces it. |
| 251, by host | ordering | its `Enrollment`, or a permanent tombstone |
| 252, by id | ordering | empty: this identity was admitted |
| 253, by epoch | ordering | the `Transition` and its timestamp |
| 254 | ordering | the hold, the last held manifest, and the highest held or released version |

`Decide` adds a leaf only if the shard is activated, has no hold and no transition for the next epoch; `epoch` and `previous` continue section 250; `retired` is a member; and the root key signed the successor, whose id is unused and whose host is enrolled and holds no seat. `LinkEpoch` verifies the link against section 250, and then acts as an `Epoch` leaf. So `audit` replays both without further input.

Commands enroll gateways and empty spares, and remove hosts, in every cell, and name the cells that they could not reach. `add-cell` repeats those records in the new cell.

## A replacement

1. The ordering shard's leader chooses a member and a ready spare, and proposes `Decide`. As today, three members that remain must be active.
2. Each member that is past log recovery, is not fenced and has **applied** the leaf signs the transition. It sends `TransitionSignature(epoch, signature)` to its peers with each heartbeat, until it holds the link.
3. Whoever has three signatures holds the link. It adopts the link exactly as it adopts a manifest today: it stores it in its WAL, stops signing for the old epoch, and passes it to peers, spares and gateways.
4. Each shard commits `LinkEpoch`, and then its activation with three old members' statements. Requests wait for about two commits and a round trip, instead of being refused.
5. The spare adopts the link and becomes a voter with a damaged disk. It compares its heads with a voter's, as `promotion.rs` does, and runs log recovery and ReadIndex catch-up. It keeps its process, shard stores and page cache.

Every step resumes after a crash. A decision is final. If fewer than three recovered members remain within steps 2 to 5, the cell waits. `cluster replace` becomes `add-spare`, a `Remove` of the old host, and an admin's request for step 1, so that host's unused identities cannot return.

`Chain` folds into today's `Manifest` structure. **Each cell folds alone**: `Manifest::validate` and `validate_replacements` require unique ids, keys and addresses only within a cell, and `find_node_cell` gives way to lookups by cell and id. A frame's stamp and a request carry the manifest's version and the cell's epoch. A node sends the missing links, in `Response::ChainLinks`, *before* its answer instead of refusing. Clients store them in the head file, and saved proofs and backups embed them. Links are compared and hashed by their `Transition`, since nodes collect different signatures. Two different transitions for one epoch are evidence of a fork, and the holder fails closed. A folded cell may have three members in a zone; a root-signed one still may not.

**Root-signed changes.** `add-cell` reads the chains from the cluster, and before it publishes a version, commits a `Hold` with that unsigned manifest in each cell, in descending order. It succeeds only at the manifest's epoch, with no pending transition, and for a version above every held or released one; repeating the current hold changes nothing. **Cell 0's `Hold` is the commit point.** It also requires that `previous` is the digest of the last manifest that this cell held or adopted, so manifests form one chain. Only then is the manifest signed, and any directory can read it there and publish it. It includes the folded history, and starts empty chains. The command refuses while one id is a current member of two cells.
`Release(version)` ends a hold up to that version. It goes to cell 0 first, which adds no leaf while its last manifest is a phase of a move, and to the others only after that receipt. So a committed copy must first be canceled, and a committed handover completed. No member is replaced during a hold, as today during a move, and an alert says so.

## A host's states

```
Empty -> Copying(cell) -> Ready(cell) -> Voter(cell) -> Retired -> Copying(cell), with its next identity
```

- A **warm spare** is a learner with identities. It is `Ready` when its history check has passed, its disk syncs, and it lags by under 1 s.
- A leader that lacks a ready spare sends `Claim(cell)` to an **empty** one, for each missing voter at once. The spare syncs the claim to its disk before it answers, and refuses other cells. It then copies as a learner does. So only a node that has the data ever enters a configuration.
- The copy pulls eight shards at a time from all live voters and warm spares, at the priority of bulk work. At [3.5 us a record](rebuild.md) it needs several cores to reach the required rate; hashing each record once would save a tenth.
- A **retired** node waits until every shard is activated, and its successor signs or is retired in turn. It deletes that identity's signing key and TLS key and syncs the directory. Only then does it drop its WAL. Its shard stores become a learner's. Without a further identity it stops.
- A starting or waiting node asks all enrolled hosts for links, not only its peers.

## Policy

No promise depends on it. Members report suspicions in their pings, and the leader acts on three reports.

| Reason | Condition |
| --- | --- |
| `Silent` | no frame for 8 s. A node that announced its shutdown gets 5 minutes, while no other member is down. |
| `HungDisk` | a WAL sync outstanding for 8 s |
| `Slow` | the existing detection of slow members, for 60 s |
| `Spread` | a zone has three voters, and a spare in a zone with fewer than two has been ready for 60 s. That time doubles with each retirement of its host within a day. |

The next decision waits until the last successor signs, or has been silent, or not recovered, for 30 s; it then retires that successor first. A cell has eight tokens and regains one every 10 minutes, by the transitions' timestamps. `Slow` and `Spread` need five active voters and leave four tokens. The successor comes from the zone with the fewest voters. A zone's loss thus takes 8 s and two promotions, each of which must stay below 10 s.

Status, metrics and the log show each transition with its reason, the spares, identities and tokens left, the retired keys whose deletion is unconfirmed, and which node and zone losses the cell survives.

## Safety

**One successor.** Members sign only an applied decision. The state machine accepts one for each epoch, and P1 keeps it. So each epoch has at most one link, which is all that the existing argument needs from the root key. A successor counts as a bad disk until it is active, so the policy retires a member with a damaged disk before a silent one.

**P1 to P5, R1 to R3.** The existing argument then holds. A shard signs for a new epoch only after three old members have applied its epoch leaf, and they never sign for the old one again. R4 to R8 do not depend on who the members are.

**Old keys meet an old client.** Let D and E be retired without knowing it, and let C return with a disk of their epoch. C needs three recovered peers, and has two. With all five answering and at most two bad disks, one of the three that applied the epoch leaf reports it. So C never signs, and two signatures certify nothing. The bound of two bad disks therefore applies to **each configuration, while three of its keys exist**, disk images included. A voucher would bypass this, so `vouch` first asks every enrolled host and refuses if any has a later link. It lists the silent hosts for the operator to confirm, because a replacement may have happened without anyone's knowledge.

**Two cells claim one spare.** Only a rollback of its disk permits that. Each process serves one cell, is promoted or retired only by that cell's links, and a signature covers only that cell's shards. The other cell has a silent member, and replaces it. So identities are checked for reuse within a cell, the fold accepts both links, and no promise rests on the claim.

**R9.** A spare's key counts only after a link. It gets a vote through log recovery, so a false `Ready` costs availability alone. **R9 ends at its promotion**, which no operator approves, so a host with identities needs a voter's protection. A member's stolen key can sign no `Identity`.

Of the known wrong designs, this touches one: *counting silence as death, and giving a spare a member's key or vote*. Here silence only prompts a decision. The successor has its own key, and a quorum of the old members hands over. The other eight concern reads, acknowledgements and writes, which do not change.

## Upgrade and deletions

Before the activation of format 5, nodes adopt root-signed manifests as before, and the new commands are refused. `cluster upgrade` refuses during a replacement or a move. Afterward it publishes a manifest in the new domain, which no manifest in the old domain succeeds, whatever its version. Each leader appends `Members` from that one, and the command enrolls the voters and learners. Old manifests are chains without links, so heads, cursors and proofs stay valid. Upgraded voters have no further identity until `renew-certificates`.

Delete `cluster/src/{abandonment,copied_manifest}.rs`, most of `quorum.rs` and `replace.rs`, `manifest.next` for replacements, `InstallLearners`, and `LearnerList` apart from its decoder. The tracker's abandonment stays for manifests in the old domain, which stored head files may hold.

## Model check and simulator

Extend `membership_model.rs` to three successive decisions, with a crash or an old disk at each step, competing leaders, and a client at each epoch. Invariants: one link for an epoch; no stale certificate in any epoch; every member is root-signed. The simulator adds a doubly claimed spare, a successor that dies before it signs, a hold that races a decision, the case of D, E and C, and progress: five voters return, and replacements stay within the tokens.

Each broken variant must fail: `SignUnappliedTransition`, `SecondDecision`, `TwoSignatureLink`, `LinkSignedByNewMembers`, `UnsignedIdentity`, `ReusedIdentity`, `PromotionSkipsLogRecovery`, `TwoRecoveredPeers`, `DecideDuringHold`, `ReleaseWithoutFirstCell`, `HoldWithoutPrevious`.

## Build order

Step 1 comes first. Steps 2 to 5 then run in parallel, and nothing is reachable before step 6. Paths are below `crates/`.

| Step | Files |
| --- | --- |
| 1. Structures and folding | new `protocol/src/{identity,chain}.rs`; `manifest.rs`, `leaf.rs` |
| 2. Leaves, signatures, adoption, the model | `replica/src/state_machine/membership.rs`; `consensus/{membership,frame,wal_record}.rs`, `consensus/replica/epoch.rs`; `simulator/src/membership*.rs` |
| 3. Clients and saved files follow chains | `verifier/src/{manifest,tracker}.rs`, `file/`; `client/src/{state,head_store}.rs`, `tokio_runtime/discovery.rs`; the Python verifier |
| 4. Changing role in one process, the riskiest step | `server/src/{core_loop,promotion,process}.rs`; `replica/src/node.rs`, `consensus/learners/`; `transport/src/tls.rs` |
| 5. Policy, as a pure function of reports and time | new `replica/src/consensus/healing.rs`; `slow_members.rs` |
| 6. `add-spare`, `remove-spare`, `replace`, holds, status, the deletions | `cluster/src/{learners,replace,shard_move,status,init}.rs`, `cli/` |
| 7. Empty spares | `server/src/shards/transfer/`, `consensus/learners/roster.rs` |
| 8. `--spares`; on real processes, a zone is lost, a third node reboots, the zone returns and another is lost | `bench/`, `fault-test/src/scenarios/membership.rs` |
