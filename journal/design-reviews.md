# Review of five designs

An independent model, which wrote none of them, reviewed [gateways](design-gateways.md), [membership](design-membership.md), [hierarchies](design-hierarchies.md), [recovery](design-recovery.md) and [listings](listing-indexes.md) before they were built.

**Verdict.** The central arguments hold: anchors, one successor for each epoch, and the superset's pruning. The protocol for moves did not keep R8, and is replaced.
Every correction below is now in its design. [A second independent model](#second-review) then reviewed those corrections.

*High* is a wrong answer, a loss or an outage within the fault model. *Medium* misses a required figure or needs a rare sequence. *Model* marks an execution that an exhaustive search produced; the others come from reading.

## Gateways

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| G1 | high | A user has an editor's grant that expires in 30 s, and is a viewer through a group. The client's clock is a minute fast. The gateway proves only the grant, which the client's `Clocks` judge as expired. The client leaves that gateway, and every honest one does the same until the call times out. | A call carries the client's time, rounds are timed, and the client asks for missing reads itself. |
| G2 | high | "At most two rounds await their certificates." One cell answers in 200 ms, so it is neither silent nor refusing. It occupies both rounds, and all cells get 10 rounds a second. | The limit is for each cell. |
| G3 | medium | 12,000 clients that stop reading hold 4 MiB each, or 47 GiB. A read reserves 1 KiB, but an `Access` result holds up to 258 records. | A total for responses, and proofs are charged at their real size. |
| G4 | medium | A restored client learns the gateways from a greeting. So it connects to a voter and then to a gateway: two connections, and the herd's handshakes still reach voters. | The first node serves the first call. The head file stores the list. |
| G5 | medium | A restore on three cells goes direct, and has no anchor. It takes a round of heads, its reads, and a follow-up for each unhinted level. That is a round more than 0.3.0 in the main benchmark, and over two trips. | The greeting carries an anchor, and the second trip is a `Call`. That costs flat group checks a round in place of a follow-up; measure it. |
| G6 | medium | With a credential for each app server, 12 cells verify it for each call: 258 us, against a margin of at most 210. Nothing made an answer wait for its credential's result. | One verification for each connection, and a revocation lookup in each round before the answer. |
| G7 | medium, **open** | The count assumes 3 us to verify, evaluate and encode a path. The client of 0.3.0 takes about 7, which gives 109 and 119 us against the required 105. Anchors add 38 KB and 192 signatures to a restore on 64 cells, more than the rejected 24 KB. Twelve serving voters have 1.2 times the links of today's ten, not 2.5 times. | The design states these. The figures need cheaper proofs and dedicated gateways. |

Sound:

- **Anchors.** The leaf holds the signatures, so they precede the round nonce, which precedes each floor. The design rightly binds an anchor to its round. A lying gateway can mix rounds, which a delaying network can do today.
- A cell that is opened late only moves its reads' instants later. A nonce has 32 bytes, so a root needs no truncation.
- A gateway's invalid consistency proof is no evidence of a fork (`HeadPair::verify_link`), and its refusal is no proof for a reissue.
- Certified heads in the greeting would be simpler, but a newer record then costs the client a trip. Anchors are worth their one file.

## Membership

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| M1 | high | An empty spare accepts cell 1's claim and is promoted. Its disk rolls back, and cell 2 promotes the same identity. Both decisions are final. `Manifest::validate` refuses a repeated id, key or address, and `validate_replacements` does so even after a retirement. Nobody can fold both chains again, after one old disk. | Each cell folds alone. The 19 lines that name `find_node_cell` change. |
| M2 | high | A successor dies before it signs. "The next decision waits until the last successor signs", so the cell never heals again. The argument for two claims relied on its replacement. | It is retired after 30 s. |
| M3 | high, as worded | A collects the signatures of A, B and C, and D those of B, C and D. "Two different links for one epoch" then fail closed, without any fault. | Transitions are compared, not signatures. |
| M4 | medium | An operator replaces a compromised host. It still has seven root-signed identities, becomes a spare, and is promoted at the next fault. | `replace` also removes the host. |
| M5 | medium | A command holds every cell, signs its manifest and stalls. Another directory releases the holds, and a source replaces a member. The manifest then arrives: `begin_move` gave the new cell that same next epoch. | A release follows a published cancellation. |
| M6 | medium | A replacement of 0.3.0 was signed and abandoned. After the upgrade its manifest is a second successor for that epoch, and a client that stored it has lost the code to leave it. | The upgrade publishes a manifest that old ones cannot succeed. The abandonment stays for those. |
| M7 | limit, model | A member returns with an image of epoch 0, is silent and is replaced. Two more do so in turn. The current members never had three bad disks, but epoch 0 has, and its five keys certify stale data to an old client. A false voucher needs only one old disk. | The design had the assumption. Status now lists keys whose deletion is unconfirmed, and `vouch` lists silent hosts. |
| M8 | limit | Three lying spares wait until faults have promoted them, and then forge. | R9 ends at a promotion, and the design says so. |
| M9 | medium, **open** | No cell heals during a move's copy, or after a command has died with its holds. Ending that needs the root key. | An alert. |

Sound:

- **No further Raft group is needed.** Members sign only an applied leaf, and `begin_move` takes a cell's highest shards. Other shards may lag by several epochs, as they can today.
- **Two retired voters beside an old disk** certify nothing under `has_quorum`'s cases b and c. The runtime mark names the node's id, so it cannot vouch for a host's earlier identity.
- A promoted spare has never voted, so its empty WAL loses nothing. Three survivors satisfy its log recovery in both halves of the joint configuration.

## Hierarchies

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| H1 | high, model | A mover writes `BeginMove`, reads a live chain and sends `Move`, which is delayed. Its call times out. The folder's deletion is **acknowledged**. The `Move` arrives, and the document is live. R7 rejects nothing, since the folder is another object. The design kept only R8's second clause, by withholding `deleted`. | The mover writes a `Departure` record to each old ancestor, which then rejects its own deletion or move until the record is pruned. |
| H2 | high | A user is blocked on a folder throughout. A check reads its header: active, with blocks. The folder is deleted, which drops them. The `Block` read proves an absence "without a start", and the check allows. A lying gateway can arrange those two heads. | The read includes the header. |
| H3 | medium, model | An edge is removed, and its reverse record is pruned in another cell. The group's cell is recovered without the removal. The edge is back, and the member's index is still complete, so a listing omits what a check allows. | An index is complete only for the generations that it names. |
| H4 | medium | A check reads a user's `Reverse` records during the backfill, and `IndexState` after it. It denies a path that held throughout. | One read returns both. |
| H5 | medium | One shard has format 5, and another cell is down. The first refuses `Add` and `SetParent`, while `Join` and `Move` wait for every shard. | The old changes end at `BeginIndex`. |
| H6 | medium | After the activation, a lying learner serves a client of 0.3.0. The filter is still complete, and a deleted account has no mark, so the client allows. This breaks R9. | The activation's first step makes the filter incomplete. |
| H7 | **open** | On flat data, 10% deleted accounts cost 1.4 times the bytes, against 1.1. | The design admits it, and the review found nothing better. |

**Who commits a move: only the mover.** [The first sketch](final-deletions.md) let any writer commit a pending move. A mover dies, its deadline passes, an owner narrows the document, and a helping writer then commits the move with a fresh base. That widening breaks R7, and bypasses `if_version`. Any writer may abort.

Both sketches had H1. Its correction reuses the superset's protocol, and removes `pending_move`, `move_pending` and the agent's aborts, so the evaluator needs no rule for moves.
It costs seven leaves below three ancestors, against two, and a deletion that meets a record needs a second cell. A time limit on `Move`, which each deletion waits for, would be cheaper, but R8 may not use a clock.

Sound:

- **Pruning**, against the real rule 3 in `is_late_widening`: it has no exemption for an expiry or a send time, and a write without effect counts.
- The backfill's order, the closure's depth, and the starts of links, edges and accounts.

## Recovery

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| C1 | high | A document leaves a folder, which is then deleted in another cell. The document's cell is recovered without the move. `reconcile` reports it as deleted, and the application purges it. [Partial restores](partial-restore-parents.md) had this bug, and their fix needs every log. | Until an admin confirms the recovery, such a chain denies with `parent_uncertain`. Not modeled. |
| C2 | medium | One disk has an uncommitted epoch leaf of term 3, and another has acknowledged writes of term 4. The order by epoch selects the first. Any uncommitted suffix also counted as a conflict. | Raft's order, and only committed prefixes conflict. |
| C3 | medium | The two surveyed disks are retired voters that never learned it. The cell lives on in promoted empty spares, which step 1 does not know. Two generations then accept writes. | Step 1 covers every enrolled host. |
| C4 | medium | The generation was in the request, but a gateway sends its own, and a caller can retry a stored `Write`. A base of the lost history then passes rule 3. | The write names its base's generation. |
| C5 | medium | An epoch of Unix seconds times 2^32 is about 8e18. The agent prints epochs as JSON integers, which JavaScript rounds. A move's destination also inherits the highest source's generation. | 20 bits for replacements, and a generation for each shard. |
| C6 | low | Revocations "before the first signature" would need the state that resets have today. The new program also had no rule for a pending reset of 0.3.0. | Further leaves of one entry; it refuses to start. |

Sound: new keys make a fence final, and a client with a lost head still fails. Safety rests on the operator's `--destroyed`, as the design says.

## Listings

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| L1 | high | A grant of format 1 starts at its document's version (`witness.rs`). Another user's grant during the listing makes it "new", and offboarding omits it. | Such an entry is always old. |
| L2 | medium | An actor passes the check, and a share is appended to a descendant's shard, whose disks stall for 5 s. `block` on the folder waits 650 ms and returns. The share commits afterward. | The 650 ms bound the append, not the commit. `block` and `revoke-all` then write a leaf to each affected shard. |
| L3 | low, model | The scan reaches a folder through its only child, which then moves. The folder has no children, is not remembered, and is listed twice. | It is remembered. |
| L4 | low, model | Page 1's agent has a fast clock and ignores a folder's grant. Page 2's agent lists that folder's documents again. | The token holds the time. |
| L5 | medium, **open** | A user with under about 110 documents gets fewer than 50 in 300 KB. A new document in a folder takes two writes, against 1.3 times the CPU. Paging ends at 8,192 folders. | The design states these. |

Sound: with those corrections, no item repeats, and none with an unchanged chain is omitted.

## Models

Each was a throwaway breadth-first search over an abstraction of the rules, not the product's code. Every broken variant produced a violation.

| Model | States without a violation | Broken variants |
| --- | --- | --- |
| Anchors: five replicas, two rounds | 106,022 | no signatures, uncommitted, of another round |
| One epoch's five keys, with old disks, reboots and retirements | 2,022 | two recovered peers, a false voucher, M7 |
| Superset: three adders, two pruners, two removals | 136,304 | no confirmation, base after the record, H3 |
| Pending moves, R8's second clause alone: two movers | 11,700 | the first clause, H1 |
| Departures, all of R8: three movers, a pruner, a deletion, four documents | 556,166 | deletion or move despite a record, no confirmation, unchecked parent, index not renewed |
| Listing: every forest and set of grants on four documents, two writes | 792,927 | L3, L4 |

## Not checked

- No figure was measured. The models check no liveness, and none covers successive decisions, holds or recoveries.
- The change of role inside one process, TLS identities, the healing times, and a recovery during a shard move.
- The order of heads on a pipelined connection, `LogNodes`, and the encodings.
- A mover's pruning of its own records, and `Contended`, were only reasoned.
- `list-principals`, restrictions and groups in listings, AuthZEN, `import`, `audit` and backups.
- Format 5's activation in two steps was read before it was finished.

## Second review

A second independent model reviewed the corrections against the protocol and the code.

**Verdict.** H1's protocol keeps R8 within the fault model, and has a cheaper variant. C1 and M5 were unsafe as corrected. The resolutions below are in the designs, and no third model has seen them.

### Moves (H1)

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| H8 | high as worded, model | Two writers move one document. The first prunes after its `Move` was rejected, or at the record's current index. That removes the second's protection, whose delayed `Move` follows the deletion. | A mover prunes only after a `Move` that was not rejected, at its own receipts' indexes. |
| H9 | high | A mover dies after `Depart`, and its document is deleted. `ConfirmParent` is then always `DocumentDeleted`, so no ancestor can ever be deleted or moved. | That rejection confirms. |
| H10 | high | A document in a cycle is its own ancestor. Its record rejects its own `Move`, and the pruning aborts it, forever. Two concurrent moves can form such a cycle. | A chain ends before the moving document. |
| H11 | medium | A backup holds a `Departure` record. The restore's own move or deletion of that ancestor is rejected, which `ShardBuilder::append_command` takes for success, since it adds a leaf. | A restore drops the records. |
| H12 | medium | A recovery loses a record, the folder's deletion is acknowledged, and the delayed `Move` reaches a healthy cell. A `Move` that skipped step 2 before the upgrade's `BeginIndex` does the same. A recovery also reuses the index that a pruner has read. | `BeginIndex` rejects older bases of moves. A prune has the base of its read. |
| H13 | limit | A `Move` into a folder is delayed, and its call times out. The folder is deleted. The `Move` arrives, and a live document is deleted for good. | R8 permits it, and the design says so. |

Rule 3 does cover a `Move`: `list_widened_positions` names the parent's key for every changed parent, including a cleared one, and displaced keys only cause rejections.

| Cheaper protocol | Leaves of a move | Verdict |
| --- | --- | --- |
| The whole old chain, as corrected | 7 below three ancestors, 201 below 100 | Every move in a workspace writes to its root's shard. |
| The old chain below the common ancestor | 3 to a sibling folder | Unsafe, by the model: the destination leaves that ancestor, which is then deleted. |
| **Both chains below the common ancestor, if that set is smaller** | 5 to a sibling folder and 3 into a subfolder, at any depth | Chosen. The records and the nodes' rules are the same. |
| One permanent record for each ancestor and shard. A deletion closes the ancestor, and writes a barrier to those shards. | 1, once the records exist | Deleting or moving a used folder takes up to 66 leaves and needs every cell. Not modeled. |

### Recovery (C1)

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| C7 | high | A check reads the outdated link and the deleted folder. The operator repeats the lost move and confirms. The check then reads the mark, and reports a live document as deleted. | The mark is a witness that starts at the confirmation. |
| C8 | high | A backup is taken before the confirmation. Its restore sees a complete backup and "confirms at once", so the outdated link is reported. | Such a shard stays unconfirmed. |
| C9 | medium | `reconcile` had no result for an uncertain document, so an application would store its cursor and keep one that is really deleted. A move's refusal still said "deleted". | Both say that it is uncertain, and the cursor stays. |
| C10 | medium | A manifest that was held before the recovery arrives after it, and starts the cell's chain at the old generation. | No manifest lowers a generation, and a hold counts as a move. |

### Membership

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| M10 | high, model | M5 remained. A directory sees that the last cell has no hold, and releases the others. The stalled command then gets that hold and signs, although a source replaces a member. | Cell 0's hold is the commit point, and a release goes there first. |
| M11 | high, model | Holds ordered versions, but not their contents. A directory that missed a handover holds a cancellation with the next version. M5 even prescribed one, although `cancel_move` refuses after a handover. | A hold names the previous manifest, and a committed handover is completed. |
| M12 | medium | After M2, a dead successor never signs, so the node that it replaced never deletes its key or becomes a spare. | Its retirement also ends that wait. |
| M13 | medium | After M1, one cell retires the doubly promoted identity, and the host deletes the key with which it votes in the other. A move's destination keeps sources' reports by node id, and would count it for both. | A host obeys only its own cell's links, and `add-cell` refuses. |
| M14 | medium | M4's host was an empty spare, so it is still enrolled in the other cells. An added cell knows no spare and no removal. | Both go to every cell. |
| M15 | limit | A cell with one bad disk retires a silent member whose disk is good. A second disk fails before the successor is active, which makes three. | It retires a damaged member first. |

Reading the corrections M3, M6 to M8, G1 to G6, H2 to H5, C2 to C6 and L1 to L4 gave no further execution.

### Format 5's activation

Its two certified steps give the designs what they need from honest nodes. These come from reading, and the first two concern its code.

| | Execution | Resolution |
| --- | --- | --- |
| F1 | A node refuses a revoked credential before a proposal only if it has refused it before. `propose` raises the version before the state machine rejects the write. So a revoked admin can activate it, irreversibly. | Reported to its author. |
| F2 | One write takes a cell from version 3 to 5, although other cells are at 3. | Reported likewise. |
| F3 | H6 was a rule of "the first step". A repeated `cluster upgrade` skips a shard that has any leaf of that version, and a restore raises the filter to the highest stage in its backup. | It is a rule of every leaf from that version on. |
| F4 | A restore keeps version 3 for an older backup, and surviving disks may predate the upgrade. A `Generation` leaf needs the new format. | That leaf activates it. |

### Models of the second review

| Model | States without a violation | Broken variants |
| --- | --- | --- |
| Moves with either set of records, a pruner and a deletion. Two movers, on every graph of four documents, cycles included | 15,069,329 | new chain without records, unchecked parent, both forms of H8 |
| The same: three movers, on every graph of three documents | 60,904,169 | |
| The same: two movers, on every tree of five documents | 28,017,780 | |
| Holds: two cells, three commands, four versions, and replacements | 197,646 | M10, M11 |

They were throwaway searches over abstractions of the rules, and check no liveness. A mover makes one attempt, and its reads are separate steps. C7 to C10, M12 to M15 and `Contended` were only reasoned. G7, H7, L5 and M9 remain open.

## Review of the code

A third independent model read gateways, chains with spares, and hierarchies as built, from `af5ec261` to `2b9ff6bb`. **It found no lost write, fork, leak or unproven answer within the fault model.**
All of this comes from reading. The fixes of B1 and B6 have tests.

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| B1 | medium | A lying gateway repeats one `List` read. The copies share one proof, and each is decoded: 28,000 copies of 10,000 members are 2 MB, and 280 million entries in the client, counted. | A client refuses a listing among a gateway's reads, and takes 32,768 reads from a part. Each still decodes up to 258 records, as in a direct request. |
| B2 | limit | A cell heals after the last backup and the last command, and is then lost. `cluster restore` cannot know the link, so its manifest contradicts it. Clients and spares that hold the link refuse that manifest until their files are replaced. | It fails closed. Reported to its author. |
| B3 | limit | `IndexState` has no `generations`, so a recovery invalidates only the recovered shards. If it loses a removal whose record another cell has pruned, a check through a subgroup denies a listed member. | It errs toward the lost removal, and ends with the runbook's `cluster upgrade`. |
| B4 | limit | An old chain of 17 to 100 ancestors starts to allow at the first leaf of any of its first 17 documents, even a revocation or a rejected write. That conversion has no start in the interval rule. | The design allows it from the activation on, so only a call that spans the activation could notice. |
| B5 | limit | A move that omits `no_inherit` ends a restriction, also that of a program which predates it. | As designed, and in the guide. |
| B6 | medium | `add-cell` resumes by signing, with the root key, the held manifest that three members of cell 0 report. A roster has no proof, so three stolen keys of that cell can obtain a manifest with any members in every cell. | Its author had found it too. Since `8c012831`, a directory signs only a manifest that it could have built. |

Withdrawn: a host's later identity could sign the sizes of its own greeting. `aa13f154`, which first made that possible, already compares hosts.

| Deviation | Why it holds |
| --- | --- |
| A promotion compares no heads | A spare takes entries and snapshots only from voters, and serves none. It is ready only with a verified history, and a diverged one is never promoted. `cluster replace --learner` still compares. |
| A key is deleted without the successor | Three members sign for every shard, so each has applied the activation. An earlier deletion only removes a signer. |
| Ids of `host + 1,000,000 k` | `Decide` refuses a used id and a seated host. A client tests the certificate's id, not the dialed one, before it sends a credential. |
| Lazy `Members` | It needs a root-signed manifest with the shard's epoch, so any that takes effect names the same keys. A learner can forward only writes. |
| No `Join` or `Move` | A writer omits records only on a base at which it proved that there is no index. `Begin` makes that base stale, and precedes every listing. |
| Pruning without `ConfirmAbsent` | A record below the size was written before the removal was sent, so its adder's base precedes the removal. A caller's own request id and a new manifest fall back to the confirmation. |
| Permanent reverse records (`f777ef33`) | The record is acknowledged before the base is chosen, and neither a prune nor a later write lowers it. Both codecs carry the index 2^64 - 1. An account with over 4,096 of them keeps the slower search for good. |
| A greeting that follows links (`aa13f154`) | It was still received before the nonce. Its signer must be another host, and a member in the client's newest epoch. |
| Saved checks of version 4 | Listed reads pass the same evaluator and interval rule, and a header of format 5 forces that version. |
| Forwarded credentials | Each write has its own verified credential and role. `RefusedCredentials` precedes the answer, and ends those calls at once. |
| No filter beside 0.3.0 | Marks and permits remain until a shard's version 5, which follows version 4 on all, and that leaves no filter complete. |
| Restores | A block in the cut is repeated, and a restriction denies like a move. The index stays complete only with a whole cut, whose additions of records are repeated. |

Not read: the healing policy, `import`, `audit`, the Python verifier, the benchmark and the simulators.

## Second review of the code

A fourth independent model read recovery, listings, required roles, pacing and the state tree's pool as built, from `835f12b7` to `a3f46f8e`. **It found one wrong answer, D1, and no lost write or fork within the fault model.**
D1 was shown on real processes. The rest comes from reading, which missed the [defects of required roles](required-roles.md) that a test on real processes found.

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| D1 | high | A backup is taken during a backfill, which goes on and is interrupted by the cluster's loss. The cut is exact, so the restore keeps the backfill's id. `cluster upgrade` resumes at the saved position, and completes indexes that lack records. Listings then omit documents, and upward checks can deny members. | A restore begins an unfinished backfill again. `backfill_does_not_resume_at_a_position_that_a_restore_has_lost` fails without that. The reviewing model wrote the fix. |
| D2 | medium, **open** | C1: a recovery loses a move out of a folder that another cell has deleted. An application purges the live document. | A known issue with a test. Only the runbook's "stop purges" protects it. |
| D3 | low, **open** | C4: a program stores a `Write` with a base of the lost history. Once the log has regrown, that base hides the revocations that the operator has repeated. The library's own attempts do not live that long. | Only the journal had it. It is now a known issue. |
| D4 | limit | H12: the other cells get their `Begin` only with the backfill, after the recovered cell serves. A `Move` that was delayed throughout the recovery could follow a deletion in between. B3 has the same interval. | Left. It lasts until `cluster upgrade` if a cell had no quorum. |
| D5 | limit | A checker's `Access` read of a grantee's index object returns up to 259 of its entries on shard 0, although `Grants` needs a reader. | Left. A checker's credential keeps no record confidential. |
| D6 | limit | A survey omits a shard whose state is unreadable, and the start discards that store, although its log may hold the newest leaves. The preview only fails to name the host. | Left. That disk is corrupt, so this is a part of the accepted loss. |
| D7 | low | The manual trusted `listing` only for completeness. Each child and group, the scope of `--under` and the highest role rest on it too. With it, the trusted crates have about 15,000 lines, which is above 0.3.0's 13,637. | The manual says so. |
| D8 | limit | `revoke-all` with a required role revokes its actor's grant after the second listing. If that is a group's, another member can share the document in between, and that grant stays. | Left. Its call had not ended when the command began, which the promise permits. |

| Mechanism | Why it holds |
| --- | --- |
| Recovery | The choice follows Raft's order, and any differing leaf needs `--from-nodes`. Old evidence has only retired signers. One entry revokes the credentials and begins the index. A fixture of 0.3.0 with fence records and resets opens, recovers and upgrades. Revocations come from the directory and the other cells, not from the surveys. |
| Batches of signatures | They accept more than the single verification: an `R` with torsion or a non-canonical encoding, which only the key's holder can sign. The root key signs every key, `S` must be reduced, and the coefficients hash every input. All Rust code verifies a link in this way, so its validity does not depend on the batch. A verifier without the cofactor fails closed. |
| Reissues after a slow commit | The deadline's limit takes the leaf's age as zero, so R7 is unchanged. A clock that is wrong beyond the stated error prolongs a canceled attempt by at most its predecessor's latency. |
| Required roles | The base and the time precede the check. A suspended or blocked actor has no role in the trash. The barrier is skipped only on a complete index without a child. |
| Listings | Each document and principal passes the `CheckDriver`, with reads of its own call. A forged token selects only candidates, and its sizes and depth are bounded. A gateway requires a reader. |
| The upward search, dependent proofs, a gateway's successors | The first denies only from a complete index. The second count only against accepted heads of their own request. The third adopts only verified chains. |
| Pacing | It only delays frames, rounds and appends. No floor, sync or lease depends on it. |
| The window, and a restore beside an avoided node | They change only admission and waits. A delay that ends once in five ticks now lets the window grow to its maximum. The verifier still decides which greeting serves a nonce. |
| The pool and `build` | A checkpoint packs first, and syncs deferred pages before it commits. A restore compares the head after the deferred index. `AppendVec` was covariant, which its author had found too. |
| The moves out of the trusted crates | `verifier` depends only on `protocol` and `proof`, and `planner`'s sequencer cannot accept a head. The order of a role's check, the barrier and the check of each listed item are new duties of `client`. |

Not read: the pool's editing, hashing and packing, and the SIMD rounds, which have tests against models; the compact encoding of references; the healing policy; the agent's endpoints; the audit of the indexes; the benchmark's workloads.

## Review of the write pool

An independent model read the editor, the pool's expansion, hashing and packing, the page builder, `AppendVec` and the SIMD rounds at `902f1a09`. **It found no wrong root, no unsoundness and no unbounded memory.**

| Suspicion | Why it holds |
| --- | --- |
| A removed subtree's new branches are still hashed | Their hashes go to an unused edge of the first branch, and a removed unary branch drops its children, so no node has two parents. |
| A descent resumes on the last key's path and compares no prefix | Each slot records the bits that chose it. An insertion truncates the path at the first bit that differs from the key that the descent reached. |
| An opened page keeps the weight of a packed node | That only keeps its parent from being one block. Packing then merges the two pages, with the canonical bytes. |
| The 16-bit line and the 14-bit page index overflow | Each change first tests the size, and the largest, a range removal at full depth, adds under 512 KiB. An opened page counts as at least 256 bytes. |
| Two versions append to one buffer | A claim needs the exact frozen length. An abandoned or sibling successor drops only its own tail, or copies. |
| A CPU lacks AVX-512 | The features are detected at run time, and only transmutes of equal size are unsafe beside that call. |
| Retained versions pin memory | Each pins one pool, and a pool is replaced after about 900 writes. [Measured](memory-outside-the-cache.md), 64 shards held up to 379 MiB. |

The existing tests never removed a record from a full pool, and never called `unpack_block`. `batches_that_fill_the_pool_match_the_model` now does, with forks, evictions and a concurrent reader, against a naive tree.
It passed with 400 seeds on a CPU with AVX-512. Its three regular seeds and the test of the lanes passed under Valgrind's memcheck, whose CPU has no AVX-512. Miri was not installed, and no read error was injected.

## Review of the release's last changes

An independent model read the product changes from `902f1a09` to `923030d2`, apart from the pure moves. **It found one regression, E1, and no lost write, fork or stuck cluster.** It also fixed E2, which the promise check had shown.

| | Severity | Execution | Resolution |
| --- | --- | --- | --- |
| E1 | medium | `import` refused four ordinary tables of parents as having a second header, such as named top folders above generated ids. Release 0.3.0 imports each. | [Fixed](import-mapped-second-header.md), with those tables as tests. An isolated row of two words among ids with digits still needs `--verbatim-ids`. |
| E2 | medium | Before `cluster recover --confirm`, `list-children` of a deleted folder named a document whose move was lost. The manual offers that call for purges. | Such a listing is unavailable until then. `test_children_of_a_deleted_folder_are_listed_only_after_the_confirmation` covers an own and an inherited deletion. |
| E3 | limit | After an interrupted `--confirm`, the status advises `cluster add-cell --cancel` for the held cells. That completes a confirmation which is already signed. | Left. The operator has asserted it, and the status also names `--confirm`. |
| E4 | limit | A client's first call after the confirmation can still withhold a deletion, because it began under the old manifest. | Left. Its second call was right for each of five commands, on one cell and with a gateway. |
| E5 | low | If another cell has a shard without any leaf, a recovery ends with `needs_backfill`. | Left. It prints the remedy, `cluster upgrade`. |
| E6 | limit | A send of a stored write stops after five new epochs. If its head's epoch came from a link that only lost hosts knew, a recovery during the call adds fewer. From reading. | Left. A call that begins after the recovery proves the head, unless five such links make the epochs equal. |

| Mechanism | What was run on real processes, once each |
| --- | --- |
| Padding | An import of 350,000 long grants to one shard made 116,736 leaves. Its repetition, a history, a listing, `reconcile`, `changes`, a replacement, a recovery and two audits were right. Three new nodes beside two of 0.3.0 added no padding to about 38 MB of large writes, and the old program audited that log. After the upgrade, nodes that were killed between padded imports stayed active, and the audit and a backup passed. |
| The confirmation | Seven of eight runs of `--confirm` were killed, before and after the holds and the signature. A repetition ended each, also after a second recovery, and left no hold. `cluster status` names a forgotten confirmation. No metric does. |
| Gateways | 380,000 checks in batches of up to 1,000, beside writes and a killed voter, matched a model. No gateway counted an invalid response, so the cache of upper hashes stayed equal at both ends. So did 1,500,000 checks once rounds no longer waited for their slowest cell. |
| The acceptor's thread | A voter and a gateway each completed a `ClientHello` in pieces of 37 bytes, and got 200 connections that sent garbage, a part of a hello, a reset or nothing. The thread stayed idle, and no connection remained after 12 s. The upgrade from 0.3.0 was repeated on that build. |

Only read: the proof of a stored write's base, the sync of copied files, the cache's limit, and the changes of admission. No overload was run.
