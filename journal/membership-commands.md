# Commands and clients under membership in the log

How the commands and the client follow [the design](design-membership.md), and where they differ from it.

## Problem

A cell now replaces members without an operator, so the cluster directory and every client's manifest are usually outdated. Commands
[refused an outdated directory](outdated-cluster-directory.md), and [recognized a copy by its inode](copied-manifest.md).

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What the directory holds | nothing; a copy that only grows | The copy: `manifest` with its links, and `hosts`. `cluster up` and a restore run while no node answers. Every record in it is signed, so any node's answer can be merged in. |
| A host's id | the cell's index modulo 64; the next id that is the cell's modulo the number of cells | The second. One cell still counts 6, 7, 8. Identity `k` adds `k` million, so the host of an id needs no lookup. |
| `cluster replace` | a ready spare first; enroll, remove and decide at once | At once. A ready spare races with the policy, which may give it another dead member's seat, and cannot take the retired node's address. The price is that of release 0.3.0: four copies while the successor fills. |
| Changes before `cluster upgrade` | none; all of release 0.3.0's; only `replace` and `remove-learner` | The last. The upgrade needs every node, so a dead one would block it for good, and old backups of clients can delay it for weeks. Both need every cell, which replaces the stamp. So `InstallLearners` and `LearnerList` stay. |
| Which links a node sends | those after the client's stated position; all, if it states none | Both. A client without links sends nothing extra, and a connection from before the upgrade still follows. |
| A client dials a retired identity | search for a manifest; accept a later identity of that host | The second, in clients only. After a few healings every identity of an old manifest is retired, but its hosts still serve. |
| What proves a fork of a chain | any contradiction; only two links | Two links. A stale learner's link would otherwise stop every client of a restored cell. |

## Wrong guesses

- **A quorum's roster is enough to sign its held manifest.** Three stolen members' keys could then have had the root key sign any node. The command now signs only a step that it can rebuild, and a
  new cell only if that cell's keys are in its directory. Another directory can cancel such a move without signing it.
- **A higher epoch means a later manifest.** That accepted a second root-signed manifest of one version, which an existing test caught.
- **Links before the answer save the second trip.** The greeting was still bound to the client's old epoch, so R4 took another request. It is now checked against the epoch that the links prove.
- **A node keeps its lock while it runs.** A retired voter executes itself again, and `cluster up` saw it as exited. The lock now survives `exec`.
- **A backup's leaves give its format.** A new cluster's logs are empty, so it was restored at format 3. A chained manifest now proves 5.

## Runs

Debug builds on three cores, at a load average of 60 to 190.

**An upgrade.** Release 0.3.0 built two cells by a move, with two learners, a removed one and a replaced member. This release restarted the nodes, upgraded, renewed the certificates and added two spares and a gateway.
A voter of each cell was then killed, and both cells healed. Meanwhile none of 540 writes, each followed by a check, failed. An old client's files, the old backup and `audit` worked afterward.

**An old manifest.** `experiments/healing_benchmark.py replay BINARIES --records 20000 --cells 1 --herd-clients 150 --seconds 10`, alternately:

| Manifest | Requests of a restore | p50, ms | p99, ms |
| --- | --- | --- | --- |
| current | 1 | 12, 9, 11 | 32, 17, 24 |
| 100 links old | 1 | 32, 35, 32 | 80, 93, 79 |

That is 2.5 to 5.6 times the p99, and **misses the required 1.5**. The 20 to 26 ms at the median match 400 signature checks at about 55 us each. A table for the root key would speed up only a quarter of them.
Links that skip epochs need their own safety argument.
