# Design: proven listings

Not built yet. It includes the corrections of [a review](design-reviews.md). Figures marked *counted* are computed, not measured. It builds on [hierarchies](design-hierarchies.md) and [gateways](design-gateways.md), which state R8 and R9. The other promises are in [the protocol](../docs/internals/protocol.md).

## Problem

The ledger answers only "may X open Y". A guest's search took 100,000 checks, 15 MB and 6.1 s for 20 hits, and offboarding from an application's own index missed a document. OpenFGA's listing [may return a subset](https://github.com/openfga/openfga/releases/tag/v0.2.0) at its deadline. Ours must be proven complete.

**Required:** a first page of 50 in 3 trips and 300 KB for a user in 20 groups, and at most 1.5 times that in a tenfold ledger; a million documents at 50,000 a second in bounded memory; an index within twice a record's space and 1.3 times a write's CPU. Each page has a fresh nonce, and each item passes the evaluator. No item repeats, the listing ends, and it holds every item whose access path was unchanged throughout.

## Options

Counted at 50 million records and 64 shards.

| Index | Local, on the record's shard | Remote, on the shard of what it is listed by |
| --- | --- | --- |
| Grants by principal | **Chosen.** One more insertion, 1.3 to 1.5 times a write's CPU. A shard takes 8.5 KB for 21 principals. | Two writes in sequence, twice the CPU, and a grant needs two cells. |
| Children by parent | 64 proofs of absence for each listed document, 25 KB | **Chosen.** One more leaf for a move, and it shares the parent's path. |
| Groups by member | 64 proofs for each level | **Exists** for denials. |

A user with 240 documents fills a page from 13 shards, with 110 KB of index and 50 KB of checks. One with few documents needs 540 KB for all shards, so a page also ends at 300 KB. **A user with under about 110 documents therefore gets fewer than 50 on the first page.** Tenfold data adds 3.3 hashes to a path, or 1.25 times. The write's CPU is the figure at risk; measure it first. A new document in a folder takes two writes in sequence, which misses it.

Pinning a snapshot for stable pages would hold about 80 MB of pages for each second on a node. The order below needs none.

## Records of format 5

```
GrantIndex = { document: Id, role }    key: kind 8, the principal's digest, section 1, the document's digest
Child      = Reverse                   in the parent's object, section 5, by the child's digest
DocumentChange += Reindex(start: Position) | ConfirmNotChild(parent: Id)
IndexState gains the set of complete indexes
Write      += valid_until: Option<Time>, required_role: Option<Role>      behind one tag, like actor
Rejection  += Expired
Read       += Grants(shard, principal's digest, start, limit)
```

Every leaf that changes a grant changes its index entry. A deletion removes up to 1,000 entries, and the rest stay as candidates that fail their check. `Child` follows the superset's protocol, with `Move` as `Join`, and `ConfirmNotChild` as `ConfirmAbsent`. These reads need a reader's credential.

**Backfill.** The state holds no document ids, so the existing backfill reads them from the log. It sends `Reindex`, which indexes up to 1,000 grants of a document and changes no version, and writes the `Child` records. Until `IndexState` is complete, a listing is refused with that reason. `audit` replays the local index, and compares the remote ones with their edges.

## Listing documents

The first page fixes `start_sizes`, a certified size of each shard. A grant, edge or link is *old* if it starts below that size, or is an entry of format 1, which has no index. Expiries select roots and groups by the token's `start_time`; only step 5 uses the present time. Only old records produce candidates, and they can only disappear. A document with a new `link_index` anywhere on its chain is no candidate, since its path has changed.

1. Compute the principal's groups through old edges. Add `anyone`, except for `--shared`.
2. Scan the shards in order, and merge those principals' index entries by document digest. A document with a sufficient old grant is a *root*.
3. Follow a root's old, unrestricted links upward. If it or an ancestor is in `expanded`, skip it. Otherwise take the highest root on that chain.
4. List that root and, depth first, its descendants through old, unrestricted links. If it has children, or step 3 reached it from one, add it to `expanded`.
5. Return each candidate only if a check under this page's nonce allows it.

`--shared` omits steps 3 and 4's descendants. `--under` walks that document's descendants instead, restricted ones included.

```
PageToken = { query_digest, generations, start_sizes, start_time, shard, last_document, stack: Vec<digest>, expanded: Vec<[8]> }
```

A token holds no authority and works on any agent. It has up to 8,192 expanded folders; beyond that, paging fails with that limit, and the library's iterator continues at 8 bytes each. A recovery voids it.

**Complete:** an unchanged path has an old root, which the scan reaches. That root is then expanded, or lies below one that is. **No duplicate:** old links form a forest that only loses edges. A root that was highest never gains a higher one, and `expanded` remembers a folder whose grant has since been revoked. **Finite:** the position only advances through old records.

The gateway runs the same pure `evaluate_listing` to find the reads, so a page is one trip. The client verifies each range, so an omitted or added entry fails. `list-children` and `list-groups` verify each reverse record against its edge. `list-principals` merges the entries of the chain and of the granted groups and subgroups by principal digest, within 16,384 groups, and its token is the last digest. AuthZEN's subject and resource search use these; its action search is one check.

## `--require-role`

The client reads the earliest signer's time in the written document's cell, then checks the actor, and sets `valid_until` to that time plus 400 ms. The state machine rejects a later leaf, whatever it changes, and the leader confirms its clock as for an expiry. A reissue repeats the check. With 250 ms of clock error, no write is **appended** later than 650 ms after the actor lost the role. This is R7's clock assumption, and no other. Its commit can follow at any later time.

`block` and `revoke-all` wait that long. A leaf that they then write to the same shard follows every such write. A descendant's shard needs one too, so on a document with `Child` records, or while that index is incomplete, they write a leaf without changes to every shard before they return. If a cell is stopped, the narrowing holds, and the command reports that cell.

## Safety, upgrade and checks

Every item is a check, so P2, P4, R4, R5 and R8 hold for it. The indexes supply only candidates, so no group is flattened and no inclusion proof is an answer. Certification and R9 do not change. A stale entry costs bytes, and a missing one is the only way to omit an item. All records wait for the activation of format 5. The example server loses its own permission tables.

On random hierarchies under concurrent writes, compare every listing with a reference model and with `check`. Broken variants: `UncheckedCandidate`, `TruncatedRange`, `NewRecordAsCandidate`, `ForgottenExpansion`, `ListingBeforeBackfill`, `ReissueWithoutCheck`, `ReturnWithoutBarrier`.

## Build order

Step 1 comes first, and the others run in parallel. Listings stay refused until step 3 lands.

1. Records: `protocol/src/{record,change,write,read}.rs`, a new `state_machine/grant_index.rs`, `merkle/src/state/block/`.
2. `evaluate_listing` and its model: `verifier/src/listing.rs`, `client/src/api/listings.rs`, `gateway/`.
3. `Child` records, the backfill and the audit: `client/src/api/{parents,reverse_index}.rs`, `replay/`.
4. `--require-role`: `client/src/api/{write_times,write_conditions}.rs`, `state_machine/narrowing.rs`.
5. Commands, endpoints and the example: `cli/src/commands/listing.rs`, `agent/src/endpoints/{listings,authzen}.rs`, `examples/`.
