# What building and simulating chains changed

[The design](design-membership.md) had been reviewed twice, and no model covered successive decisions or liveness.

## Representation

| Question | Options | Choice |
| --- | --- | --- |
| Where do links travel? | A new field in each of seven messages and files, each with its own version gate. Or inside the signed manifest's encoding. | Inside. A chained manifest has a tag byte, and only then do links follow. No released byte changed, and head files, saved proofs, backups and WALs needed no new format. The cost: a version no longer orders two chains, so every holder calls `Chain::merge`. |
| When is `Members` appended? | By each first leader, or before the first command that needs it. | On demand. A new cluster's logs stay empty, and a moved or restored shard needs no special case: an `Epoch` leaf just deletes the record. |
| How is the roster stored? | Four sections, as designed, or one encoding in parts of 2,048 bytes. | One. A held manifest exceeds a record anyway, and consensus needs all of it in memory. It keeps 64 decisions, and 8 bytes for each older one. |
| How does a node know a client's epochs? | In each request, or once for each connection. | Once, in `FollowChain`. The released request is unchanged. |
| How does a command learn the result? | A receipt with a leaf's proof, or by repeating the request until the applied state has it. | By repeating, at three members. Every change is idempotent. |

**A link can complete in any input**, including an apply or a timer. The voter had compared its epoch only around peer frames and an operator's manifest, so a pending
proposal of the old epoch could have been signed after the activation. It now compares before all signing. This was found by reading.

## Models

`chain-model` has three parts: links under competing leaders and two or five stolen keys, quorums of successive configurations with lost disks, and holds from three commands on two cells.

| Replacements | States | Result |
| --- | --- | --- |
| 2 | 97,663 | no violation |
| 3 | 1,525,263 | no violation |

Each of the design's eleven broken variants gives a counterexample, and so does a bound of two bad disks for the newest configuration alone.
`PromotionSkipsLogRecovery` is harmless for a spare that has never voted. It fails when a promoted spare returns with its spare's disk.

## Simulator

Seeds from 2^37 run the real spares, claims, promotions and key deletions on one or two cells, with a replacement timeout of 100 or 400 ms. A rollback restores a host's deleted keys and forgets its claim.
A run ends with five active members in each cell, then loses two for good, and must regain five. No run broke a promise. Five findings concerned progress:

| Finding | Seen in | Change |
| --- | --- | --- |
| Each roster command followed a copy of the manifest, which filled a queue of 1 KiB. | most of 22 failures in the first 300 seeds | `Members` is sent only if the roster lacks that manifest. |
| A rolled-back host ran a retired identity, and waited for confirmations that needed its later identity's vote. | those seeds | It deletes the key at once if the cell has admitted a later identity of its host. One further seed needed that for a retired identity too. |
| A decision was applied after two other disks had failed. Its link made the successor a third bad disk, and only a voucher could end that. | 1 of 300 seeds | Members sign only while three remaining members are active. The old epoch serves meanwhile. |
| A retired node waited for its dead successor, and the cell had no other spare with which to replace that. | the script of a doubly claimed spare | Three confirmations suffice. Deleting a key earlier cannot harm safety. |
| A promoted empty spare lost its claim, and stayed empty while the cell waited for its answer. | 7 of about 800 seeds | Every voter claims absent former members again. |

After all changes on this page, 3,000 seeds from 2^37 + 2,000 passed. They had 20,622 links (17,702 `silent`, 1,490 `hung_disk`, 1,219 `operator`, 180 `spread` and 31 `slow`),
4,189 claims, 7,012 holds and 6,864 disk faults.

Wrong guesses in the checks: the observer compared a spare's greeting with the first cell's shards, and the last two losses of a run raced a replacement for the spread. That race is real: see below.
In one seed, two disks were lost 27 ms before the link of an admin's request. That makes three bad disks, so the faults now count such a request.

## On real machines at full load

A zone's loss healed in 10 s in two cells. In the third, whose survivor had lost five of eight cores and answered in 400 ms, the first link came after 26 s.

| Delay | Cause | Change |
| --- | --- | --- |
| 8 s more until the suspicion | Silence was counted in heartbeats, which that member missed. The others also stopped counting whenever it seemed silent for 100 ms. | Elapsed time counts, up to 600 ms for each heartbeat. A member belongs to the majority for 600 ms after any answer. |
| 10 s from the suspicion to the link | A member counted as active only if it answered within 250 ms. | A late answer counts. |

`slow` had also replaced two voters by spares that were as slow. A spare now reports its round trip and its sync, and must be faster.
Keeping a zone's worth of spares in every case was rejected: with three spares for a cell, it would never replace a slow member. The retired host
becomes a spare again, and one such host did take a seat in that run. So only a host without a further identity needs that reserve.
The changes have scripts in the simulator, and were not measured on those machines.

## Limits

- From its link until it is active, a successor is a bad disk. If two other members fail in that time, the cell waits for one of them, even if the retired member is healthy. So `slow` and `spread` open a window of about one promotion, in which a zone's loss stops the cell.
- A member that answers but never becomes active is replaced only when another member fails.
- A member's incarnation vector keeps 12 bytes for each peer that was retired during its term, and every frame carries it.
- Cells do not exchange links. A client learns a cell's from that cell's hosts.
