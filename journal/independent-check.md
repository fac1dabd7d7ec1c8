# The promises on 20 machines

The [fault test](fault-test.md) had run on only one machine. A model that wrote neither the product nor the checker repeated it on VMs, with
3f3ee28 and the first version of `cluster add-cell`, built without LTO. It found no wrong answer, and one failure of availability.

## Method

18 VMs of 2 cores held two and later three cells, three learners and 24 shards. One of 8 cores ran `freshledger-fault-test record` with
1,000 writes/s, 2,000 reads/s, restores, write races, folders, expiries and suspensions. One of 4 cores ran `freshledger-bench herd` with
25 restores/s, and 500 clients with 10,000 checks/s and 1,000 writes/s. The peak was 2.5 times that. Every history was checked against the
logs after the last power loss. The script depends on the VMs' fault injection, so it is not in the repository.

| Gap in the checker | Remedy |
| --- | --- |
| `record` pinned no client to a learner. | It pins one to each. |
| On machines, P5 was checked only if no cell had a majority. | A fault can name isolated nodes and their shards. |
| Nothing showed that a recording holds enough evidence to fail. | `check --self-test` corrupts it in eight ways. On the second history below, each was rejected: P1 to P5, R1, R3, R4, R7 and expiry. |
| It cannot read the histories of 3582383's client. | The script converts them. They have no positions, signers or deadlines, so they show neither R1 to R3 nor the second half of R7. |
| It recomputes no state root beside a fleet. | `audit` did, but with the product's own code. |

## Results

| History | Faults | Calls | Begun without a majority | Violations |
| --- | --- | --- | --- | --- |
| 3582383's client | rolling upgrade of a ledger that 3582383 wrote; a zone paused while versions were mixed | 131,061 | 0 | 0 |
| processes | crashes; a minority and a majority paused; two old or empty disks in each cell, also beside two lagging peers; two wrong clocks in each cell, from -30 to +3 s; a backup; a learner's promotion; `add-cell` with a crash in each cell | 359,728 | 23,303 | 0 |
| machines, without the peak fleet, which failed to start | six slow nodes, each with a zone down for 7 s; minority, one-way and three-way partitions; power loss in a zone, and twice on all nodes | 758,534 | 16,516 | 0 |
| machines, repeated with it | the same | 757,352 | 16,578 | 0 |

The fleet had no wrong answer. At the peak it was overloaded before the first fault, and 43 to 51% of its calls timed out. Whether the nodes
or the generator limited it is unknown, so this run says nothing about latency.

The longest gaps between a shard's answers, in seconds. About 0.15 and 0.4 s come from the workload's own rate.

| Fault | Reads | Writes |
| --- | --- | --- |
| upgrade, promotion, `add-cell`, wrong clocks, or any failed minority | at most 0.17 | at most 0.51 |
| a zone down, and one core | 0.14, 0.16 | 0.50, 0.41 |
| and stops of 30 ms | 0.81, 0.19 | 0.92, 0.55 |
| and 5% loss | 0.30, 0.63 | 0.69, 0.70 |
| and 300 ms of delay | 1.4, 1.8 | 2.4, 4.2 |
| and 100 ms on each disk operation | **6.6, 4.0** | **7.5, 7.6** |
| and a hung disk, which may stop the cell | 7.4, 7.4 | 8.0, 8.1 |

At the end of the fault, no node reported itself slow for one of its two cores or for loss, nor for the stops at the peak.

These held through the command line:

- Heads, cursors and a proof of 3582383 stay valid. Its client is told to upgrade for a parent, an expiry or a suspension.
- A checker, a reader and a writer have exactly their roles in seven commands, and a revoked credential is refused after 1 s.
- After a rollback of all disks, a client with a newer head fences the shard on all five members, also across a reboot. With `--no-fork-report` it does not.
- A backup from before the promotion and the move restores. A flipped bit is refused. A client within the backup continues; one beyond it exits with 4 and fences nothing.

## Elections that a slow disk prevented

With 100 ms on each operation, a WAL sync took 400 ms, and a vote up to 800 ms. With a zone down every election needs that vote, but the two fast
nodes began a new term after about 300 ms. So up to half of the shards had no leader, and seven of 24 got none until the zone returned. The
fault test had missed it, because its scenario requires a write to only one document.

An election in progress now also waits for twice the sync delay that the fastest majority reports. That alone was not enough: a deterministic test showed
that leaders kept returning shards to the slow node, which counts as fit while every majority needs it, and loses the election after the transfer
times out. Now only an urgent transfer goes to a slow member. The guess that every shard then needs one term was wrong; 2 of 20 need a sync longer.
`election_waits_for_a_slow_sync_that_every_majority_needs` requires a commit on every shard in each sync from the fifth on. The next section has its results on machines.

## The repetition on d12c18c

Another model, which wrote none of the code, ran the same faults, rates and limits twice on d12c18c. Each pass had 25 fault intervals.
There was no violation, wrong answer, unexpected fence or panic. The checker rejected all eight corrupted histories, and every command-line check held.
After `add-cell`, the client of 3582383 is told to upgrade. Each pair of numbers is the first and the second pass.

| History | Calls | Begun without a majority | Violations |
| --- | --- | --- | --- |
| 3582383's client | 130,846; 130,720 | 0; 0 | 0; 0 |
| processes | 397,015; 376,163 | 23,532; 23,160 | 0; 0 |
| machines | 763,344; 759,169 | 16,686; 16,228 | 0; 0 |

| Longest gap, in seconds | Reads | Writes |
| --- | --- | --- |
| upgrade, promotion, `add-cell`, wrong clocks, or any failed minority | at most 0.18 | at most 0.52 |
| a zone down, and one core, stops of 30 ms or 5% loss | at most 0.59 | at most 0.74 |
| and 300 ms of delay | 2.5, 1.5 | 3.7, 3.0 |
| and 100 ms on each disk operation, which must stay under 5 s | **1.4, 1.6** | **2.2, 2.9** |
| and a hung disk, which may stop the cell | 7.4, 7.6 | 8.0, 8.1 |
| no majority: pauses, lost disks beside lagging peers, a three-way partition, or power loss on all nodes | at most 5.7 | at most 6.0 |

In the first pass, the peak fleet exceeded its timeout of 10 s in 17% of its restores, 81% of its checks and 76% of its writes. No check
completed in time for 63 s. The fleet that followed on the same VM failed in 9% of its calls, all in its first 40 s, and the one beside the process faults in two calls.
The generator had used 318 CPU seconds on four cores for 98 s of load, while four sampled nodes used at most about half a core each.

The second pass therefore generated the same rates on two VMs of 8 cores. That took 492 CPU seconds, which is more than four cores have in 98 s.
The peak fleet's medians were 53 to 73 ms. Of its 516,151 calls, 385 failed: 384 around the hung disk, and one as the 300 ms delay began.
The other fleets had no failure. So the generator was the limit, although the second pass's VMs were also faster: the median write during the upgrade took 22 ms instead of 33 ms.

Two weaknesses remain with a zone down. Beside the slow disk, the delay or 5% loss, the median restore took 2.4 to 3.1 s.
The sampled node with loss still did not report itself slow.

These passes did not run `cluster restore --rehearse`, or the old client's check of an account whose suspension had ended. The following list applies to them too.

## Not checked

- Lying nodes and altered messages, and so most of R3, R5 and R6. No corruption in the self-test covers R2. [Other tests](promise-tests.md) do.
- Corrupt or full disks, archives and S3, `vouch`, certificate renewal, `cluster restart --command`, systemd and containers.
- The agent, `import`, `changes --follow`, alerts, the client of format 2, a wrong clock on a client, and every figure for speed or capacity.
- A power loss or a partition during a move, which took 5 s. A power loss here drops unsynced writes, but tears no block.

## Gateways, spares and hierarchies

An independent model tested release builds up to 9397553c through the CLI and the agent, on one overloaded machine, with a network namespace for each
host in the fault runs. It found no wrong answer, no lost write and no crash. Its scripts are not in the repository.

| Check | Size | Violations |
| --- | --- | --- |
| Checks against a sequential model with nested groups, restrictions, blocks, suspensions and `decision_only`, also from a client's oldest backup. Voters, spares and gateways were killed, paused, cut off, emptied and rolled back, also during promotions and `add-cell`. Two of six runs began with an online upgrade from 0.3.0. | 552,740 checks, 53,008 writes, 54 replacements | 0 |
| Concurrent moves and deletions in those runs (R8) | 729 trees | 0 |
| Seven cycles of writes whose path never exists at once (R4), live and in 16 restored backups that were made meanwhile | 15,360 and 672 checks | 0 |

Single scenarios covered restores after promotions, two retired voters beside two old disks, spares that hold a lost write, revoked credentials,
nearly full disks, a return to 0.3.0, copies of the cluster directory, and mistaken commands. A rollback of all hosts, as a control, made the checker report
forks; no control produced a wrong decision.

| Find | State at 9397553c |
| --- | --- |
| After `cluster upgrade`, a client of 0.3.0 reported a malformed handshake instead of its age. | Fixed. It still waits for its timeout. |
| Before it, `block` and `--no-inherit` had an unknown outcome. | Fixed. |
| If the cells cannot reach each other, most calls through voters' gateways fail, although the client reaches every node. 0.3.0 answers them. | The ports are documented. With four cells, 15 of 16 checks failed. |
| A gateway that is down while all voters of its manifest are replaced stays `isolated`. A warm spare stays unready until a cell claims it. | Not repeated. |
| A cell that missed a `remove-spare` promotes that host. The command warns once, and `cluster status` shows nothing. | Not repeated. |
| Through a gateway, 1,000 checks under three folders of 256 groups took 13 s, or partly timed out at 20 s, against 5 to 6 s in 0.3.0. | Since improved to 1.3 times the direct route, which equals 0.3.0. |

Not checked: nodes and gateways that lie (R9), hung or slow disks, wrong clocks, exhausted tokens, archives and S3, `seeds`, alerts,
fault runs with more than three cells, and capacity. The checker accepts any denial that overlaps two or more writes, and verifies no proof itself.

## Listings, required roles and recovery

An independent model tested debug builds from 82613f6e to 5fbd1cbd, as processes on one busy machine, with one to four cells. Its checker gives each record
the values that it can have had during a call, from the log's order and the writes' times. A listing must have every item with an unchanged path, and no item without a possible one.
The checker reported all of six corruptions of a record: three omissions, a duplicate, a dropped revocation and a stale listing.

| Check | Size | Violations |
| --- | --- | --- |
| The four listings and AuthZEN's search under writes, with each page on a random agent. Most runs killed, paused, cut off or emptied nodes. | 29,582 listings, 77,961 pages, 18 replacements | 0 |
| Online upgrades from 0.3.0 with kills during the command; one had a moved shard, a replaced member, a learner and archived segments | 4, of up to 578,298 leaves | 0 |
| Kills of all five nodes under bulk writes, with a checkpoint each second, emptied disks and corrupted files, and then `audit --state` | 33 kills, 1.37 million leaves | 0 |
| Recoveries and restores, each followed by listings, checks and an audit | 13 and 10 | 0 |
| An actor who writes while she loses her role in one of 14 ways, with paused nodes and agents | 344 trials | 3, see below |
| Page tokens with one altered byte and a valid checksum | 1,254 | 0 |

The checker's first reports made it accept three things: `list-children` omits a deleted child, and one whose trash changes meanwhile, and `--shared` judged expiries at its first page.
Two recoveries from only a spare lost acknowledged writes, all after the position that the preview printed.

| Find | State at 5fbd1cbd |
| --- | --- |
| `revoke-all --require-role` revoked its actor's own path and then failed. It left 1,501 of 2,501 grants, and its repetition was rejected. | Fixed in 4d1aebe9. |
| A write whose check found an ancestor's grant applied after the revocation of its actor's grant on the document, in 3 of 10 trials. | Fixed in 4d1aebe9; 0 of 41 since. |
| Since that commit, `revoke-all --require-role` continues after a block of its actor has returned, and revokes later grants: after 0.5 s, or 3 s with a paused agent. | Fixed in `a3f46f8e`. The script then showed no write after the block, in three trials. |
| A repeated `cluster recover --yes` does not resume an interrupted indexing, and asks to stop the nodes. | The runbook names `cluster upgrade`. The error is unchanged. |
| The manual omitted that `list-children` skips deleted children. | Documented. |

Not checked: power loss, nodes and gateways that lie (R9), wrong clocks, hung or full disks, S3, `survey` on real hosts, a recovery during a move, and capacity.
The checker verifies no proof itself, and does not require an item's records to have held at one instant (R4).

## The promises of release 0.4.0

An independent model wrote [a check](../experiments/promise-check) from the project's requirements, the manual and the agent's OpenAPI description. It read neither the
product's source nor its safety arguments in this journal. The check is meant to be repeated on each release's last commit.

### Promises and rules

The ids of the first seven rows are those of the [protocol](../docs/internals/protocol.md). The others name the manual's promises in the check's output.

| Id | Promise | Rule |
| --- | --- | --- |
| P1, R6 | An acknowledged write survives, and only a certificate acknowledges it. | After a reboot of all nodes, the log has the receipt's leaf, with the call's content and below the receipt's head. |
| P2, P4, R5 | A read reflects every acknowledged write, and no decision is cached. | An allow has a possible path. A denial or a lower role has no path that held during the whole call. |
| P3 | No fork and no rollback. | Heads of one size are equal, none exceeds the final log, and `audit` accepts the head files of the agents. |
| P5 | No answer without a majority. | No call that lies within a cell's outage returns a head of that cell. |
| R1 to R3 | A head has every write that a majority had applied, acknowledged or not. | No size is below one that any earlier call returned, also beside lagging minorities and old disks. |
| R4 | An allow's records held at one instant. | The intervals of time and of log sizes of all records on one path intersect. |
| R7 to R9 | No late widening, deletions are final, and gateways forge nothing. | No widening follows a narrowing that began after its deadline. A document that was reported as deleted, or was below a deleted folder, stays deleted. All rules hold beside a gateway that lies. |
| W1 | Deletion, trash, suspension, blocks, restrictions and expiry decide in the manual's order. | Each decision's reason was possible during the call. |
| W5, W7, W8, G2 | A write is atomic, applies at most once, and has no effect if refused. An `acl` is one version. | A replay of the log gives each outcome, and each `acl` at its size. |
| W10 | `revoke-all` leaves no earlier grant. | No grant is unchanged across the call. |
| LS1 to LS3 | The four listings are fresh, complete and without repetitions, and they end. | Each item was possible during its page. Each item with an unchanged path is present. |
| A1, A2 | `--require-role` needs the role, and its loss stops the actor within the manual's bounds. | The role was possible within 650 ms before the leaf. No leaf follows the bound, for seven ways to lose it. |
| C2, C3, H1, H2 | A cell serves without a zone, recovers, replaces voters by spares, and spreads again. | Each happens within a timeout of 30 to 150 s. |
| G1, I1, U8, crash | An outage is no decision, exit codes are as listed, and `audit` passes. | Also, no verification fails among honest nodes, and no process exits or panics. |

The manual also promises things about imports, `reconcile`, `changes`, credentials, backups, archives, overload and speed. This check has no rule for those.

### Method

Every node and client host has a network namespace. Three agents, agents that start from an old backup, and the CLI send about 20 streams of calls. Each write has a unique actor, which
locates it in the final log. The log's order, and the sizes that all calls returned, bound the time at which each leaf took effect. One evaluator then answers whether a path was possible at one instant,
possible at separate instants, or certain. The streams are:

- random writes on 36 documents, 8 nested groups and 6 users, with expiries of up to 3 s, and deadlines from 20 ms;
- three paths of ten records, of which one is broken before another is restored;
- three moves that race one or two deletions, and an actor who writes while she loses her role;
- hierarchies with 16 levels of groups, 60 of folders and 150 group grants, and listings with two writes after each page.

Two controls show that the check can fail. Every passing run corrupts its own history in 28 ways, each on up to 200 records, and fails unless the rules report each way. And a real rollback of all
five disks must be reported: one gave 992 lost writes, 742 stale allows and 2,023 stale heads.

### Results

No fault run showed a wrong answer, a lost write, a stalled cell or a crash. The three complete runs used four cores of a busy machine, for about seven minutes each. They included an older
history check by another model, which adds wrong clocks, corrupt disks, learners, `import`, `reconcile` and `changes`. It passed too, with a patch that accepts the index leaves, `has_departures` and partial batches of format 5.

| Commit | Build | Seed | Acknowledged writes | Decisions | Complete listings | Deletion races | Replacements | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 902f1a09 | release | 21 | 115,019 | 142,973 | 6,797 | 399 | 12 | 0 |
| ae4f19fa | debug | 61 | 114,560 | 137,017 | 5,879 | 273 | 17 | 0 |
| de0adda9 | debug | 71 | 150,927 | 184,513 | 9,051 | 487 | 18 | 0 |

The last had 35 old and 14 empty disks, eight stops of all nodes, and an upgrade that was interrupted four times. In 7,368 of its denials, each record of a path was possible during the call, but never all at once.

The first version of one rule was wrong. It forbade any move after an ancestor's deletion, but a move in flight may end within the deleted folder. The rule now requires that the document stays deleted.
The run on ae4f19fa failed only because no `acl` happened to read a restricted document; that count now uses decisions. Clients choose voters as gateways too, so two mock gateways injected only 13 faults in 40 s. The scenario now has nine.

Single scripts, which are not in the repository, found no wrong answer in these cases:

- moves below a deleted folder in a cycle or 1,800 levels up, groups 14 to 19 levels up, and equal ids of different kinds;
- an expiry on each edge of a path, for a client whose clock is an hour slow, and revoked credentials beside a gateway;
- 758 altered or replayed requests and responses between the CLI and a gateway;
- 34 calls after a recovery had lost a move out of a deleted folder, also after `cluster replace`, `add-cell` and a restore.

| Find | State |
| --- | --- |
| Below a trashed folder, an `untrash` that changed nothing let a write with `--require-role` grant access, or move the document out. | Fixed in 73e3160a. |
| Before `cluster recover --confirm`, `list-children` of a deleted folder listed a document whose move out was lost. The manual purges folders that way. | Fixed in 697eac6f. |
| `document-status` says `active` if the deleted ancestor is over 100 levels up. Checks deny the document, and a move is refused as deleted. | Reported, and not repeated since 902f1a09. |

The check was repeated on a release build of `923030d2`, the release's last change of the product, with the new seed 4077. All nine scenarios, the rollback control, the gateway probe and the older history check passed.
The scenarios had 260,464 acknowledged writes, 464,433 decisions and 19,854 complete listings, and no violation.

### Blind spots

- The check verifies no signature or proof itself, and relies on the clients and `audit`. It sees R2 and R3 only by their effects, and no voter or spare lies.
- The mock gateway changes bytes and replays frames. It builds no valid proof of other records, so it cannot test that anchors are bound to their round.
- Disks are in memory, so no fault drops an unsynced write, and none is slow, full or corrupt. The network has losses but no delay, because the kernel lacked `netem`.
- All clocks in the fault runs are right. No stream uses links, `if_version`, AuthZEN or learners.
- A call that overlaps writes accepts several answers. So the rules missed 17% of the denials that the last run corrupted into allows.
- The load is a few hundred writes per second, on at most four cells.
