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
   rejections. This follows from the rule for late writes, and is a stated limit in `docs/guide/permissions.md`.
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
`tampering-proxy` fails no node. Read gaps above 5 s may be too low; see the end of this page.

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

## The long runs

Release build `66544a6`, seeds 100 to 103, 20 minutes each at the default load. The four ran at once, each on 8 cores of one
32-core VM, and shared one disk. Together they had 78,004,233 operations and 539 faults, with no violation and no failed scenario.

| Scenario | Faults | Longest read gap, ms | Longest write gap, ms |
| --- | --- | --- | --- |
| `bit-flipped-disks` | 17 | 1,709 | 2,837 |
| `delayed-grant` | 16 | 13,867 | 14,076 |
| `empty-disks` | 16 | 321 | 1,329 |
| `failing-fsync` | 18 | 13,387 | 13,561 |
| `full-disks` | 18 | 8,328 | 8,372 |
| `herd` | 16 | 203 | 535 |
| `herd-in-election` | 18 | 4,140 | 5,555 |
| `herd-lag-pause` | 16 | 280 | 2,304 |
| `isolated-leader` | 16 | 249 | 476 |
| `kill-all` | 16 | 8,720 | 8,872 |
| `kill-leader` | 18 | 1,385 | 2,437 |
| `kill-two` | 17 | 4,167 | 4,993 |
| `lagging-replica` | 16 | 167 | 2,322 |
| `mixed` | 18 | 27,249 | 28,247 |
| `old-disks` | 16 | 2,757 | 3,437 |
| `old-majority` | 17 | 10,402 | 10,635 |
| `one-way-partition` | 17 | 344 | 2,406 |
| `overload` | 16 | 260 | 1,113 |
| `pause-leader` | 17 | 129 | 448 |
| `pause-majority` | 16 | 1,291 | 2,012 |
| `power-loss-all` | 17 | 16,507 | 16,989 |
| `power-loss-at-write` | 16 | 11,661 | 12,132 |
| `power-loss-in-checkpoint` | 17 | 8,900 | 9,387 |
| `power-loss-two` | 17 | 3,673 | 4,363 |
| `replace-with-crash` | 18 | 13,165 | 13,388 |
| `replace-with-partition` | 17 | 1,488 | 1,816 |
| `replace-with-power-loss` | 19 | 6,350 | 7,060 |
| `stalled-fsync` | 16 | 11,957 | 12,679 |
| `tampering-proxy` | 17 | 128 | 453 |
| `three-way-partition` | 16 | 2,079 | 2,832 |
| `truncated-disks` | 17 | 1,449 | 1,743 |
| `vouch` | 17 | 10,438 | 10,449 |

Every scenario that restarts a node has gaps of seconds, even with three current replicas: `kill-two` had 1.9 to 4.2 s in each
run, against 0.11 s on separate machines. The likely cause is that a starting node opens its 64 shards on 64 threads, which starves
the other nodes and the recorder on the same 8 cores. That was [confirmed and fixed](slow-disk.md#a-restart-on-shared-cores) later.

Seeds 100 and 101 ran again on `c7ad605`: 37,260,565 operations and 233 faults, with no violation and no failed scenario. The longest read gap of
`kill-two` fell to 200 ms, and that of `herd-in-election` to 321 ms. That build failed the run with `--check-timing`; see [slow-disk](slow-disk.md#two-corrections).

With `--check-timing`, 30,000 writes/s and a herd of 5,000 on one 8-core VM, the six scenarios of scale passed too: 3.6 million
operations, with read gaps of at most 405 ms. An earlier build had failed that run; see [single-election](single-election.md).

## Runs on separate machines

One machine cannot show a real loss of the page cache, TCP's behavior after a partition, clients that reach only some
nodes, or clock jumps. These runs used five 4-core AMD EPYC VMs in zones of 2, 2 and 1, two spares, and an 8-core VM for
`record`: release build `eba1c86`, 64 shards, ext4, and the default 10,000 writes/s, 10,000 reads/s and 20 restores/s.
The network is tunneled and uses the nodes' cores; no delay was added between zones.

A power loss killed the process without closing its connections and dropped the unsynced writes, below the file system.
The runtime directory was then deleted. A no-majority interval was timed on the recording machine, after its fault was
in force and before the repair began. `audit` replayed the final log of each run, and found it valid.

| Run | Duration | Faults | Operations | Acknowledged writes | Unknown outcomes | Begun without a majority | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 530 s | 23 of the 25 below, one of them in part | 11,192,796 | 3,896,481 | 82,238 | | invalid; see below |
| 2 | 530 s | the 25 below | 10,930,196 | 3,779,107 | 95,930 | 148,302 | no violation |
| 3 | 250 s | 12 power losses of all five and 8 of one, at random; two disks at 1,000 IOPS | 4,811,759 | 1,685,209 | 48,931 | not marked | no violation |
| 4, build `66544a6` | 530 s | as run 2 | 10,919,324 | 3,769,547 | 100,944 | 151,551 | no violation |
| 5, build `c7ad605` | 530 s | as run 2 | 10,905,167 | 3,785,397 | 96,201 | 152,154 | no violation |
| 6, build `98b6c7d` | 530 s | as run 2 | 10,957,591 | 3,797,434 | 93,851 | 151,983 | no violation |

No node panicked or exited by itself. In run 3 power returned after 1 to 1.5 s, and the longest gaps were 6.0 s for reads
and 8.0 s for writes. These are the longest gaps of one shard in run 2, which injected each fault once:

| Fault | Reads, ms | Writes, ms |
| --- | --- | --- |
| None | 102 | 164 |
| The first zone cut off from its peers, 8 s | 96 | 398 |
| The second zone | 111 | 414 |
| The one-node zone, from the clients too | 75 | 434 |
| What a zone sends to its peers is lost, 8 s | 112 | 454 |
| What a zone receives from its peers is lost, 8 s | 112 | 499 |
| Clients cut off from three nodes, 8 s | 124 | 214 |
| 3% loss, 20 to 40 ms of delay, 2% reordering and 2% duplication on every node, 8 s | 210 | 475 |
| Two nodes paused, 6 s | 119 | 384 |
| Two killed, 5 s | 110 | 304 |
| Power loss of one, 3 s | 81 | 332 |
| Power loss of two, 3 s | 86 | 352 |
| One disk emptied; ready again after 9 s | 93 | 313 |
| Two disks limited to 50 IOPS and 2 MiB/s, 10 s | 82 | 177 |
| All five clocks jump, by -1 day to +1 year, and back after 8 s | 73 | 151 |
| Rolling restart by `SIGTERM`, 24 s in all | 76 | 308 |
| A replacement, which took 12 s; the retired node keeps running | 341 | 376 |
| **With an interval without a majority** | | |
| All three zones separated, 6 s | 6,533 | 7,008 |
| Clients and one zone cut off from the rest, 6 s | 6,076 | 6,719 |
| Three paused, 5 s | 5,146 | 5,618 |
| All five killed, 3 s | 5,980 | 6,142 |
| Power loss of all five; the fifth restarts after 6 s | 10,329 | 10,597 |
| Power loss of a third node while a zone is cut off, 6 s | 6,826 | 7,126 |
| A zone returns on disk copies 133 s old and reaches only a lagging node, 10 s in all | 10,768 | 11,026 |
| A replacement with the retiring node cut off, a member killed as it adopts the manifest, and a power loss of another; it took 11 s | 3,448 | 4,276 |
| Power loss of all seven, 1.5 s; both retired nodes return on disks and manifests of the first epoch | 6,859 | 6,995 |

The last two were not marked as no-majority intervals. A restarted node took 2 to 3 s to open its ports, and about 2 s
more to be ready. `cluster restart` and `vouch` were not used, and there was one cell.

Run 4 repeated run 2 on the tuned code. Its gaps were alike, except for 392 ms for reads when the second zone was cut off, and 113 and
200 ms for the plain replacement.

These runs found no defect in the system, and two in the test:

1. Run 1 reported 112,708 violations of P5, all in the interval of the old disks. The script restores a disk only if the other
   members are ready, and asked that of the node which it had just cut off. So it restored nothing, and three current nodes
   were rightly a majority. The same history passed without that interval. The schedule had also drifted by 36 s, which put the
   last fault after the recording, and two of the five rolling restarts were skipped. Run 2 has the corrected script, with the
   same seed and workload.
2. Read gaps were too low: 5,001 ms in a partition of 6 s. A restore that began just before a fault returns its partial
   results at its 5 s timeout, and they counted as answers at that time. The gaps now ignore calls that took that long. The
   read gaps of run 2 were recomputed from its history, which changed four of them; those of run 3 and the write gaps were not.
   The verdict does not use gaps.

A run of the same plan at `9e6ea23`, with the restore window, had 10,850,178 operations and no violation. The replacement with faults had gaps of 4.7 s, above the earlier runs'; one sample
cannot tell whether the code caused that.

At `7ea3ab1`, an independent checker wrote a new plan of 21 faults, with an MTU of 1,500. It had 10,167,805 operations, 110,645 of them begun without a majority, and no violation. Its replacement with faults had gaps of
98 and 385 ms. The restore window hardly changed during that recording, so four herds followed, one across a pause of three nodes. None had a wrong answer or a failed restore.

## The last check of format 3

A model that wrote none of the code ran all 64 scenarios at the default rates, with `--account-filter` (odd seeds) and with `--folder-rate 0` (even seeds).
Two runs at a time shared 32 cores with other builds and tests, at a load average of up to 310. The builds were release builds without LTO. No history had a violation.

| Commit | Seed | Operations | Faults | Exit code |
| --- | --- | --- | --- | --- |
| `e40e3a2` | 9101 | 11,883,665 | 26 | 1 |
| `e40e3a2` | 9102 | 11,250,453 | 37 | 1 |
| `cf1239f` | 9103 | 2,400,767 | 11 | 0 |
| `cf1239f` | 9104 | 2,571,183 | 8 | 0 |
| `cf1239f` | 9105 | 3,606,994 | 6 | 0 |
| `cf1239f` | 9106 | 2,742,733 | 5 | 0 |
| `cf1239f` | 9107 | 3,442,837 | 24 | 0 |
| `cf1239f` | 9108 | 3,804,820 | 31 | 0 |

The first two runs were too slow to finish in the available time, and `run` has no way to stop early and still check its history. So the checker killed one node of each
after 11 minutes. That failed `move-during-check` and `replace-with-partition` with "a node exited by itself". The later runs covered those two and all remaining scenarios.
52 scenarios ran on `cf1239f`; `hung-disk` is the only slow node that did not. Seed 9102 had the account filter from its 26th scenario on.
Under the highest load, the recovery after `hung-disk` took 81 s of the 120 s allowed, and a herd took 26 s.

No simulator seed failed. On `e40e3a2`, without debug assertions, 2,000 ran from each of 91,000,000 (plain), 2,238,483,648 (the new records), 4,385,967,296 (membership)
and 8,680,934,592 (learners). On `f6e28b2`, with assertions, there were 500 from 17,271,869,184 (evidence) and 500 from 10,829,418,240 (learners with the new records).

A reading of `628ab8d` (ancestor hints) found no defect. A hinted read counts only if a proven parent names it, and passes the same interval rule as any other (R4).
A node computes the hints from the certified version and sends them only with that certified response, so none leaves without a quorum. The tampering proxy does not forge
`AncestorHints`; only the simulator and the client's tests do.

## The release candidate of 0.4.0

Release builds of `923030d2`, seed 1, the default rates, 32 cores. Only the last history had violations.

| Run | Other load | Operations | Result |
| --- | --- | --- | --- |
| `--duration 8m` | a full CI run, load average 135 | 1,649,162 | `one-core`, the first scenario, **failed**: no grant was applied by its send time in 120 s |
| `one-core` | the end of that CI run, about 13 cores | 1,373,875 | passed |
| `one-core` | 100 busy threads for the first 30 s | 1,391,890 | passed |
| `--duration 8m` | none | 6,816,335 | 36 scenarios passed, then `overload` **failed** on an unexpected `ChainLinks` |
| the other 36 scenarios | a compiler | 4,776,205 | 2 passed, then `revoke-all-race` **failed**: it saw no answer to its late grant in 120 s |
| all 73 once, with the test corrected | a linter for under a minute | 24,123,122 | every scenario passed; the checker **failed** with 117 violations |

**The first failure was a lack of CPU time.** The test alone uses about 26 cores. Reads were as slow as writes, with a median of 1 to 5 s in every 5 s interval, and calls with a
timeout of 5 s returned after up to 9 s. The busy threads gave the same latencies. Within 2 s of their end the median write took 0.27 s and the grant was applied, so the state does not sustain itself.
Late rejections were no symptom: 37% of the failed run's leaves, and 41 and 40% in the two controls. A build from before the last admission changes was not compared.

**The next two were a defect of the test.** After a replacement, a node sends its links to a connection that has not sent `FollowChain`. The test's raw connection never sent it, and took
the links for the answer. It now sends it, as the client does; no assertion changed. `cargo test` gives each scenario a new cluster, so it has no test of this order.

**The last run's violations are open.** None is a wrong allow or a lost write.

- **116 of availability.** Widening writes to hot objects timed out in the healing scenarios, in which no call may fail; 96 began within 20 s of a third node's reboot. The five that the report prints had 9 to 11 leaves each, and ended as `StaleBase`.
  That looks like item 3 of [the findings](#found-in-the-system). `cargo test` runs these scenarios at 200 writes/s.
- **1 of linearizability.** A check at the end of `add-cell` denied, and reported size 247,113 and version 247,074, at which the account had access. A concurrent write blocked that account in leaf 247,114.
  Probably a later read of the check proved the block, and the answer kept the first read's version. That was not reproduced.
  The evaluator does read a block apart from its document. It was found after the release's figures and checks, so neither the verifier nor the checker was changed.

## Longest gaps of the first release

For the first release, on five 4-core VMs in three zones, with an MTU of 1,500, 10.2 million operations under [21 faults](fault-test.md#runs-on-separate-machines)
broke no promise. The longest gaps of one shard, at 10,000 writes/s and 10,000 reads/s:

| Fault | Reads, ms | Writes, ms |
| --- | --- | --- |
| None | 70 | 177 |
| A zone partitioned, in one direction or both | 473 | 725 |
| 3% loss and 20 to 40 ms of delay | 471 | 1,447 |
| Two nodes paused, killed or without power | 89 | 369 |
| A member replaced | 302 | 333 |
| All five without power, the last one restarted after 8 s | 10,595 | 10,889 |
