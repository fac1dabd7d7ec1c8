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
