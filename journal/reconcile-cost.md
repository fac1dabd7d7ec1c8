# A reconciliation whose cost follows its answer

## Problem

`reconcile --since` read every leaf after the cursor to find groups and accounts. The target is 12,000 servers with 20,000 documents
each, after 100 million writes, within 180 s (goal 45 s), beside the fleet.

Measurements are from five local nodes with 64 shards on a shared, busy VM, one run each. Bytes and requests are exact; CPU times vary by a factor of two.

## The byte budget

Fifteen nodes send about 1,200 MB/s, of which the fleet takes 440. So 180 s allow 137 GB, which is 11.4 MB for a server or 570 bytes
for a document. With a zone down, ten nodes allow 270 bytes. The goal of 45 s allows 140.

## Documents

One multi-proof for each shard costs about `log2(ledger / list)` hashes a document. On 1.9 million documents:

| List's share of the ledger | As for 20,000 documents in | Bytes a document | The herd | At 760 MB/s | At 360 MB/s |
| --- | --- | --- | --- | --- | --- |
| 1 in 96 | 8 million records | 240 | 58 GB | 76 s | 160 s |
| 1 in 600 | 50 million | 325 | 78 GB | 103 s | 217 s |
| 1 in 12,000 | 1 billion | 485 | 116 GB | 153 s | 323 s |

The last three columns are computed. A node spent 6 to 11 µs on a document, which is under a fifth of the nodes' cores for 180 s.
So the required time fits only while all zones are up, and the goal does not fit. Two ways to save bytes were reasoned and not built:

- **Prove an unchanged subtree at once.** If 100 million writes touch one document in seven, an unchanged subtree holds about seven, and a
  server lists one in 600 or more. A node also no longer has the tree of a month-old cursor.
- **An index of documents by version.** Its range after the cursor has millions of entries, against the caller's 20,000.

## Groups and accounts

8 million records with 16,000 groups; 1 million writes after the cursor, among them 1,600 changed groups and 160 deleted accounts.
Bytes and CPU exclude the 40 KB and 3 requests that any reconciliation takes.

| Option | Bytes | Further requests | Node CPU | Grows with | At the target, for one server |
| --- | --- | --- | --- | --- | --- |
| the log, as before | 149 MB | over 120 | 1.4 s | writes | 15 GB |
| the headers of all groups, as dense multi-proofs | 813 KB | 37 | 48 ms | groups | over 5 MB at 50 million records, 100 MB at a billion |
| the headers of the caller's 500 groups and 500 accounts | 141 KB | 0 | within the noise | the caller's list | about 0.4 MB |
| **an index by version** | 70 KB | 0 | within the noise | the answer, 40 bytes each | 0.4 MB for 11,000 changes |

The second row was measured with `--principals 16000`, which also proves 16,000 accounts. It stands in for a range scan of the headers, which was not built:
that would add 30 bytes of key for each group, and a leaf for the name of each changed one. It needs no change of the rules, but doubles the herd's
bytes at 50 million records, and misses the budget ninefold at a billion.

Both of the last rows are in the product. An app without a list needs the index. The list is needed when the answer itself is too long: a million changed groups are
40 MB for each server.

The index is stored as a group, so `Read::List` proves it and the wire format is unchanged. It holds one record for each group and deleted
account, about one for 450 grants. A group's write removes one record and inserts one; that cost was not measured. As an object of a new kind it would have added a hash to every proof of a document.

### Migration

The old state holds no names, so a migrated entry holds only the version, and the client reads that leaf. Migrating a shard in one leaf would
stall it for as long as reading all its groups takes. So each write migrates eight objects, which depends only on the log, as the audit needs.

A ledger of 1 million records was written by dddd2cd after a cursor, and then upgraded. All rows gave the same 2,000 groups and 200 accounts:

| Writes since the upgrade | Response bytes |
| --- | --- |
| none, or 100 | 66 and 65 MB: the log |
| 2,100 | 2.4 MB |

So a ledger that takes no writes after its upgrade keeps reading the log.

### Unknown ids

The guard against a damaged id ([cursor-safety](cursor-safety.md)) used the same scan. It now scans only if an id is unknown and a cursor is to be saved, and stops at the
first unlisted document. Beyond 4.2 million leaves it keeps the old cursor. Searching only a sample would have let a damaged list skip a change.

## Overload

A batch had one timeout of 5 s, in which no server of such a herd could finish. Reads now retry for 60 timeouts, and only unanswered ones are repeated.
In a network namespace, each node's link to clients was limited to 5 MB/s, and 1,000 servers reconciled 7,000 documents each:

| Version | Failed | Time | Response bytes |
| --- | --- | --- | --- |
| the first heads have one timeout; a first attempt of one timeout, to report an invalid proof sooner | 8 | 115 s | 2.27 GB |
| the first heads are also retried while nodes are reachable (on a later build of the nodes) | 0 | 138 s | 2.84 GB |
| **no short first attempt** | 0 | 94 s | 2.14 GB |

The short attempt discarded the responses in flight at its end, which was a quarter of all bytes. Without it the links were 98% busy. In
exchange, a client that gets only invalid proofs says so after 60 timeouts.

The fleet's latency beside a reconciliation was not measured here.

## Review

A model that did not write the principal index found no fault in it. An entry only moves toward the index's end, and the reader stops only at a short page. The header's first
version only falls, so a later page never needs the log. The reader changes its position only after a read has returned, so a canceled call leaves no gap.
On real processes, cursors from releases of format versions 1 and 2 listed the group and the account that each stage of a [rolling upgrade](rolling-upgrade.md#to-format-version-3) had changed.

## Measured again, and beside checks

Five local nodes held 16 million records in 21 shards, with 1 million writes after the cursor. A document took 467 bytes when the list had one in 12,000 of the ledger's, and
325 at one in 600. The 13.6 hashes of the first case are 434 bytes, so no encoding can save much. An answer of 11,000 groups and accounts took 272 KB.
The nodes spent 7 to 9 µs on a document, everything included. The target is thus 116 GB and a computed 20 s of the nodes' cores, and 180 s need 43 MB/s of each link.

A shard's reads may take several requests, which repeated each other's hashes. Sorting them by key saved 1% of all bytes at 300 documents a shard, 12% at 950 and 17% at 1,560.

Bulk work filled the node's window, so every trip of a check waited in the link's queue. A second window now limits it: it grows while the 90th percentile of the reads'
latency is within 1.5 times its baseline plus 2 ms. Each node's link was limited to 40 MB/s, and 600 servers reconciled 6,400 documents each beside 3,000 checks/s. These are three
alternating runs on a machine with a load average of 60 to 150.

| Bulk window | Check p99 alone, ms | Beside, p50 | Beside, p99 | All servers, s |
| --- | --- | --- | --- | --- |
| none | 42, 9, 2 | 187, 123, 241 | 1,958, 1,450, 709 | 21, 14, 10 |
| **by the reads' latency** | 33, 8, 3 | 20, 11, 24 | 196, 71, 150 | 10, 12, 14 |

The p99 is still far more than doubled here. The likely cause is that even the smallest window admits one request of 1,024 reads, which occupies such a link for 8 ms, and that
a response leaves the window once the socket has taken it. Smaller requests or a rate would be the next step.

In one earlier run, 8 of 1,000 servers failed at their first heads, because an overloaded node seemed silent. That error is now retried too.

## Response bytes of the result

A node cannot omit a result. The client proves the header of every listed document, group and account, and of the documents' ancestors. Without `--principals`,
it proves each shard's [principal index](../docs/guide/permissions.md) from the cursor to its end. So the cost follows the lists
and the answer, and not the writes since the backup.

| Part | Response bytes |
| --- | --- |
| a listed document, if the list has one in 100, 600 or 12,000 of the ledger's | 240, 325 or 470 |
| an ancestor, once for each 32,768 listed documents | as much as a document; each level adds a round trip |
| a changed group or deleted account, with a UUID | 40 |
| a group or account in `--principals` | at most as much as a document |
| a document that is in the trash and changed after the cursor | a request for its history, or a few |
| a group or account that last changed before [format version 3](../docs/reference/compatibility.md#format-versions) | a request for that leaf, which nearby ones share |

Use `--principals` if far more groups and accounts change than you keep. The log after the cursor is read, at about 150 bytes a leaf, in two cases:
for a shard whose index is still being built after an upgrade, and by `--save` with unknown ids and without `--assume-complete`.

The figures are from five local nodes with 8 million records and 1 million writes after the cursor, by
[`freshledger-bench reconcile`](../docs/reference/benchmark-tool.md) with `--records 8000000` and `--documents` 20000, 3200 and 160.
