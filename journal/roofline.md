# The least work that R1 to R7 allow

All figures here are derived. `C` is the number of cells, 3 in the reference deployment. [Benchmarks](../docs/reference/benchmarks.md) has the measured counts,
and [response-bytes](response-bytes.md#roofline) counts the hashes.

## What each requirement costs

| Requirement | Consequence |
| --- | --- |
| R1, R3 | The nonce reaches three members, and their signatures return: one trip from whoever coordinates. Their positions differ under writes and they sign one head, so they must hear of each other: half a trip more, unless they commit in step. |
| R4 | Records of two cells need proof that each began before the other's nonce. A new client has none, so one message from each cell precedes its nonces. |
| R5 | Three signatures for each cell, and the path from each record to its head. Only an aggregate signature scheme verifies fewer. |
| P3 | A link from the client's last head, for each shard that it reads. |
| R6, P1 | A write is synced on three disks, applied by three members, and only then signed. |
| R7 | Nothing: any earlier size is a base. |

## A restore

| | Any design | With TCP, TLS and a coordinator | Why the difference stays |
| --- | --- | --- | --- |
| Sequential trips | 2.5: the message for R4, and a round of 1.5 that the client coordinates | 4.5: TCP, TLS with that message, the request, and the round. 4 if shards commit in step | A client that coordinates opens `3C` connections, and no nonces share a signature. QUIC would save one trip. |
| Packets for each cell, with jumbo frames | 12 | 7, and 2 for the groups | |
| Signature checks | `3C` = 9, if groups lie in their document's cell | `4C` = 12 | A group is shared by documents of all cells. The fourth signature proves the past sizes that R4 needs. |
| Bytes, for 256 checks of 50 million records | 124 KB of document paths, 36 KB of links, 8 KB of keys and values: 168 KB | the same, plus the groups and the accounts' status | |

So 150 KB is below the bound for a binary tree of SHA-256 hashes. Shorter hashes or a vector commitment would change every stored head.

## A fleet check

| | Single check | A call of `n` checks |
| --- | --- | --- |
| Requests | 1, and 1.1 since a tenth of the documents have a group | `C(1 - (1 - 1/C)^n)`, and a second step for its groups. A relay between cells makes that 1, and sends every byte twice |
| Packets for each request | 3: the request, the response, and TCP's acknowledgement. 2 without TCP | the same |
| Signature checks | 3 for each request | the same |
| Bytes for each check, over all call sizes | about 600 for the document's path, 290 for its shard's link, 110 for the certificate, and 30 for the record: 1,030 | |

An account's status on another shard adds a head, a link and, for two single checks in three, a request. Beside the document it adds only its own short path.

## A fleet write

| | Least |
| --- | --- |
| Requests, and leaves | 1 |
| Trips between nodes | 1 to commit and 1.5 to sign, and 1 more if the coordinator does not lead the shard |
| Syncs in sequence | 1 |
| Signature checks | 3 |
| Response bytes | 810: the link, the signatures, and the proofs of the nonce and the head |

## The fleet

26,600 check calls and 30,000 writes a second need at least 14,600 + 35,000 + 30,000 = 80,000 requests, and about 9,000 more for the groups of batches. With a zone down, that is
nearly 10,000 requests and 30,000 packets a second for each of nine nodes, and 31 MB/s. No design without a relay puts less on a node's network path.
