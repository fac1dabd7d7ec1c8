# Moving shards to a new cell

## Problem

A cluster could not grow. A move must keep each log, pause a shard for at most 1 s (the goal is 200 ms), and leave the
old cell unable to certify the shard. [The manual](../docs/internals/shard-moves.md) describes the result, and
[add-cell](add-cell.md) the command and the figures on real processes.

## Options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Assessment |
| --- | --- |
| A joint Raft configuration of ten nodes | Incarnations, manifest stamps, leases, the median clock and log recovery are all per cell. Each would need a second, per-shard form. |
| Five replacements for each shard | The same, and a certificate's signers would differ by shard meanwhile. |
| The new nodes start as learners, and restart as members | A learner has no WAL, so the pause would include a checkpoint, a restart and log recovery. |
| A seal, and a new Raft group that continues the same log | The new nodes are ordinary members that do not campaign yet. They recover and make the copy durable before the pause. No new leaf, command or `Output` is needed. |

Three consequences shaped the details.

- The source's group outlives the seal, because its lagging members must reach it. Its elections add empty entries at
  indexes that the new cell uses too. So the consensus driver stops applying at the seal, which keeps checkpoints and
  snapshots there. Each base record repeats the later entries, or they would block the WAL's truncation.
- The source keeps its epoch, and gives up its highest shards. The others then neither pause nor change their leaders.
- A manifest without moves keeps its encoding. Released clients fix their number of cells at the start, so no encoding
  would have let them follow a move.

## The pause

The table has the longest read of all 64 shards during a move of 32, in simulated ms: the median of five seeds, and the
worst. It includes the client's redirect and new connection, and no CPU time. Each row removes one mechanism. The first
two columns have 0.5 ms links and 1 ms syncs, and the third 1 ms links and 10 ms syncs.

| | All nodes up | A zone down in both cells | The same, with slow disks |
| --- | --- | --- | --- |
| With every mechanism | 20 (27) | 35 (69) | 125 (139) |
| The first campaign waits for its timeout | 259 (274) | 202 (275) | 387 (454) |
| The activation does not repeat the ReadIndex | 125 (135) | 125 (135) | 179 (209) |
| Statements wait for a ping | 52 (59) | 53 (61) | 122 (133) |
| The manifest waits for a ping | 26 (68) | 26 (69) | 125 (163) |
| The new cell refuses requests instead of holding them (**chosen**) | 21 (21) | 22 (26) | 150 (153) |

Holding requests for up to 150 ms was expected to save the clients a backoff. That guess was wrong. In three alternating
runs of `move_pause` on loopback, the longest calls of the six handovers took 49 to 94 ms with it, and 44 to 62 ms
without. So it was [removed](../experiments/held-requests.patch).

## Time

An expiry is sound because one clock measures the time between two leaves. After a move, the two leaves may be from
different cells. Ignoring expiries for 8.2 s after the seal would have been exact, but would fail grants on contended
documents for that long. Instead a new leader applies the existing rule to the source's clocks too, which is exact until
the third manifest. After that, a difference of the medians that is not provably above 125 ms adds to the error, as an
unnoticed step in one cell already does. The command now [delays the third manifest](shard-moves-review.md) to remove that.

## Checks

`move-model` visits 400,448, 494,001, 375,724 and 208,412 states with zero to three fenced members. Each of its ten rules
has a counterexample when removed. It takes Raft and log recovery as given, and does not use the fact that a member stops
signing when it adopts the manifest. It was written after the implementation, and found no defect. It has no clocks.

The simulator has seven broken variants, each with a script that fails. Its random runs found four defects:

| Defect | Frequency |
| --- | --- |
| A source node panicked when a WAL sync named a dropped replica. So could the frame that carried the third manifest. | 42 of 300 seeds |
| The time for which a request was held did not count toward its timeout. | 2 of 100 |
| **A new member accepted the third manifest before the activation.** It asked whether three members could lead, which they can before they have the statements. The sources then dropped the shard, which never served again. | 3 of 2,500 |
| The client rejected an invalid proof for a shard that had just moved, but looked for its connection in the wrong cell and left it open. | 3 of 2,500 |

After the fixes, those six seeds and 2,000 new ones pass, with 2,773 handovers. Half of them have bit 31 set. Another 200
pass without the holding of requests. No seed gave a wrong answer. A healed run sets all clocks right before it
finishes a move, because a move does not end while the cells disagree about the time.

## Limits

- A shard that is fenced between the handover and its activation keeps the move from ending, and so blocks replacements.
- Only the new cell's members check that a phase is due. A source accepts any manifest that the root key has signed.
- The observer exempts an expiry from R7 if any five hosts' median could have lost time, so with several cells only the
  script tests the comparison with the source's clocks.
- The simulator has learners only in the first cell.

## Safety arguments

Before the root key signs a phase's manifest, every cell commits a hold with that manifest, which stops its replacements.
Cell 0 is last, and its hold names the previous manifest, so two cluster directories cannot sign different ones. The last
phase releases the holds.

### Why the source never certifies the shard again

As in a [replacement](../docs/internals/replication.md#membership), three source members have applied the seal, and recover it even from
an old disk. A member gives its statement only after log recovery, because until then a paused earlier process of that node could
still sign. It gives none for a [fenced](../docs/internals/replication.md#fencing) shard, which therefore never resumes. The new cell accepts the source's certified heads as evidence of a rollback.

If either cell loses three disks, a [recovery](../docs/guide/runbook.md#recover-a-cell) cancels the copy, or completes the handover with root-signed activations and new keys for both cells.

### Why the copy is the source's log

Each new member copies from one source member, which may have [diverged](../docs/guide/runbook.md#diverged-replicas). So:

- A member sends no entries before log recovery, and none once three others have contradicted it.
- Each source member reports its log roots. A new member is `recovering`, and refuses the handover, unless three equal its own.
- Each statement names the log root after the seal, and the new leader takes only those with its own root.
- Until its activation, a new member ignores Raft's messages while one root differs from its own and fewer than three are equal.

### Why a new cell never starts twice

A new member's formatted `data/` can be copied to its host again, with the manifest of phase 1. So that disk counts as
damaged until three members of each source, after their own log recovery, have answered a ping of this start with the
version of that manifest. The new cell casts no vote before a seal, and a seal needs three source members with a later
manifest. `cluster add-cell` signs phase 2 only after all five new members have recovered.

The `data/` of `init` and `restore` has no source. Each member instead writes `node-ID.started` beside its manifest, and in its host directory, when it
has first completed log recovery. Beside that file, an unused data directory counts as damaged.

### Clocks

A write may carry an expiry that its client derived from the source's time. Until the move is complete, a new leader
therefore honors expiries only while its timestamps are within 125 ms of the median clock of each source, as well as of
its own cell. Three members of each must [confirm](../docs/reference/write-rules.md#expiry) that. A new member refuses
phases 2 and 3 while those medians provably differ by more than 125 ms. For
[R7](../docs/internals/protocol.md#promises), the command delays phase 3 by 8.7 s, until all such expiries have passed.
