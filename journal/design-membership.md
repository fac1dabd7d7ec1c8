# Design: membership in the log, and spares

Built, with the changes in [membership-checks](membership-checks.md) and [membership-commands](membership-commands.md) and [spares](spares.md). It includes the corrections of [two reviews](design-reviews.md). Figures marked *counted* are computed, not measured. The promises, R1 to R7 and the fault model are in [the protocol](../docs/internals/protocol.md), and R9 is in [gateways](design-gateways.md).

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

[The formats](../docs/reference/formats.md#chains) define `Identity`, `Enrollment`, `Transition`, `Link`, `Chain`, the leaves `Members`, `Enroll`, `Remove`, `Decide`, `LinkEpoch`, `Hold` and `Release`, and their state records. [Recovery](design-recovery.md) adds `Generation` as a link's second variant.

A *host* is one installed node, named by its first id. It gets eight identities, each with its own signing key and TLS certificate, and uses them in order. `init` gives voters theirs too. `renew-certificates` replenishes them. Identity `k` of a host has the id `host + 1,000,000 k`. An `Enroll` of an id that another host has is refused.

Each shard records its members' ids and keys. `Members` creates that record from a chained manifest of the shard's epoch. The ordering shard also has the *roster*: enrollments, permanent removals, used ids, recent decisions, the hold and the last held manifest.

`Decide` adds a leaf only if the shard is activated, has no hold and no transition for the next epoch; `epoch` and `previous` continue the recorded members; `retired` is a member; and the root key signed the successor, whose id is unused and whose host is enrolled and holds no seat. `LinkEpoch` verifies the link against those members, and then acts as an `Epoch` leaf. So `audit` replays both without further input.

Commands enroll gateways and empty spares, and remove hosts, in every cell, and name the cells that they could not reach. `add-cell` repeats those records in the new cell.

## A replacement

1. The ordering shard's leader chooses a member and a ready spare, and proposes `Decide`. As today, three members that remain must be active.
2. Each member that is past log recovery, is not fenced and has **applied** the leaf signs the transition, while three remaining members are active. It sends `TransitionSignature(epoch, signature)` to its peers with each heartbeat, until it holds the link.
3. Whoever has three signatures holds the link. It adopts the link exactly as it adopts a manifest today: it stores it in its WAL, stops signing for the old epoch, and passes it to peers, spares and gateways.
4. Each shard commits `LinkEpoch`, and then its activation with three old members' statements. Requests wait for about two commits and a round trip, instead of being refused.
5. The spare adopts the link and becomes a voter with a damaged disk. It checkpoints its shards, and runs log recovery and ReadIndex catch-up. It keeps its process, shard stores and page cache.

Every step resumes after a crash. A decision is final. If fewer than three recovered members remain within steps 2 to 5, the cell waits. `cluster replace` is an `Enroll` of the new host, a `Remove` of the old host, and an admin's request for step 1, so that host's unused identities cannot return.

`Chain` folds into today's `Manifest` structure. **Each cell folds alone**: `Manifest::validate` and `validate_replacements` require unique ids, keys and addresses only within a cell, and `find_node_cell` gives way to lookups by cell and id. A frame's stamp carries the manifest's version and the cell's epoch, and a client states its epochs once for each connection. A node sends the missing links, in `Response::ChainLinks`, *before* its answer instead of refusing. Clients store them in the head file, and saved proofs and backups embed them. Links are compared and hashed by their `Transition`, since nodes collect different signatures. Two different transitions for one epoch are evidence of a fork, and the holder fails closed. A cell may have three members in a zone only once it has had a replacement.

**Root-signed changes.** `add-cell` reads the chains from the cluster, and before it publishes a version, commits a `Hold` with that unsigned manifest in each cell, in descending order. It succeeds only at the manifest's epoch, with no pending transition, and for a version above every held or released one; repeating the current hold changes nothing. **Cell 0's `Hold` is the commit point.** It also requires that `previous` is the digest of the last manifest that this cell held or adopted, so manifests form one chain. Only then is the manifest signed. Any directory can read it there, and publishes it if it could have built it. It includes the folded history, and starts empty chains. The command refuses while one id is a current member of two cells.
`Release(version)` ends a hold up to that version. It goes to cell 0 first, which adds no leaf while its last manifest is a phase of a move, and to the others only after that receipt. So a committed copy must first be canceled, and a committed handover completed. No member is replaced during a hold, as today during a move, and an alert says so.

## A host's states

```
Empty -> Copying(cell) -> Ready(cell) -> Voter(cell) -> Retired -> Copying(cell), with its next identity
```

- A **warm spare** is a learner with identities. It is `Ready` when its history check has passed, its disk syncs, and it lags by under 1 s.
- A leader that lacks a ready spare sends `Claim(cell)` to an **empty** one, for each missing voter at once. The spare syncs the claim to its disk before it answers, and refuses other cells. It then copies as a learner does. So only a node that has the data ever enters a configuration.
- The copy pulls eight shards at a time from all live voters, at the priority of bulk work. At [3.5 us a record](rebuild.md) it needs several cores to reach the required rate; hashing each record once would save a tenth.
- A **retired** node waits until three members sign for every shard. It deletes that identity's signing key and TLS key and syncs the directory. Only then does it drop its WAL. Its shard stores become a learner's. Without a further identity it stops.
- A starting or waiting node asks all enrolled hosts for links, not only its peers.

## Policy

No promise depends on it. Members report suspicions with their pings, and the leader acts on three reports.

| Reason | Condition |
| --- | --- |
| `Silent` | no answer for 8 s. A node that announced its shutdown gets 5 minutes, while no other member is down. |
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

Before the activation of format 5, nodes adopt root-signed manifests as before, and the new commands are refused. `cluster upgrade` refuses during a replacement or a move. Afterward it publishes a manifest in the new domain, which no manifest in the old domain succeeds, whatever its version. The command enrolls the voters and learners. Old manifests are chains without links, so heads, cursors and proofs stay valid. Upgraded voters have no further identity until `renew-certificates`.

The commands no longer abandon a replacement, detect a copied directory or add to the `LearnerList`. Root-signed replacements and removals from that list remain before the activation. The tracker's abandonment stays for manifests in the old domain, which stored head files may hold.

## Model check and simulator

`chain_model/` covers three successive decisions, with a lost disk at each step, competing leaders, and a client at each epoch. Invariants: one link for an epoch; no stale certificate in any epoch; every member is root-signed. The simulator adds a doubly claimed spare, a successor that dies before it signs, a hold that races a decision, the case of D, E and C, and progress: five voters return, and replacements stay within the tokens.

Each broken variant must fail: `SignUnappliedTransition`, `SecondDecision`, `TwoSignatureLink`, `LinkSignedByNewMembers`, `UnsignedIdentity`, `ReusedIdentity`, `PromotionSkipsLogRecovery`, `TwoRecoveredPeers`, `DecideDuringHold`, `ReleaseWithoutFirstCell`, `HoldWithoutPrevious`.
