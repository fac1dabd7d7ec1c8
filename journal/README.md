# Journal

Each file records one decision or bug: the problem, the options with their numbers, and the wrong guesses.
Entries and their figures describe the code when they were written; [docs/](../docs) describes the present one.
An entry whose decision was replaced says so below its title.

## Key decisions

| Entry | Decision | Result |
| --- | --- | --- |
| [certification](certification.md) | Three voters sign one Merkle root of many clients' nonces. | No clock is trusted, and a herd does not need 2.3 million signatures. |
| [commit-position-floors](commit-position-floors.md) | Each signer enforces its own commit position. | Two cheaper floors certified stale answers, and were removed. |
| [common-instant](common-instant.md) | An allow needs its records' intervals to intersect. | A direct allow takes one or two steps. |
| [cells](cells.md) | Five nodes share all of their shards. | A restore checks 9 signatures instead of 192. |
| [raft-driver](raft-driver.md) | One thread drives up to 64 groups of raft-rs. | An entry costs 10 us, against openraft's 108. |
| [write-expiry](write-expiry.md) | A narrowing rejects older grants to its object, unless they carry a short expiry. | A paused grant cannot undo a revocation. |
| [recovery](recovery.md) | A node with an old or empty disk recovers from three peers before it votes. | Two of five disks may be bad. |
| [one-recovery](one-recovery.md) | Every loss starts a new generation with new keys. | Resets and fence records left consensus, but the code did not shrink. |
| [unconfirmed-recovery](unconfirmed-recovery.md) | After a recovery, an inherited deletion only denies until an operator confirms. | A lost move makes no application purge a live document. |
| [design-membership](design-membership.md) | Voters sign their successors into a chain, and promote spares. | A cell heals without the root key or an operator. |
| [state-tree](state-tree.md) | The state is a binary trie whose branches commit to their prefixes. | A proof has 735 bytes against Jellyfish's 1,518, and ranges are provably complete. |
| [compact-state](compact-state.md) | Pages are packed in blocks with one stored hash each. | A cached grant takes about 50 bytes instead of 251. |
| [client-transport](client-transport.md) | Clients speak Borsh frames instead of gRPC. | A new connection and its restore cost a server 309 us instead of 584. |
| [load-control](load-control.md) | The node decides the load, with one queue, one window and credits. | Ten mechanisms replaced 21. |
| [failover](failover.md) | Nodes report failures, and clients do not hedge. | A failover takes 0.1 to 0.2 s in simulation, without a duplicate request. |
| [call-admission](call-admission.md) | A restore is admitted whole, before its handshake. | In an overload, over 300 restores/s complete where none did. |
| [goodput](goodput.md) | Fewer large restores begin, and an excess is refused at once. | Large restores keep their capacity; small ones keep 73% at 5 times and 25% at 10. |
| [gateway-routes](gateway-routes.md) | A client uses a gateway only where that is cheaper. | On 12 cells it gives 1.6 times the checks, and on one cell half. |
| [one-evaluator](one-evaluator.md) | One pure function decides every check. | The prediction of reads is outside the trusted code. |
| [hierarchy-checks](hierarchy-checks.md) | A decision proves one path, and a denial goes up from the account. | Beside 256 groups it takes 780 bytes instead of 91 KB. |
| [listing-indexes](listing-indexes.md) | Each shard indexes its own grants in its state tree. | Listings are proven complete, and the state is 1.7 times as large. |
| [batch-plan](batch-plan.md) | One dependency graph orders a batch, and withholds what needs a failed write. | It replaced six rules. Each level of dependent moves takes four round trips. |
| [format-5](format-5.md) | One command activates a format, in two steps. | A running cluster upgrades, and no older client can ignore a block. |

## Measurements of the whole system

- [headline-of-the-release](headline-of-the-release.md): the main job on release 0.4.0, beside 0.3.0 and the baseline. A billion records no longer fit three cells.
- [second-target](second-target.md): 30,000 restores beside a million checks/s, on 2 billion records in hierarchies. A tenth of that holds 500 ms.
- [next-step-model](next-step-model.md): the machines for 10 and 100 billion records, and which limit comes first.
- [breaking-points](breaking-points.md): an instant herd, a herd during healing, a zone's return and a power loss.
- [where-the-time-goes](where-the-time-goes.md): the main job with a billion records, beside its floor.
- [headline-after-the-redesign](headline-after-the-redesign.md): the window mistook withheld CPU time for a queue.
- [four-times-the-machines](four-times-the-machines.md): half voters and half gateways carry 2.6 to 3.6 times the load.
- [healing-at-full-load](healing-at-full-load.md): five voters again after 11 to 13 s, without a failed call.
- [gateways-and-healing-at-full-size](gateways-and-healing-at-full-size.md): on separate machines, gateways collapsed until their window tolerated a call's trips, and 16 cells still do.
- [reference-runs](reference-runs.md): every run on 15 machines, up to a billion records.
- [full-size](full-size.md): 333 million records on each machine; the load, the archive and the herd.
- [machine-limits](machine-limits.md): how much of the latency on real machines is their own.
- [roofline](roofline.md): the least work of a restore, a check and a write.
- [restore-waits](restore-waits.md): where a restore's time goes beside the fleet.
- [fleet-packets](fleet-packets.md): the fleet's packets and wake-ups; a restore's round and proofs go first.
- [throughput](throughput.md): checks and writes on saturated cores, beside earlier releases.
- [benchmark-method](benchmark-method.md): avoiding bias in the load generator.
- [loopback-tail](loopback-tail.md): a load process shared its CPU with the disk's interrupts.
- [guided-optimization](guided-optimization.md): a profile-guided build saves 3 to 13%, and stays an experiment.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes since 0.4.0 cost a single check or write.

## Certification and replication

- [floor-exchange](floor-exchange.md): two signers exchange their floors, so a round under writes takes one and a half trips.
- [uncertified-responses](uncertified-responses.md): a lease for hints and consistency proofs.
- [round-cost](round-cost.md): fewer and cheaper rounds under load, and the distance to the goals beside etcd.
- [write-path](write-path.md): pacing Raft's frames and syncs.
- [frame-pacing](frame-pacing.md): frames and wake-ups grew with the cells; a voter now batches them by the queueing delay.
- [single-election](single-election.md): why a failover under load took two elections.
- [slow-disk](slow-disk.md): flow control for a slow disk or a small cache, and the cost of a restart to its neighbors.
- [safety-review](safety-review.md): the defects that a reading of the code found, and their fixes.
- [hints-caches-elections-review](hints-caches-elections-review.md): a model's verdicts on suspension notices, hints for groups, the filter cache, bulk provers and elections.

Bugs:

- [replayed-read-index](replayed-read-index.md): a replayed ReadIndex that confirmed a newer one.
- [diverged-member](diverged-member.md): a diverged member that led, and was copied.
- [stopped-lease](stopped-lease.md): a lease that outlasted a pause.

## Writes and clocks

- [duplicate-window](duplicate-window.md): remembering request ids and written keys in bounded memory.
- [write-conditions](write-conditions.md): every path that repeats a write, the lifetime of an attempt, and `revoke-all`.
- [send-time](send-time.md): a grant to a busy document in one request, by default.
- [one-request-writes](one-request-writes.md): a write in one request, and why a first attempt's expiry is the caller's choice.
- [write-contention](write-contention.md): backoff for grants to a contended key.
- [deferred-revocations](deferred-revocations.md): grants on a busy document that no expiry can help.
- [slow-reissues](slow-reissues.md): grants whose reissues expired before their send, and why a delayed member still can time one out.
- [required-roles](required-roles.md): writes that need a role of their actor, and why an expiry alone is not enough.
- [cell-time](cell-time.md): stamping leaves with the median of the members' clocks, and handing over after a skew.
- [signers-time](signers-time.md): expiries without a second signature, and without a cost for ledgers that have none.
- [corrected-clocks](corrected-clocks.md): signers state their own clocks, and a writer takes the median for a duration from a leaf.
- [unknown-targets](unknown-targets.md): how a write knows that its target was unknown, and how ids are printed.
- [stray-characters](stray-characters.md): refusing a narrowing that a padded id would make miss.
- [link-token-length](link-token-length.md): where a link token's length is enforced, and grants by hash.

Bugs:

- [retried-writes](retried-writes.md): a retried `Write` applied twice, or reported no effect.
- [late-failures](late-failures.md): a saved write was reported as failed.
- [refused-write-kinds](refused-write-kinds.md): a refused write failed the revocations in its request.
- [revoke-all-during-deletion](revoke-all-during-deletion.md): `revoke-all` reported no effect after it had revoked grants.
- [write-after-caller-left](write-after-caller-left.md): writes that were sent after their caller had left.
- [client-clock-faults](client-clock-faults.md): late grants through a client's stopped or jumping clock.
- [clocks-set-back](clocks-set-back.md): a restart hid that the clocks were set back.
- [stopped-clocks](stopped-clocks.md): a paused leader that accepted an expired grant.
- [relative-expiry-clock](relative-expiry-clock.md): a fast clock prolonged a relative expiry.
- [relative-expiry-signers](relative-expiry-signers.md): a fast writer and one fast node prolonged a relative expiry.
- [proof-after-expiry](proof-after-expiry.md): a check with a proof allowed an expired grant.
- [expiry-units](expiry-units.md): `--expires 30M` granted for 30 months.
- [stray-grants-and-folders](stray-grants-and-folders.md): narrowings that stray characters still made miss.
- [required-deadlines](required-deadlines.md): a proxy on the Unix socket delayed a grant past a revocation.
- [paused-client-deadlines](paused-client-deadlines.md): a paused virtual machine's grant undid a revocation.
- [required-role-pacing](required-role-pacing.md): batches with a required role expired in every attempt.
- [revoke-all-last-grant](revoke-all-last-grant.md): a group member's grants outlasted `revoke-all --require-role`.
- [stray-block](stray-block.md): a block with stray characters missed a folder.
- [role-chunk-growth](role-chunk-growth.md): the pacing of required roles failed between distant zones, and with short deadlines.
- [concurrent-role-checks](concurrent-role-checks.md): concurrent requests with a required role expired in almost every attempt.
- [late-grant-slow-zone](late-grant-slow-zone.md): two slow signers let a late grant undo a revocation.

## Checks, hierarchies and listings

- [design-hierarchies](design-hierarchies.md): nested groups, blocks, moves that cannot revive a document, and no account filter.
- [hierarchy-records](hierarchy-records.md): reverse and departure records as built, their models, and what they cost a write.
- [hierarchy-bytes](hierarchy-bytes.md): the hierarchical data set, and the hashes of a check under five designs.
- [final-deletions](final-deletions.md): no move revives a document whose folder is deleted: the client's guard, and a first design for its race.
- [move-trips](move-trips.md): a move in four trips, what imports of members and moves cost, and the model of three movers.
- [listings](listings.md): proven listings; stable pages without a snapshot, and what a page costs.
- [long-listings](long-listings.md): correcting a listing's pages by history, and the head file's lock.
- [access-records](access-records.md): parents, suspensions and actors, and how older clients fail closed.
- [folder-costs](folder-costs.md): the roofline of checks in folders; hints for their groups, and compact follow-ups.
- [ancestor-hints](ancestor-hints.md): an ordinary check reads a whole chain in one step; the least work with folders.
- [grant-indexes](grant-indexes.md): grants and untrashes record their index, which saves checks a step.
- [group-checks](group-checks.md): an allow that rests on two shards.
- [account-filter](account-filter.md): an account's status beside the document: layouts, bytes and the activation.
- [suspension-notices](suspension-notices.md): a released client allowed a suspended account, and how its nodes prevent that.
- [format-3-review](format-3-review.md): a model's verdicts on the new records, deferred revocations, the page heap, relocation and signature tables.

Bugs:

- [batch-move-cycle](batch-move-cycle.md): one batch formed a cycle, and the example hid its effect.
- [batch-cycle-in-outage](batch-cycle-in-outage.md): with a cell down, one batch still formed a cycle.
- [batch-outage-coupling](batch-outage-coupling.md): one stopped cell failed items that did not need it.
- [stalled-account-reads](stalled-account-reads.md): a cell without a majority failed checks that did not need it.
- [check-batch-deadline](check-batch-deadline.md): a batch of checks that never returned.
- [shared-ancestor-budget](shared-ancestor-budget.md): a batch of nested documents timed out on a healthy cluster.
- [fenced-ancestor-abort](fenced-ancestor-abort.md): a check without an account aborted the agent.
- [batch-deleted-moved-document](batch-deleted-moved-document.md): a batch deleted what it was to move out of a folder.
- [batch-group-cycle](batch-group-cycle.md): a batch formed a cycle of groups, and valid memberships were refused.
- [batch-quadratic-planning](batch-quadratic-planning.md): planning 10,000 moves or subgroups stalled the agent.
- [batch-stack-overflow](batch-stack-overflow.md): a batch of dependent moves aborted the agent.
- [late-move-into-deleted-folder](late-move-into-deleted-folder.md): a move landed in a folder after its deletion.
- [records-of-failed-moves](records-of-failed-moves.md): a failed move blocked its folder's deletion.
- [restriction-lost-in-move](restriction-lost-in-move.md): a move ended a restriction, and format 6.
- [group-as-principal](group-as-principal.md): a check for a group ignored the groups above it.
- [listing-changed-records](listing-changed-records.md): listings omitted items whose records changed between two pages.
- [one-status-rule](one-status-rule.md): one rule for the status of a chain.
- [version-of-an-answer](version-of-an-answer.md): answers reported a version at which they did not hold.
- [batch-exposure-after-failure](batch-exposure-after-failure.md): a batch deleted or exposed a document after one of its writes had failed.
- [deep-batch-of-moves](deep-batch-of-moves.md): a large batch of moves into a deep folder never applied one.
- [records-of-timed-out-moves](records-of-timed-out-moves.md): a timed-out move blocked the deletion of its target.

## Gateways

- [design-gateways](design-gateways.md): one connection and one request; merged nonces and reads, and anchors for R4.
- [gateway-cost](gateway-cost.md): both routes on 1 to 64 cells, the spacing of rounds, and why the CPU targets are missed.
- [dependent-proofs](dependent-proofs.md): one request for a batch on one cell, and why all six targets for the CPU of reads are missed.
- [design-reviews](design-reviews.md): independent models' findings in the designs of gateways, membership, hierarchies, recovery and listings, and in their code.
- [second-target-costs](second-target-costs.md): a gateway's CPU, requests and bytes in hierarchies, and rounds that do not wait for their slowest cell.

## Load control and slow nodes

- [slow-nodes](slow-nodes.md): moving clients and leaderships off a slow node, against a second request.
- [slow-nodes-in-overload](slow-nodes-in-overload.md): four traced failures, and the comparison of admission queues.
- [remaining-load-faults](remaining-load-faults.md): a delayed leader, a lossy node, a herd's spares, the agent's second nonce, and pings.
- [budgeted-hedges](budgeted-hedges.md): leaving dropped connections and slow paths that no node can see.
- [cold-cache](cold-cache.md): a herd beside a fleet that misses the cache.
- [background-proofs](background-proofs.md): reconciliations that yield to checks, and the check of their results.
- [hedging](hedging.md): batching calls and repeating late requests.
- [coordinator-handover](coordinator-handover.md): moving to a faster node without repeating requests.
- [instant-herd](instant-herd.md): pacing restores, and the packets that a herd wasted.
- [restore-capacity](restore-capacity.md): sizing the restore window, so that a herd on a slow network causes no election.
- [overload](overload.md): keeping the goodput of batches and writes at five times the capacity.
- [bulk-pacing](bulk-pacing.md): the latency of checks beside a reconciliation in one client.

Bugs:

- [idle-connections](idle-connections.md): idle connections kept a node out of its cell, or stopped it.
- [unsent-answers](unsent-answers.md): answers that wait for a slow reader.

## Client, transport and verifier

- [trusted-code](trusted-code.md): the verifier's step machines, and what verification loses without AVX-512.
- [signature-verification](signature-verification.md): the choice of Ed25519 library.
- [client-cpu](client-cpu.md): affine tables for signatures, and why a restore's client did not get much cheaper.
- [tls](tls.md): the cost of 36,000 handshakes.
- [connection-racing](connection-racing.md): reaching a node while a zone drops packets.
- [slow-connection-steps](slow-connection-steps.md): slow lookups and handshakes, and no credential for retired nodes.
- [head-tracking](head-tracking.md): linking heads outside the lock.
- [background-failures](background-failures.md): which failures to store heads reach readiness.
- [read-path](read-path.md): the requests, bytes and CPU time of a restore.
- [restore-trips](restore-trips.md): a restore in five round trips, and why one member's commit position cannot prove R4.
- [response-bytes](response-bytes.md): what each byte of a response is, and an encoding against the connection's state.
- [declared-data](declared-data.md): omitting what the client sent or holds, and marks at the document's head.
- [check-rounds](check-rounds.md): bounding the memory of a batch of checks.
- [check-cost](check-cost.md): prefetching, and overlapping the stages of a batch of checks.

Bugs:

- [head-file-links](head-file-links.md): head files that lost heads or hid a fork.
- [head-file-outage](head-file-outage.md): a shared head file during one cell's outage.
- [audit-forgotten-fork](audit-forgotten-fork.md): a client kept answering after `verify_saved_heads` had proven a rollback.
- [certificate-reload](certificate-reload.md): a renewed certificate was not loaded after one error.
- [duplicate-claims](duplicate-claims.md): `verify` accepted a false claim that a duplicate field followed.

## Membership, spares and learners

- [membership](membership.md): replacing a member while retired nodes keep their keys.
- [membership-commands](membership-commands.md): how commands and clients follow the chain, and the cost of an old manifest.
- [membership-checks](membership-checks.md): how chains are stored, their models, and what the simulator found.
- [old-chains](old-chains.md): verifying 100 links in one batch, and why no link skips epochs.
- [spares](spares.md): a host's changes of role without an operator, and the measured healing.
- [healing-faults](healing-faults.md): a status that counted a spare as a voter, crash loops, failing gateways, and the measured copy.
- [learners](learners.md): serving reads without a vote, with one certificate for many nodes.
- [learners-fencing-backup-review](learners-fencing-backup-review.md): a model's verdicts on those three features, their combinations and the generalised checkers.

Bugs:

- [abandoned-manifest-holders](abandoned-manifest-holders.md): learners and clients keep an abandoned manifest.
- [blocked-replacement](blocked-replacement.md): a signed replacement that no node accepted blocked all others.
- [copied-manifest](copied-manifest.md): an old copy of the directory gave two replacements one id.
- [ids-of-stopped-cells](ids-of-stopped-cells.md): an old directory reused an id that only a stopped cell knew.
- [outdated-cluster-directory](outdated-cluster-directory.md): commands trusted their directory.
- [undurable-manifests](undurable-manifests.md): manifests and lists of learners were acknowledged before they were durable.
- [older-manifest-in-status](older-manifest-in-status.md): status hid a node's older manifest.
- [replacement-after-restore](replacement-after-restore.md): `replace` took another command's successor for its own.
- [replacement-beside-damage](replacement-beside-damage.md): a replacement never ended while another member had a damaged file.
- [replacement-without-segment](replacement-without-segment.md): a replacement never ended if a log segment had no intact copy.
- [seeds-beside-retired-member](seeds-beside-retired-member.md): a returned retired member trapped clients that had seeds.
- [removed-node-certificates](removed-node-certificates.md): removed nodes kept their connections and got credentials.
- [learner-credential](learner-credential.md): a connection to a learner kept a rotated credential.
- [learner-lost-history](learner-lost-history.md): a learner that kept a lost history.
- [learner-removal-from-copy](learner-removal-from-copy.md): a removal from an old copy of the directory revived a removed learner.
- [newer-learner-list](newer-learner-list.md): a current `learners` file locked out a client with an old manifest.
- [stale-learner](stale-learner.md): a learner that missed five replacements never caught up.
- [reserved-ids](reserved-ids.md): a canceled `add-cell` made clients trust removed learners.
- [removals-hold](removals-hold.md): a removal holds in every cell, or its command fails.
- [seated-spare](seated-spare.md): a voter that ran as a spare blocked healing.
- [last-copies-of-segments](last-copies-of-segments.md): healing retired the last copies of old log segments.
- [inherited-interfaces](inherited-interfaces.md): new nodes reopened restricted ports.
- [gateway-membership](gateway-membership.md): a voter's gateway sent credentials to a removed node.

## Moving shards

- [shard-moves](shard-moves.md): a seal and a new Raft group on the same log; what shortens the pause, and what the simulator found.
- [add-cell](add-cell.md): the command, the client and the storage in a move of shards, and the pause on loopback.
- [shard-moves-review](shard-moves-review.md): a model's verdicts on the nodes' part in a move, the delay that R7 needs, and why three copies suffice.
- [shard-moves-client-review](shard-moves-client-review.md): a model's review of clients and backups during a move; an unconfirmed restore deleted the new cell's keys.

Bugs:

- [diverged-source](diverged-source.md): a diverged member gave its log to a new cell.
- [emptied-active-cell](emptied-active-cell.md): the runbook had the operator empty a new cell that had activated.
- [formatted-data-copied-again](formatted-data-copied-again.md): a new cell's formatted `data/` could be copied again.
- [handover-to-full-disks](handover-to-full-disks.md): `add-cell` handed shards over to a cell that refused every grant.
- [lost-activation](lost-activation.md): a recovered new cell never activated.
- [lost-writes-in-a-copy](lost-writes-in-a-copy.md): a new cell kept writes that its source had lost.
- [move-without-segment](move-without-segment.md): `add-cell` does not end after a shared archive has lost a segment.
- [recovered-source](recovered-source.md): a recovered source cell served a moved shard.
- [second-seal](second-seal.md): lagging members of a new cell copied a second seal.
- [source-lost-in-handover](source-lost-in-handover.md): three lost source disks blocked a handover.

## Recovery and fencing

- [rebuild](rebuild.md): copying a verified replica from peers.
- [backfill](backfill.md): when a rebuilt replica's disk stops counting as bad.
- [rollback-evidence](rollback-evidence.md): what proves a disk old, and what does not.
- [fencing](fencing.md): how a client's evidence stops a rolled-back shard, and where the fence is stored.
- [design-recovery](design-recovery.md): a larger design of recovery, which was not built.
- [operator-signals](operator-signals.md): three lost disks, a deleted runtime mark, and the checker role.

Bugs:

- [lossy-recoveries](lossy-recoveries.md): recoveries that lose more than their stated price.
- [accepted-loss-without-reset](accepted-loss-without-reset.md): `vouch --accept-data-loss` on a restored disk causes no reset.
- [discarded-history](discarded-history.md): a discarded history fenced the current disks.
- [fence-record-copy](fence-record-copy.md): the fence record was on the volume that the recovery replaces.
- [fence-scope](fence-scope.md): a proven rollback fenced only one shard.
- [later-reports](later-reports.md): the fence record kept only the first reported head.
- [missed-fence](missed-fence.md): a member that missed a fence spread it to the current disks.
- [repeated-fork-reports](repeated-fork-reports.md): a client's reports fenced the recovered cell, and ended too early.
- [second-rollback](second-rollback.md): a second rollback was not fenced.
- [pending-voucher](pending-voucher.md): a pending voucher accepted a later loss.
- [lost-credential-revocations](lost-credential-revocations.md): a recovered cell lacks a revocation or a notice that another cell holds.
- [lost-filter-marks](lost-filter-marks.md): a recovered cell allowed a deleted account.
- [paused-filter-writes](paused-filter-writes.md): a deletion or an activation that was paused across a recovery.
- [stored-writes](stored-writes.md): a stored write could undo a revocation after a recovery.
- [discarded-stores](discarded-stores.md): a recovery erased a healthy disk before any copy existed.
- [evidence-of-a-host](evidence-of-a-host.md): restored disks went unnoticed after a host had changed its identity.
- [unproven-disks](unproven-disks.md): a recovery dropped a surviving revocation without a word.
- [revocations-from-logs](revocations-from-logs.md): a recovery from an older directory revived a revoked credential.
- [indexes-after-a-loss](indexes-after-a-loss.md): an index counted as complete after a recovery or a restore.

## Backup and restore

- [backup](backup.md): the backup's format, a generation that the root key signs, and heads that are not from one instant.

Bugs:

- [backup-cut](backup-cut.md): a restore allowed what the ledger never allowed.
- [untrash-in-cut](untrash-in-cut.md): a restore reported a document as trashed that never was.
- [backup-proves-rollback](backup-proves-rollback.md): a backup that proved a rollback did not fence it.
- [backup-replacement](backup-replacement.md): a backup went back, went elsewhere, or was readable by everyone.
- [alternating-backup-disks](alternating-backup-disks.md): two backup disks could not alternate at one mount point.
- [backup-with-fast-clock](backup-with-fast-clock.md): a backup host with a fast clock reported a time after lost writes.
- [backup-with-lost-archive](backup-with-lost-archive.md): one unreadable archive failed the backup of every cell.
- [resumed-backup](resumed-backup.md): an interrupted first backup started again from nothing.
- [partial-backups](partial-backups.md): one lost cell cost the other cells' writes, and every credential revocation.
- [partial-backup-review](partial-backup-review.md): four bugs in the first partial backups.
- [partial-restore-parents](partial-restore-parents.md): a partial restore told applications to purge live documents.
- [missing-cut-of-partial-backup](missing-cut-of-partial-backup.md): a partial backup without its cut counted as complete.
- [discarded-history-in-partial-backup](discarded-history-in-partial-backup.md): a partial backup kept a history that a restore had discarded.
- [resumed-restore](resumed-restore.md): a resumed restore reused keys, or had no data.
- [restore-after-commit](restore-after-commit.md): a restore that was killed after its commit could not be repeated.
- [restore-marker-kill](restore-marker-kill.md): a restore that was killed while it wrote its marker could not be repeated.
- [restore-leftovers](restore-leftovers.md): what a killed restore left behind blocked other commands.
- [restore-beside-silent-nodes](restore-beside-silent-nodes.md): a restore took a silent node for a stopped one, and two restores shared an archive.
- [restore-after-archive-move](restore-after-archive-move.md): a restore used an archive that the members had left.
- [restore-report-omissions](restore-report-omissions.md): two omissions in a restore's report.
- [restore-time-after-rollback](restore-time-after-rollback.md): after a fence, a restore reported a time after revocations that the backup lacked.
- [clients-after-restore-order](clients-after-restore-order.md): the manual's steps for clients after a restore stopped the agent.
- [loss-times](loss-times.md): a restore or a recovery reported a time after writes that it lacked.
- [twice-killed-restore](twice-killed-restore.md): a twice-killed restore could not be repeated.
- [uncertain-parents-in-the-trash](uncertain-parents-in-the-trash.md): the guide's repetition of moves lifted deletions and blocks.

## State storage

- [state-tree-tuning](state-tree-tuning.md): the CPU cost of its proofs and updates.
- [state-page-store](state-page-store.md): a file of fixed slots against embedded databases.
- [page-heap](page-heap.md): a coalescing heap for cached pages, and what else writes add to the resident size.
- [page-relocation](page-relocation.md): extents of two slots, pages that leave sparse extents, and shorter ids.
- [long-ids](long-ids.md): layouts that would store long random ids in less space, and why none was kept.
- [node-memory](node-memory.md): the memory beyond the cache, and the default cache size.
- [write-pool](write-pool.md): recent changes stay unpacked and are hashed once for each entry; what the grant index costs a write.
- [apply-cost](apply-cost.md): the cost of applying writes, and of checkpoints.
- [batch-throughput](batch-throughput.md): a client's cache of the account filter, one traversal for a changed page, and the roofline of batched writes.
- [burst](burst.md): designs for batched writes on saturated cores, and what each costs.
- [hash-lanes](hash-lanes.md): hashing an entry in SIMD lanes, which is slower, and a faster UUID codec.
- [server-cpu](server-cpu.md): cheaper hints, proofs and writes, profiles beside the floors, and why the CPU is not halved.
- [bulk-load](bulk-load.md): building shards before their first start, with a deferred index; bytes for each record.
- [restart-time](restart-time.md): bounding the replay after a restart.
- [memory-outside-the-cache](memory-outside-the-cache.md): what a node's memory holds beside its cache, and when the cache stops growing.

Bugs:

- [snapshot-checkpoint-races](snapshot-checkpoint-races.md): checkpoints beside a snapshot.

## WAL, log and archive

- [wal](wal.md): one frame for each fsync.
- [torn-blocks](torn-blocks.md): every in-place write against torn 4 KiB blocks.
- [log-segments](log-segments.md): which hashes to store, and the disk budget.
- [cold-proofs](cold-proofs.md): one read for a proof from an old head.
- [retention-clock](retention-clock.md): the clock by which hashes expire.
- [local-leaves-bound](local-leaves-bound.md): how `local_leaves_mib` bounds large leaves.
- [archive-identity](archive-identity.md): detecting an unmounted or outdated archive, and never overwriting another history.
- [archive-reads](archive-reads.md): reading archived leaves by block, without the disk.
- [startup-file-scrub](startup-file-scrub.md): scrubbing every file that a start needs.
- [full-disk](full-disk.md): who refuses growth, snapshots that fit, and a restart on a full disk.

Bugs:

- [read-errors](read-errors.md): a read error is neither corruption nor absence.
- [unrepaired-damage](unrepaired-damage.md): damage that went unrepaired, or stopped the node.
- [wal-mount-point](wal-mount-point.md): a node could not replace a WAL on a volume of its own.
- [wal-volume](wal-volume.md): a WAL on a volume of its own stopped revocations and grants.
- [segments-by-hash](segments-by-hash.md): a segment counts as held only by its hash.
- [archive-in-topology](archive-in-topology.md): an old topology file gave a new cell an abandoned archive.
- [archive-of-new-nodes](archive-of-new-nodes.md): a new cell used the archive of the lost history.
- [inherited-archive](inherited-archive.md): new nodes inherited an archive that the members did not use.
- [moved-archive-marker](moved-archive-marker.md): restored nodes used an archive that had moved after the last backup.
- [unmounted-archive-directory](unmounted-archive-directory.md): a new node archives into an unmounted mount point.
- [archived-history-pages](archived-history-pages.md): `history` timed out on a healthy object store.
- [silent-archive](silent-archive.md): a node whose object store does not answer.
- [slow-archive](slow-archive.md): a slow object store failed every read.
- [s3-statuses](s3-statuses.md): S3 statuses that were misread.
- [unsynced-copies](unsynced-copies.md): a power loss emptied files that had just been copied to a host.
- [archive-initialization](archive-initialization.md): a node archives only to an initialized directory.
- [moved-and-copied-directories](moved-and-copied-directories.md): a power loss could lose a moved data directory or a copied archive.
- [discarded-segments-in-an-archive](discarded-segments-in-an-archive.md): after a recovery, the audit reports a shared archive as altered.
- [segments-beyond-the-checkpoint](segments-beyond-the-checkpoint.md): returning voters truncated the last copies of a segment.
- [hung-default-archive](hung-default-archive.md): a hung volume at `data/archive` blocked a start.
- [group-writable-archive](group-writable-archive.md): `init-archive` created a directory that the node could not write.
- [overwritten-archive-objects](overwritten-archive-objects.md): an object that was copied over another was not synced.

## Formats and upgrades

- [rolling-upgrade](rolling-upgrade.md): activating a format version without a new kind of leaf.

Bugs:

- [newer-files-overwritten](newer-files-overwritten.md): repairs overwrote files of a newer format.
- [first-release-checks](first-release-checks.md): a client of the first release that allowed a deleted account.
- [older-client-refusals](older-client-refusals.md): an older client's checks that fail together.
- [own-archive-during-upgrade](own-archive-during-upgrade.md): a member with its own archive could not be replaced during an upgrade.
- [downgraded-source-members](downgraded-source-members.md): source members that returned to 0.2.0 blocked a handover.
- [reset-shard-moved-to-old-nodes](reset-shard-moved-to-old-nodes.md): a shard with a reset was handed over to a node of release 0.2.0.

## Agent

- [agent](agent.md): the HTTP interface, and its cost against the library.
- [agent-restore](agent-restore.md): which of the agent's calls are its restore, and what its start costs.
- [agent-streams](agent-streams.md): change streams that nobody reads, and refusals that precede the end of a request.
- [agent-bounds](agent-bounds.md): the agent's memory, descriptors and credential.
- [agent-late-writes](agent-late-writes.md): detecting a caller that has left, also behind a full TCP window.
- [agent-request-validation](agent-request-validation.md): request parts that were ignored, and Serde's lenient forms.

Bugs:

- [agent-common-bounds](agent-common-bounds.md): three kinds of request had no common bound, and stalled batches delayed others.
- [check-memory-and-time](check-memory-and-time.md): valid requests exhausted the agent's memory and threads.
- [concurrent-read-memory](concurrent-read-memory.md): concurrent reads had no common bound on the agent's memory.
- [agent-statuses](agent-statuses.md): responses of the agent that contradicted its manual.
- [acls-outage](acls-outage.md): one document of a stopped cell ended `/v1/acls`.
- [acls-stopped-cell-probes](acls-stopped-cell-probes.md): a stopped cell multiplied the duration of `/v1/acls` requests.
- [authzen-incomplete-items](authzen-incomplete-items.md): one incomplete AuthZEN item failed its batch.
- [http-1-0-streams](http-1-0-streams.md): over HTTP/1.0, an aborted stream looked complete.
- [duration-overflow](duration-overflow.md): a duration that aborted the agent.
- [example-server-url-decoding](example-server-url-decoding.md): the example server revoked another id than its URL named.

## Import

- [import](import.md): never restoring a revoked grant, in bounded memory.
- [import-refusals](import-refusals.md): unknown columns and damaged ids.
- [import-formats](import-formats.md): telling CSV from PostgreSQL's `COPY` text, truncated files, and integer ids.
- [import-records](import-records.md): parents, expiries and statuses in `import` and `reconcile`.

Bugs:

- [import-account-batches](import-account-batches.md): an import of many suspensions never completed.
- [import-after-revoke-all](import-after-revoke-all.md): a paused import survived `revoke-all`.
- [import-dry-run-invalid-chain](import-dry-run-invalid-chain.md): `import --dry-run` counted a row of an invalid chain as imported.
- [import-fence-guard](import-fence-guard.md): an imported row could survive the `revoke-all` of a 0.2.0 client.
- [import-guard-principal](import-guard-principal.md): the guard of an import made later imports skip rows.
- [import-intermediate-access](import-intermediate-access.md): an import allowed what neither the earlier state nor the file allowed.
- [import-invalid-chains](import-invalid-chains.md): an import briefly allowed a document whose chain was a cycle or too long.
- [import-mapped-second-header](import-mapped-second-header.md): with `--map-column`, an import took a second table's header for a row.
- [import-misaligned-rows](import-misaligned-rows.md): an import took values from the wrong columns of a table of documents.
- [import-moves-and-deletions](import-moves-and-deletions.md): an import deleted live documents, dropped rows and wrote cycles.
- [import-other-ids](import-other-ids.md): an import wrote to other ids than its file named.
- [import-rows-above-header](import-rows-above-header.md): an import dropped the rows above its header.
- [import-skipped-moves](import-skipped-moves.md): a new grant reached a document whose move an import had skipped.
- [import-skipped-narrowings](import-skipped-narrowings.md): an import skipped rows that narrow access.
- [import-stopped-cell](import-stopped-cell.md): one stopped cell failed every import.
- [import-unlisted-descendants](import-unlisted-descendants.md): an import allowed an unlisted document whose chain was overlong.
- [import-withheld-advice](import-withheld-advice.md): an import that withheld rows for a skipped move gave the wrong advice.
- [import-write-order](import-write-order.md): an unfinished or partly rejected import gave access that no state gave.
- [import-block-barrier](import-block-barrier.md): a blocked actor's writes applied after the block's import.
- [import-common-ancestors](import-common-ancestors.md): an import took documents out of a folder's deletion or block.
- [import-group-cycles](import-group-cycles.md): an import wrote cycles and overlong chains of groups.
- [import-keeps-restrictions](import-keeps-restrictions.md): an import without `no_inherit` lifted restrictions.
- [import-ordinary-files](import-ordinary-files.md): an import refused ordinary files.
- [import-partial-cursor](import-partial-cursor.md): an import undid revocations that its cursor did not cover.
- [import-unapplied-narrowings](import-unapplied-narrowings.md): an import widened access after a narrowing had not applied.
- [import-before-upgrade](import-before-upgrade.md): an import failed for good before `cluster upgrade`.
- [temporary-restriction-kept](temporary-restriction-kept.md): a plain move made an import's temporary restriction permanent.

## Audit and reconciliation

- [audit](audit.md): complete results, and locating a tampered leaf.
- [reconcile-cost](reconcile-cost.md): an index of groups and accounts by version, against scans of the log and of the headers.
- [reconcile-covered-position](reconcile-covered-position.md): a cursor that hides no change after any number of incomplete lists.
- [cursor-safety](cursor-safety.md): when a cursor may advance.

Bugs:

- [audit-account-marks](audit-account-marks.md): `audit` passed a deletion without its filter marks.
- [audit-incomplete-archives](audit-incomplete-archives.md): `audit --archive` was wrong both ways.
- [audit-mark-reads](audit-mark-reads.md): every audit read one mark for each deleted account and shard.
- [audit-moved-shard](audit-moved-shard.md): `audit --archive` reported the segments of a moved shard as `dropped`.
- [audit-node-reports](audit-node-reports.md): `audit --archive` passed a lost shard directory, and accused an interrupted backfill.
- [audit-stale-checkpoints](audit-stale-checkpoints.md): an audit without `--state` trusted the segments that a failed audit had verified.
- [audit-unconfirmed-segments](audit-unconfirmed-segments.md): `audit --archive` passed an archive whose loss it could not rule out.
- [reconcile-idle-shard](reconcile-idle-shard.md): a checker's `reconcile` was refused after a change of members.
- [reconcile-omissions](reconcile-omissions.md): `reconcile` omitted changes, and advanced its cursor.
- [reconcile-part-order](reconcile-part-order.md): a split `/v1/reconcile` skipped a change if its first part ran last.
- [reconcile-previous-cursor](reconcile-previous-cursor.md): the cursor of a split or truncated list skipped a change.
- [reconcile-returned-cursors](reconcile-returned-cursors.md): the first cursor of a split `/v1/reconcile` still skipped changes.
- [reconcile-shared-head-file](reconcile-shared-head-file.md): `reconcile` did not outlast an outage beside an agent.
- [reconcile-stray-principals](reconcile-stray-principals.md): `reconcile --principals` skipped an account whose line had stray characters.
- [feed-inherited-changes](feed-inherited-changes.md): `changes` lost what an unlisted document inherits from a listed folder.

## Command line and local clusters

- [process-identity](process-identity.md): finding a node's process, and vouching for it.
- [copied-directories-and-hosts](copied-directories-and-hosts.md): the owner of a runtime directory, and hosts with a majority.
- [local-node-threads](local-node-threads.md): how nodes on one host divide its cores.

Bugs:

- [help-exit-code](help-exit-code.md): an id that starts with `-h` exited with 0.
- [wrong-exit-codes-in-outages](wrong-exit-codes-in-outages.md): two commands exited with 3 although their result was known.
- [refused-admin-credential](refused-admin-credential.md): cluster commands took a refused credential for an outage.
- [isolated-members](isolated-members.md): `cluster restart` stopped a cell whose members could not serve.
- [exit-before-last-thread](exit-before-last-thread.md): a node counted as stopped while its last thread held its ports.
- [port-release-timeout](port-release-timeout.md): a restart gave up on a port after one second.

## Tests, code structure and the manual

- [promise-tests](promise-tests.md): the tests and broken variants of each promise, and of other systems' reported failures.
- [independent-check](independent-check.md): the promises on 20 machines, elections that a slow disk prevented, and tests of gateways, spares, hierarchies, listings, required roles and recovery.
- [independent-verifier](independent-verifier.md): a second verifier as a test of the format pages.
- [simulator](simulator.md): deterministic simulation, and the defects that it found.
- [simulated-write-races](simulated-write-races.md): role changes, cancellations and `revoke_all`, with their hit rates on the faulty client.
- [checked-records](checked-records.md): parents, expiries and suspensions in the simulator and the fault test, and a recovering node that refused them.
- [commit-position-checks](commit-position-checks.md): how the simulator and the model check R1 to R4.
- [fleet-simulation](fleet-simulation.md): the collapse of hedging, credits against a deadline queue, and each mechanism by itself.
- [fleet-calibration](fleet-calibration.md): what the fleet simulator lacked to show the latencies of real machines.
- [fault-test](fault-test.md): an independent check on real processes.
- [fault-test-requirements](fault-test-requirements.md): how the fault test checks R1 to R7, and what it reports on the first release.
- [fault-test-slow-nodes](fault-test-slow-nodes.md): how the fault test slows a node, and which detections it can require on a busy machine.
- [restored-load-tests](restored-load-tests.md): the limits of the load tests that came back, and the defects that they had hidden.
- [weakened-tests](weakened-tests.md): tests that were weakened or deleted, what they hid, and what stands now.
- [intermittent-failures](intermittent-failures.md): five tests that failed by chance, and which causes were confirmed.
- [ci](ci.md): the dependency audit, the parallel test runner, and where the time of `.ci/run` goes.
- [manual-budget](manual-budget.md): how the manual took in new features without growing.
- [import-cycles](import-cycles.md): how the cycles between modules were found and removed.
- [simulated-listings](simulated-listings.md): how the simulator checks listings.

Bugs:

- [checkpoint-wait](checkpoint-wait.md): a test that restarted a node before its checkpoint had committed.
- [fleet-test-seeds](fleet-test-seeds.md): fleet tests that pass only on some seeds.
- [page-file-space-test](page-file-space-test.md): a test of the page file's space failed by chance.
- [repeated-client-tests](repeated-client-tests.md): client tests that repeated until they passed, or proved too little.
- [simulated-vouchers](simulated-vouchers.md): the simulator's random runs never vouched.
- [slow-node-scenarios](slow-node-scenarios.md): the slow-node scenarios failed on a saturated host.
- [unreproduced-leads](unreproduced-leads.md): leads that nobody had reproduced.
- [contradictions](contradictions.md): thirteen contradictions in the manual of 0.2.0.
- [ids-and-offboarding](ids-and-offboarding.md): following the manual leaked or purged documents.
