# An independent check on real processes

## Problem

The simulator replaces threads, sockets, files and the client's retry logic. A second check had to cover
those, handle 10 million operations, and run without privileges. It was written from the manual and the
client, cluster, transport, protocol and verifier APIs, without reading the replica, server, storage or
simulator code.

## Decisions

Only the chosen options were built, so the others have no numbers.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Linearizability | A search of each object's history. It is exponential in concurrent writes with unknown outcomes, and one run had 28,567 of those. | The final log as the witness. A wrong witness can only fail a correct history, never pass an incorrect one, because every result and every real-time order is checked against it. 72,000 operations took 0.35 s, with the download of the log. |
| Finding a write in the log | Only writes with a fixed `request_id`, which bypass the client's reissuing. | 90% of writes start with the revocation of a principal named after the operation. The rest have a fixed id. |
| Partitions | Network namespaces, which need privileges on many hosts. A plain TCP proxy, which cannot tell the sender on loopback. | A proxy that terminates TLS with the test cluster's identities. |
| Power loss | `kill -9` alone, which keeps the page cache. FUSE or device mapper, which need privileges. | A preloaded library with an undo log of unsynced writes. |
| Deletions on hot objects | A fixed hot set, which is soon all deleted. | A quarter of the hot set is replaced every 3 s. |
| Limits on a herd's duration and on elections | Always asserted, which fails on a busy machine without any defect. | Asserted only with `--check-timing`. |

## Can it fail?

The checker's 18 tests use scripted histories, with planted defects. To test the whole tool, the
library was changed once so that a slow disk's WAL sync returned without syncing. `power-loss-at-write`
then returned a revoked grant, and the checker reported 26 violations of P1, 76 of P2 and 1,109 of P3.

## Found in the system

1. **Consecutive disk losses can destroy old log segments.** The fault model counted a disk as bad until
   its replica is active, but a rebuilt replica is active before it has backfilled. Found by comparing two
   pages of the manual; random runs are too short to reach it. On one shard with 2.96 million leaves and
   transfers limited to 8 MiB/s, nodes 1 and 2, then 3 and 4, then 5 were wiped, each time after all five
   were active. 37 of 45 segments were then missing on every node, and `audit` failed. Before and after the
   last wipe, `cluster status` reported two tolerated failures. [Fixed](backfill.md).
2. **A write beyond its window is rejected without a leaf.** With `--window 100`, the checker reported 2,296
   violations; those it printed were writes with a fixed base that returned `StaleBase`, where the manual
   promised an unknown outcome. The client proves that no copy was applied, so the result is sound. The
   manual and the error message were corrected. The checker now requires that the window had ended and that
   the log holds no copy, and the same seed passes.
3. **Grants to a contended key starve.** A grant is reissued if its key was written since its base, so it
   rarely succeeds once the key is written more often than once a round trip. In a run without node faults
   on an overloaded machine, up to 79% of the grants to hot objects in a 5 s interval timed out, against up
   to 34% of cold writes. In the three runs of all scenarios on 64 shards, 29 to 36% of all leaves were such
   rejections. This follows from the rule for late writes, and is a stated limit in `docs/records.md`.
4. **A temporary cluster's ports could lie in the ephemeral range.** A node could not restart because its
   port was in use, probably by an outgoing connection. Reservations now prefer ports below that range.

## Defects of the test itself

A second reader checked the corrections 2 and 3, and the checker's change in item 2 above.

1. Account deletions had neither a tag nor a fixed id, so the first run reported 62 lost writes.
2. The tampering proxy forwarded a response unchanged if it had no old one to splice in. A scenario then
   failed on an accepted answer that was fresh and correct. The proxy now drops such responses.
3. `stalled-fsync` left two disks stalled across a cold start, which needs all five, and timed out.
4. The end marker of the gap measurement could split a gap in two. A test of the checker caught it.

## Runs on one machine

A development build on 32 shared cores with a load average of 90 to 150, with data directories in memory.
None had a violation or a failed scenario. A `mixed` sequence of 20 steps counts as one fault, and each
check of a restoring client as one operation.

| Seed | Shards | Writes/s | Scenarios | Operations | Faults |
| --- | --- | --- | --- | --- | --- |
| 2 | 64 | 2,000 | all | 1,572,491 | 53 |
| 6 | 1 | 3,000 | disks, replacements and `mixed`, with a 16 MiB cache and log budget | 1,288,528 | 40 |
| 7 | 4 | 400 | the same scenarios, with a window of 100 | 215,295 | 70 |
| 10 | 2 | 400 | damaged disks and `mixed` | 237,788 | 89 |

These are the longest gaps of one shard in the run with seed 2. They mostly measure the machine:
`tampering-proxy` fails no node.

| Fault | Reads, ms | Writes, ms |
| --- | --- | --- |
| `tampering-proxy` | 401 | 965 |
| `kill-leader` | 191 | 588 |
| `pause-leader` (2 s) | 198 | 1,445 |
| `isolated-leader` | 171 | 590 |
| `lagging-replica` | 286 | 2,593 |
| `herd-lag-pause` | 374 | 2,226 |
| `kill-two` | 544 | 2,439 |
| `kill-all` (over 1 s without a majority) | 2,342 | 4,467 |
| `full-disks`, the longest write gap | 2,295 | 8,519 |
| `vouch`, the longest read gap (over 2 s without a majority) | 5,278 | 5,312 |
