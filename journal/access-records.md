# Parents, suspensions and actors

## Problem
Folders, expiries and suspensions lived in the application's database, which a restore rolls back. A document that had moved to a private folder became public again, with a
valid certificate. The new records must cost other data nothing, and a client from a 35-day-old backup must never allow what they deny. [Expiries](signers-time.md) have their own entry.

## Decisions

| Question | Option | Defect |
| --- | --- | --- |
| Where the parent is | a record of its own | It exceeds the limit of an `Access` at 256 groups, adds a hash to the proof, and an older status read would miss it. |
| | **a trailer of the header** | An older client cannot list such a document either. |
| How older clients fail | nodes refuse them | The client would trust its node. |
| | **they cannot decode the record**, and nodes explain that | A refusal covers a shard's whole part of a request. |
| How a restore learns ancestors in other cells | one follow-up for each level | Three folders and their group take four sequential follow-ups. |
| | nodes ask other cells | Cells exchange no traffic. |
| | **each move stores the ancestors that its writer saw**, outside all proofs | They go stale when a folder moves. The follow-up's own hints correct that, for one more trip. |
| What a resumption does to the filter | it removes the marks | Marks are shared by fingerprint, and an unmarked account would need a start index. |
| | **nothing** | That account's single checks take two steps for ever. |
| The actor | an `Option` in each write | One byte in every leaf, and no older client could read any log. |
| | **a tag that no body has** | An older `changes` or `reconcile --since` stops at the first such leaf. |
| `revoke-all` under a parent | it clears the parent | That revives a document in a trashed folder, and fails on a full disk. |
| | **it revokes, and then fails unless the caller accepts the parent** | |

A write's expiry stays in the last 8 bytes of its `request_id`, and the untrash record keeps its bytes under a type of its own. A separate field for either would make every
leaf, or every untrashed document, unreadable to both released clients.

## Safety argument
- **R4.** Each document of the chain contributes a link: its parent or the lack of one, and its active status. The link holds from the later of the parent's `added_index` and the untrash record,
  which clearing a parent also writes, until the read's instant. An allow needs [one instant](common-instant.md) in all links, the grant, any membership and the account. The links above the grant
  count too, because a trashed ancestor denies.
- **Inherited status.** An application may erase what a check calls deleted, so the links up to a deleted or trashed ancestor, and its status, pass the same rule. So does a cycle.
- **Suspension.** An account's first change needs a permit or is copied by the activation, so an unmarked account was never suspended. A resumed account's interval starts at its version.
- **R7.** A shard cannot tell what either parent gives. So each move narrows its document, and widens through a key of its own. Clearing a parent widens too: it may leave a trashed folder.
  A full disk therefore refuses moves, and still takes a trash or a suspension.

Another model has [reviewed](format-3-review.md) this argument. The verifier's tests run every interleaving of three writes with a check over three documents, and five broken variants each fail them.

## Measurements
[A new agent's first 256 checks](../experiments/folder_restore.py), each allowed through a group, on 15 loopback nodes with about 1,500 documents. The figures are medians of three or more runs.
The host was overloaded, so there are no times, and the herd's p99 was not measured.

| Documents | Nonces | Follow-ups | Signatures | Response, KB |
| --- | --- | --- | --- | --- |
| without folders | 3 | 3 | 9 | 52.7 |
| half of them three folders deep, in 8 chains | 3 | 6 | 9 | 88.2 |
| the same in 128 chains | 3 | 6, once 9 | 9 | 134.4 |
| every grant expires | 3 | 3 | 9 | 55.9 |
| the same, if a node has not been asked for the time yet | 6 | 3 | 18 | 57.3 |

A hint takes 67 bytes, so the hints for ancestors are 26 KB of that. Naming each folder and principal once would save most of it, and is not built.

Both released programs (`experiments/older_clients.py` at ab8da137) are told to upgrade for 9 checks that a new record denies, and for 7 other reads, while 29 commands on other records work.
Against nodes without that refusal, they report the same 16 answers as malformed, and allow nothing.

## Failures and wrong guesses
- A folder may be in a cell of format version 1, whose untrash has no record. Its link now starts at the lowest index of an entry, or else at its version.
- The first restore also proved the role of each trashed document, and then omitted the version as it does for an allow. The fault test reported that in 29 of 59 scenarios. A restore now proves no such role.
- The second follow-up waited 2 ms in the client for other calls to join it, which none can. Follow-ups are now exempt.
- The general check compared some intervals sooner than the old one, and so verified a greeting's signature that it did not need. That moved one simulated restore past a test's limit.
  Without those comparisons, the fleet simulator's whole output equals the old check's on eight of eight seeds.
- A proof of absence holds a neighboring record, which an older client never decodes. But the compact encoding did, so a suspended neighbor failed an unrelated check of a
  client of format version 2. Only the run with the released program showed it. Such clients now get those records literally.
- Hints for a follow-up first went to clients of wire version 2 as well, which may not expect them.

## Costs elsewhere
- A single check took one step for each ancestor, until it got [hints](ancestor-hints.md).
- A check of a trashed document reads its groups, to give the role that would apply.
- A check can time out if its grant is from format version 1, and both that document and a root without an indexed entry change during every step.
