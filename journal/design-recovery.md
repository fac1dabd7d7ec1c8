# Design: one recovery

Not built: [a simpler design](one-recovery.md) replaced it. It includes the corrections of [two reviews](design-reviews.md). It needs [membership in the log](design-membership.md), and the [removal of the account filter](design-hierarchies.md), which states R8. R9 is in [gateways](design-gateways.md). The other promises are in [the protocol](../docs/internals/protocol.md).

## Problem

A cell that has lost acknowledged writes resumes with its old keys and epoch. No node can then tell a head of the discarded history from evidence of a new rollback. Fence records, resets, lossy vouchers, second seals and deferred entries each patch a part of that. Ten of the README's known issues concern these recoveries, and a simulator seed fails in one. An independent model estimated that one procedure deletes 1,100 lines, and the reset's handling in 26 files.

**Required:** whatever may lose a write starts a new root-signed generation of that cell, with new keys. The other cells keep running. A fence is final.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Resets, as today | the above | |
| Restore every cell | The healthy cells stop. | [Rejected before](lossy-recoveries.md), and why resets exist. |
| Rebuild one cell from its log on the operator's machine | It replays and ships 30 billion leaves. | Kept only for backups. |
| **New keys on the surviving disks, from root-signed heads** | One local WAL replay, and a snapshot for each bad disk | Chosen. |

One cell could not recover alone while it held marks of other cells' accounts. Now only revoked credentials, removed hosts, reverse records and chains of parents span cells. CCF also [recovers as a new service](https://microsoft.github.io/CCF/release/5.x/operations/recovery.html) with a new identity; here the root key spares clients a new trust anchor.

## Records of format 5

```
Survey     = { node, is_fenced, links, shards: Vec<{ head: Head, term, raft_index, committed_size, log_roots, has_state: bool }> }
Generation = { cluster_id, cell: u32, epoch: u64, manifest_version, members: [Member; 5], heads: Vec<Head>,
               revoked_credentials: Vec<u32>, removed_hosts: Vec<u32> }        root key signs
Link                 += Generation(Signed<Generation>)
Command, LeafContent += Generation(Signed<Generation>)
WriteBody            += ConfirmRecovery(shard, generation)                      needs an admin
Write                += base_generation: Option<u32>                            omitted if 0
```

An epoch's bits from 20 on are its generation, so it stays below 2^53, which JSON readers hold exactly. A *shard's* generation is that of its last `Generation` leaf, and a move does not change it. A new one is above every known generation, and at least the Unix time in seconds, so an outdated directory is unlikely to repeat one. Its link supersedes all links of lower generations, including those that only lost disks knew, and no later manifest lowers a cell's generation.

The `Generation` leaf applies only at exactly its shard's head. It has the newest format, even on disks from before the activation. In one step it sets the epoch and the members, activates them, clears a pending transition or hold, revokes the credentials, removes the hosts, and marks the shard *unconfirmed*. Lists that exceed a leaf fill further leaves of the same Raft entry.

## The procedure

`cluster recover --dir DIR --cell N [--yes]` resumes from a file of its progress.

1. **Stop** the cell's members and spares. The command asks every cell and enrolled host for links and claims, since the surviving disks may predate a replacement. It refuses while a host of the cell answers, or while one of them or an empty spare is silent and not named by `--destroyed`.
2. **Survey.** On each surviving disk, `node survey` applies the whole WAL to a separate checkpoint, and writes a `Survey`. On loopback the command runs it.
3. **Choose** for each shard the head with the highest generation, term and Raft index. If another survey's committed prefix, the last backup's head or the admin's is not a prefix of it, or a disk is fenced, the operator must name the disks with `--from-nodes`. Without `--yes`, the command prints the heads, their times and what is known to be lost, and exits with 2.
4. **Collect** revoked credentials and removed hosts from the directory, the surveys and every other cell that answers. Name those that do not.
5. **Sign.** Destroy every old key of the cell's hosts, unused identities included. Write new ones, and the link.
6. **Start.** A member keeps a shard's store only if it has the signed head, and otherwise fetches it from one that does. It starts a new WAL, and applies the leaf. Like any first start, this needs all five nodes, or a voucher. They archive under a new prefix, and read the complete segments below the head from the old one.
7. **Publish** the link to the other cells and gateways, repeat the revocations of cells that step 4 missed, and run the index's backfill.

The operator then repeats the narrowings and moves since the printed time, as after a [partial restore](partial-restore-parents.md), and ends with `cluster recover --confirm`. That needs step 7's `BeginIndex` on every shard.
A lost move can leave a live document below a folder that another cell has deleted, and an application purges what is reported as deleted. So an inherited deletion or trash has a further **witness** for each link whose head has a generation above 0: its shard's mark, which starts at the `ConfirmRecovery` leaf. The interval rule then repeats a link that was read before the confirmation. This holds for checks, saved proofs, `reconcile` and a move's refusal.
While a mark is unconfirmed, a check denies and a move is refused with `parent_uncertain`. `reconcile` lists the document as `uncertain` and does not advance its cursor, since the deletion may be real.

`cluster restore` builds the stores from a backup, and then signs the same link for each cell. It resolves uncertain parents as today, so it confirms at once, except a shard that is unconfirmed in the backup. It therefore activates the format, even for an older backup, and the changelog must say that this refuses older clients.

**During a move**, or while any cell has a hold, the command also signs a manifest. In the copy phase, that cancels the move. In the handover, it completes the move, and the sources and the new cell are stopped, surveyed and recovered together, because either side may hold a shard's newest head.

## Safety

The loss itself breaks P1 to P4 for the lost writes, and only the root key can accept that. From the leaf on, every promise holds as in a new cluster with that log. P5 holds throughout, since nobody signs before the leaf.

- **The old generation cannot certify.** Its keys are destroyed, and a client with the link refuses its epochs. No old quorum hands over, so the operator's `--destroyed` must be true for at least three members of each old configuration. This is no automatic takeover after silence.
- **Old evidence fences nothing**, because evidence and gateways' anchors count only in the shard's current generation. A client that holds a lost head still fails with exit 4.
- **A fence is final.** Other disks that start with the old keys are the old generation, and any head that they lack fences them again.
- **R7, R8.** The duplicate window survives with the log. Lost revocations and deletions are a part of the stated loss. A base from the lost history could pass for a current one. So a write names the generation of its base's head, and the state machine adds no leaf if that is below the shard's. A lost `Departure` record may belong to a `Move` that is still on its way to another cell. `BeginIndex` rejects that, so R8 holds again only from the confirmation.
- **R4, R5, R6, R9** do not change. Every shard's reverse index counts as incomplete for a client with the link, and so causes no denial.

A voucher remains only for a cold start in which three undamaged disks answer. Three rolled-back disks after a reboot stay undetectable until a client or a backup shows a later head.

## Upgrade and deletions

`cluster upgrade` refuses while a cell is fenced or has a pending reset. Existing epochs are generation 0. Old reset leaves still replay, and their stored bound still excuses old evidence. Until the activation, a lossy recovery uses release 0.3.0's program, and the new one refuses to start on a fence record or a pending reset.

Delete `consensus/{resets,fence_record}.rs`, `moves/{second_seal,lost_activation,deferred_entries}.rs`, `server/src/fence_file.rs`, the lossy branches of `recovery.rs` and `voucher.rs`, `vouch --accept-data-loss`, and the five artificial epochs in `backup/generation.rs`.

## Checks and build order

The simulator's runs that lose three disks call this procedure, also during replacements and moves. Invariants: every promise from the signed heads on; no write is lost that a surveyed disk held on the chosen history; no old head fences the new generation; no collected revocation is lost; no document that never had a deleted ancestor is reported as deleted before the confirmation. Broken variants: `RecoveryKeepsKeys`, `GenerationAtOtherHead`, `EvidenceFromOldGeneration`, `OldLinkAfterGeneration`, `LostCredentialRevocation`, `IndexStaysComplete`, `BaseOfOldGeneration`, `DeletedDespiteUnconfirmedShard`, `LinkReadBeforeConfirmation`, `RestoreConfirmsRecovery`, `MoveAfterLostDeparture`.

1. The link and the leaf, unreachable: `protocol/src/chain.rs`, `state_machine/membership.rs`, `verifier/src/{manifest,fork}.rs`.
2. In parallel, the survey and the start: `server/src/shards/shard_builder.rs`, `server/src/promotion.rs`, `cli/src/commands/node.rs`.
3. In parallel, the simulator's `voucher_run.rs`.
4. The command, whole, in a new `cluster/src/recover.rs`; then `backup/{generation,restore}.rs`.
5. The deletions and the runbook. The tests of known recoveries become ordinary tests.
