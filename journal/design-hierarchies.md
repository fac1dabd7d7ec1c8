# Design: nested groups, blocks and final deletion

Built, with the differences that [hierarchy-records](hierarchy-records.md) and [hierarchy-checks](hierarchy-checks.md) list. It includes the corrections of [two reviews](design-reviews.md). Figures marked *counted* are computed, not measured. P1 to P5 and R1 to R7 are in [the protocol](../docs/internals/protocol.md), and R9 is in [gateways](design-gateways.md).
**R4** now covers each edge between groups, and the absence of a block. **R8** is new: once an ancestor's deletion is acknowledged, or any call has reported a document as deleted, no move revives it, except by an admin's explicit override.

## Problem

Groups do not nest, a page cannot be restricted inside a shared folder, and an account cannot be removed from one workspace. A move that races its folder's deletion revives the document. We need 16 levels of groups with several parents and expiring edges, and 100 ancestors.

| | 0.3.0 | Required | This design, counted |
| --- | --- | --- | --- |
| A client's trips after TLS, at p99 | up to 5 | 2 | 1, through a gateway |
| A direct viewer's decision beside 256 groups, against none | 125x, 91 KB | 1.5x | 1.05x: one more hash |
| A denial, as a group grows from 100 to 10,000 subgroups | refused | 1.2x | 1x |
| A restore with half of the documents in folders | 434 KB | 1.25 times the bound | the bound is about 385 KB |
| A check with 10% of the accounts deleted, against none | 2.3x | 1.1x | 1.1x in hierarchies; **1.4x on flat data** |
| 50,000 suspensions, against revocations | never end | 2x | 1x: one leaf each, not 130 |

## Options

A path in a state tree takes about 580 bytes at 50 million records, and 820 at 10 billion.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A denial with nested groups | Going down: 10,000 paths. Flattening: a removal is acknowledged before its effect. Moving the edge to the member: `remove-all`, `if_version` and R7 lose their object. | Go up through a **superset** on the member's shard: one path for each group above the user. |
| Where an account's superset is | Beside its status. Most accounts then have a record, which adds 7 hashes to every check. | In its own subtree, which only such denials read. |
| The start of "not blocked" | The document's version or last unblock: two busy folders starve a check. | An unblock leaves a record for that account. |
| R8 | Reading the chain before the move: a deletion can be reported in between. Marking all descendants: unbounded. A pending move in the document's header: it can commit after the deletion was acknowledged. | The mover first writes a record to each ancestor that could make it a revival. |
| The account filter | Keeping it. It [saves](account-filter.md) a restore 1.11 times the bytes, and must gain 1.3 times in p99 to stay. | Remove it, after one comparison through a gateway. |

We found no design that avoids the flat miss. Proving absence among 62,500 deleted accounts of a shard takes about 450 uncached bytes, beside 1,250. A record for every account would meet the ratio only by enlarging the control.

## Records

These extend format 5 while it is unreleased. Afterward they need two new versions, activated in turn, for which "format 5" then stands in these designs. Its leaf rewrites its object's header in this form, and removes the untrash record. Older headers stay valid.

```
Header  = { status + 128: u8, last_leaf_index, version, link_index: Option<u64>,
            flags: has_blocks | has_subgroups | is_restricted,
            parent: Option<Id> }
Block   = { principal, is_blocked: bool, changed_index: u64 }    document, section 3, by principal
Reverse = { target: Id, written_index: u64 }                     section 4, by the group's digest
Departure = Reverse                                              ancestor, section 6, by the moving document's digest
IndexState = { begin_index: u64, generations: Hash, Building(id: [16]) | Complete }    kind 7, one for each shard
```

- `link_index` is the last leaf that changed the parent or `is_restricted`, or untrashed the document. On conversion it is the old version. An unconverted header, read alone, starts at its version.
- `has_blocks` and `has_subgroups` are never cleared. While one is unset, the fact needs no read and has no start.
- A subgroup is an `Entry` in section 1 of its parent group, with `added_index` and expiry like any member.
- A group's `Reverse` records are in its own object, and share the path of its edges. An account's are in kind 6, under the account's digest.
- An account's header alone holds its status. Only a suspension, resumption or deletion changes its version, which is its start.

```
DocumentChange += Block(Principal) | Unblock(Principal) | ConfirmParent
                | Move { parent: Option<NewParent>, is_restricted: bool, is_override: bool }
GroupChange    += Join(Principal, Option<Time>) | ConfirmAbsent(Principal)
WriteBody      += Reverse { owner, section, add: Vec<Id>, prune: Vec<(Id, written_index)> }
                | Depart { ancestor: Id, parent: Option<Id>, documents: Vec<Id> }
                | BeginIndex(shard, id, generations) | CompleteIndex(shard, id)
Rejection      += HasDepartures | ParentChanged | Contended | Present
Read           += Block(Object, Position) | Reverse(Object, section, start, limit)
```

`Join` replaces `Add` and `AddUntil`, and `Move` replaces `SetParent` and `ClearParent`. The old changes add no new leaf after their shard's first `BeginIndex`; a retry still gets its first outcome. A `Reverse` or `Depart` write touches no header. An override and the index's two writes need an admin. For R7, a block is a removal and its own key; an unblock widens; a `Move` does both. A deletion drops blocks too, so a `Block` read includes the header, and **proves an absence only if that header is not deleted**. A `Reverse` read includes its shard's `IndexState`, so both are from one head.

## Evaluation

[hierarchy-checks](hierarchy-checks.md) has what was built, where it differs, and the measurements.

`evaluate_check` stays one pure function. `Goals` gains a sufficient role, for `--decision-only` and AuthZEN. A chain then accepts a `Header` read in place of `Access`, and `AccessPath` holds a list of edges. `list_early_reads` becomes linear, by the latest start of each shard.

1. Follow the chain to its root. A cycle or more than 100 ancestors denies.
2. A deleted ancestor gives `deleted`. Then come the trash, the account, and a block on any document of the chain.
3. Grants count up to and including the first restricted document.
4. **An allow** needs each document's header and any block record, the account, one grant, and at most 16 edges from the account to the grantee. Each is an `Entry` or `Header` read, so other grants cost nothing. All enter the interval rule.
5. **A denial, or "no higher role"**, needs `Access` on the granting documents, and excludes each sufficient group. A group without subgroups is excluded by the user's absent entry, as today. Otherwise the evaluator needs the user's *closure*: the `Reverse` records of the account and of each group above it, breadth first, to 16 levels. A sufficient group in the closure is excluded only if every path to it has a proven absent or expired edge.

The evaluator accepts whichever proof it is given. The untrusted planner tries the closure if a group has subgroups or there are more than four groups. A batch reads each closure once. Visiting each group once ends a cycle.

If an index on the way is incomplete, or the closure exceeds 4,096 groups, the check goes down from the grants through at most 1,024 groups. Beyond that it fails with an error that names the limit, and never denies. The client refuses an edge that it sees form a cycle or exceed 16 levels. A result lists the folders and groups of its witnesses.

## The superset

The invariant: **while an edge exists, so does its `Reverse` record.**

| Operation | Steps, each acknowledged before the next |
| --- | --- |
| Add | Choose the group's base. Write `Reverse.add`, which always renews `written_index`. Write `Join` on **that** base. A reissue repeats all three. |
| Remove | Write `Remove`, as today. It needs only the group's cell. |
| Prune, afterward and optional | Read `written_index`. Write `ConfirmAbsent`, which is rejected if the edge exists, and otherwise counts as a write to its key. Write `Reverse.prune`, which applies only at that index, on the base of that read. |

If the adder's record preceded the pruner's read, then its base precedes `ConfirmAbsent`. Its `Join` is either earlier, and stops the pruner, or later, and R7 rejects it. Otherwise the record has a new index and stays. No clock is involved. A writer that skips the record can cause a denial, never an allow, and `audit` reports it.

**Backfill.** Once every shard has certified format 5, `cluster upgrade` writes `BeginIndex` with a random id to every shard. From then on a `Join` or a `Move` with an older base is `StaleBase`. It lists all groups, writes their members' records, and sends `CompleteIndex`, which counts only for the current id. A file holds its position, so it resumes. A shard without `IndexState` is incomplete, and `init` writes a complete one. A [recovery](design-recovery.md) can bring back an edge whose record another cell has pruned. So `generations` hashes every shard's generation, an index counts as complete only if that equals the reader's, and a recovery repeats the backfill.

## Moves

A document without a parent, or one that keeps its parent, takes one `Move`, whose base is the head of that read. Otherwise:

1. Read the old and the new chain, as [today's guard](final-deletions.md) does. A deleted document on either refuses the move. The base is the head of the document's read. A chain ends before the moving document or a repeated one, so that a move can end a cycle.
2. Write `Depart`, in parallel, to the smaller of two sets: **the whole old chain**, or **both chains below their lowest common ancestor**, if they have one. It always renews `written_index`. It is rejected if that ancestor is deleted, or its parent is not the one that step 1 read. A rejection proves nothing about the moving document, and causes a reissue.
3. After all their certificates, write `Move` on **that** base. A reissue repeats all three steps.
4. If the `Move` was not rejected, prune the records at the indexes of **this attempt's own receipts**. That is optional. After a rejection, prune as below.

**A document with a `Departure` record rejects its deletion and any change of its parent**, as `HasDepartures`. The write pipeline then prunes each record as in the superset: it reads `written_index`, writes `ConfirmParent` to the moving document, prunes at that index, and reissues its write; a move first waits a random time, since two can abort each other. `ConfirmParent` changes nothing and is no narrowing, but counts as a write to the parent's key, so R7 rejects every earlier attempt to move. Its rejection as `DocumentDeleted` confirms too, and no other does. In step 4 the applied `Move` has that effect.
For 1 s of leaf time after `HasDepartures`, the document rejects `Depart` as `Contended`, so moves cannot starve a deletion. No promise depends on that second.

**Only the mover commits, and any writer may abort.** No record holds the destination. So the mover's deadline, `if_version` and required role cover the move.

A move takes one more round trip, and two more leaves for each record, which a batch shares. That is three leaves into a subfolder and five to a sibling folder, at any depth, and at most seven below three ancestors. A deletion that meets a record needs the moving document's cell. A trash never does. `--override-deletion` omits the refusal and step 2. `cluster restore` drops every `Departure` record before its own moves and deletions, which its new generations make safe.

**A move can still delete its document.** If the new chain has no records, a deletion there can be acknowledged before a delayed `Move` arrives. R8 permits that. Records on every new chain would prevent it, and concurrent cycles too, but would triple the leaves of a new document, or more.

## Safety

**R8.** A `Move` applies only if none of its records was pruned, by the superset's argument. Each record proved its ancestor's status and parent, and has kept both since. So at the instant of a `Move`, either the old chain has no deleted document, or both chains lead through live documents to the same ancestor. A document whose chain reaches a deleted one therefore always will, whether or not the deletion was acknowledged. A check reports `deleted` only if the interval rule shows such an instant. Nodes cannot verify step 2; a writer is trusted with it, as with a grant.

**R4, P2, P4.** Every fact of an allow has a start: `link_index`, `added_index`, `changed_index`, the account's version, or none. Unrelated writes move none of them, so a busy folder or group starves no check; only an entry of format 1 still starts at its object's version. An allow never rests on a `Reverse` record, so a removal takes effect with its own leaf. A path that held throughout a call is in the closure, so a denial is as fresh as today.

**R7** covers the new widenings by the existing rules. **P1, P3, P5, R1 to R3, R5, R6 and R9** are untouched: these are ordinary records under ordinary certificates.

Of the known wrong designs, this touches three. *Parallel reads* pass the interval rule. A *reissued write* repeats its reverse and departure records. Nothing is *flattened in the background*. The other six concern certification and membership, which do not change.

## Bytes

An inherited allow takes about 6.5 paths: the document, three ancestors, the account and one or two groups. The bound above is the [360 KB with the filter](folder-costs.md), plus 22 KB of accounts. Build minimal witnesses, shared within a call. [The comparison](hierarchy-bytes.md) kept them, and neither of two other designs. It was with a client's cache of verified nodes, counted at 5%, and with a key that keeps a workspace in one subtree, counted at 1.8 times fewer hashes. That key changes ids and concentrates load, so it stays an experiment unless links limit the benchmark.

`--dataset hierarchy` derives every record and answer from the seed. 90% of its documents are in folders, 3 deep on average and up to 20, and most of their checks inherit. 30% of its groups are nested, up to 8 levels. The largest has 500,000 members and 10,000 subgroups, and 5% of the accounts are deleted.

## Upgrade and deletions

New checks always read the account's header, which is right in every format. From the activation's first version on, **every** leaf leaves its shard's filter incomplete and `Raise` has no effect, so no node can prove an absent mark to an old client, even after a restore or a recovery. New writes, unmarked deletions and the limit of 100 wait for its second step, which follows the first on every shard. R8 holds from the last shard's `BeginIndex`. **A chain of 17 to 100 ancestors stops denying then**, which the changelog must say. Before that, deletions still mark, and moves do only step 1.

Delete the filter's activation and command, `filter_cache.rs`, the `Mark` and `Accounts` reads of current clients, the filter's hints and declared values, `filter_races.rs`, and `import`'s `account_throttle.rs`. Keep what replays old leaves and verifies old saved proofs, and the marks of an unactivated cluster.

## Model check and simulator

Compare the evaluator with a naive model on random graphs and interleavings, including a path whose edges never coexist. Add exhaustive models of two adders, a remover and a pruner, and of three movers, a pruner and a deletion in a chain of three. Invariants: R4, R8, the superset, and no denial of a path that held throughout.

Each broken variant must fail: `IgnoredEdgeStart`, `IgnoredUnblockStart`, `IgnoredRestrictionStart`, `AllowFromReverse`, `DenyFromIncompleteIndex`, `PruneWithoutConfirmation`, `BaseAfterReverse`, `AbsentBlockOfDeletedDocument`, `DeleteDespiteDeparture`, `MoveDespiteDeparture`, `UncheckedParent`, `UnrenewedIndex`, `UnguardedNewPath`, `PruneAfterRejection`, `PruneAtCurrentIndex`.

## Build order

Step 1 comes first. Steps 2 to 6 then run in parallel. Each of 2 to 5 lands whole with step 7's part for it. Paths are below `crates/`.

| Step | Files |
| --- | --- |
| 1. Records and rules, unreachable | `protocol/src/{record,change,write,read,limits}.rs`, `compact/record.rs`; `replica/src/state_machine/{plan,write}.rs`; `merkle/src/state/block/record_codec.rs` |
| 2. Moves and R8 | `client/src/api/{parents,move_guard,write_pipeline}.rs`; step 4's `reverse_index.rs`; `audit/src/ancestors.rs`; `cluster/src/backup/{narrowings,hierarchy}.rs` |
| 3. Blocks, restrictions, 100 ancestors, decisions | `verifier/src/evaluator/{query,witness}.rs`, `interval.rs`; `planner/`; `agent/src/endpoints/{checks,authzen}.rs` |
| 4. Nested groups, the superset, the backfill | new `client/src/api/reverse_index.rs`; `write_pipeline.rs`; `verifier/src/evaluator/paths.rs` |
| 5. Removing the filter | both `account_filter.rs`; `verifier/src/evaluator/account.rs` |
| 6. The data set and the comparison of bytes | `bench/src/{dataset,folders}.rs` |
| 7. Commands, `import`, `reconcile`, `changes`, `audit`, saved proofs, backups, the checkers and the example | `cli/`, `import/`, `audit/`, `replay/`, `verifier/src/file/`, `simulator/src/observer/`, `fault-test/src/checker/` |
