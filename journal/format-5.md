# Format 5 and its activation

## Problem

The next records (nested groups, blocks, deletions without marks, configurations in the log) are unsafe beside release 0.3.0. Its client would
ignore a block. Its client of *another cell* would trust that cell's account filter, and allow an account that was deleted without marks.
So a shard may take such a record only once **every** shard has stopped serving that release. Earlier versions were activated by each cell
for itself, as soon as its five members supported them, which can express neither that nor an operator's decision about clients.

## Options

| Option | Why not |
| --- | --- |
| A field of the root-signed manifest | It needs the root key, competes with replacements and moves for the next manifest, and changes every saved proof. The state machine cannot see a manifest, so the leaves need a version anyway. |
| A state record with the stages *activated* and *complete*, like the account filter | A new cluster would need two leaves on each shard before its first write, or the record outside its log. Each new write would need a second gate beside its version. |
| **Two versions in the leaves** | Chosen. No new state, and a new cluster just formats its WALs at the last one. |

None was measured, because none is on a hot path. An activated node pays one comparison for each proposal and each poll of a connection.

## Design

`Client::activate_format` writes `ActivateFormat { shard, version: 4 }` to every shard, waits for all receipts, and repeats that with version 5.
It skips a shard whose newest leaf has the version, so it is idempotent and needs no progress file. Release 0.3.0 announces the number 4 to
its peers but accepts only frames and WALs up to 3, so 4 was free as a first step that shuts it out.

1. A voter that is given such a write raises its own version by one, if the last frames of all other members support 5. Its frames then carry the version,
   and each receiver adopts it before it handles their messages. Learners and a move's destination adopt it from the nodes that send them entries,
   and every node from its state machine, in case all WALs were lost. So **a node that holds a leaf of a version has activated it**.
2. The core publishes its version before the outputs of the same flush. A connection checks it after taking the core's results, and before building a response.
   So no node answers a client of wire version 3 from a state with a leaf of version 4.
3. Once a shard has certified such a leaf, R1 puts it into every later answer. So no correct node serves that shard to an older client again, even if it lags or is partitioned.
4. The first leaf of version 5 follows all those certificates. **Any leaf of version 5 therefore proves that all shards have left release 0.3.0.** A cell knows it
   from its own log, and a client from a receipt or `Client::fetch_format_version`. As with the filter's stages, the order of the steps is the admin's statement.

| Case | Version |
| --- | --- |
| `cluster init` | 5 |
| empty disk, successor, learner, added cell | 3, and then that of the first frame from a member or a source. It can certify nothing before that. |
| snapshot | It is requested only after such a frame. |
| restore | The highest of any leaf in the backup, on all shards. A backup from before the activation gives 3, so a recovery does not lock out a fleet that was restored with it. |
| a cell whose five disks are all rolled back to before the activation | 3, which is outside the fault model. `cluster status` shows it, and `cluster upgrade` repairs it. |

## How to add a record under format 5

Format 5 is unreleased, so its rules may change freely until a fixture of it is committed. So may those of leaves of version 4, which today equal those of version 3.

1. Append the variant to `WriteBody`, `DocumentChange` or `GroupChange`, and **return `FormatVersion::V5` for it from `Write::required_version`**. That is the gate. Below version 5, a node
   refuses the write with "run `cluster upgrade`", a shard adds no leaf for it, and the client keeps it out of other writes' requests. The simulator's observer checks it.
2. Put a changed rule for an existing write, or a new state record, under `batch.format_version >= FormatVersion::V5`. It must depend on the leaf's version alone, because
   audits replay leaves. A rule that must hold on all shards *before* any new record exists belongs to every leaf of version 4 or later. A shard can reach
   that version without an `ActivateFormat` leaf: through another shard of its cell, a restore, or `cluster init`.
3. Send a new peer message, or a new field of the WAL, only if `Consensus::format_version() >= FormatVersion::V4`. Send a new response only if `Session::wire_version() >= 4`.
4. Put a backfill after the steps in `ClusterDirectory::activate_format`, and any refusal (a move in progress, a fence) beside `require_support`.
5. A restore appends its leaves under the restored version. If the record spans shards, complete it in `backup/cross_shard.rs`.
6. Extend `docs/reference/formats.md`, the Python verifier, the fault test's checker and the simulator's reference. A test that needs an older cluster can use `start_old_cluster`
   in the CLI's `upgrade.rs`, or `Config::format_version` in the simulator. A quarter of the random seeds start at version 3, and activate under faults.

A `checker` credential cannot read leaves, and a head holds no version. A check that must know the version at its head needs a state record, which step 2 can add.

**Deletions without marks need more than this gate.** Version 4 leaves each filter complete, and a restore raises it again. A learner that lies, or a cell that is vouched for on disks from before the
activation, could still prove an absent mark to a client of 0.3.0. So each filter must first become incomplete, as [design-hierarchies](design-hierarchies.md) describes.

## Review

An independent model read the first implementation, and found that a *revoked* admin credential could activate a version: a node raised it before the shard rejected the write. A node now
looks the credential up in its applied state, under a lease. It also found that one write could jump from version 3 to 5, and the limit above.

## The end of programs before 0.3.0

A node now starts at version 3 on any older data, so consensus has no conditions on versions. Only the state machine keeps the rules of versions 1 and 2, and the suspension notices,
because stored leaves replay under them.

- **Wrong guess: a `Hello` identifies an old client.** Release 0.3.0 states version 1 or 2 on every connection for a single query: the search for a manifest, `cluster status`, a fork report.
  Refusing those would have broken it during a rolling upgrade. So they are refused at their first certified request, which a client sends with its `Hello`.
- Clients and learners of 0.2.0 have the same versions as those of 0.3.0. No node can tell them apart, so they work until the activation.
- A peer has no `Hello`. Its frames are ignored unless they announce 4 or more. A node of 0.3.0 with an empty disk announces nothing until it hears a peer, so it can cause one warning.
- Older clients read a reason that starts with `wire_version is` as "upgrade the nodes", so the refusal of an old client has other words.

## Runs on real processes

`experiments/rolling_upgrade.py` upgraded five nodes and 64 shards from release 0.3.0 under the recorders of both releases and an agent of 0.3.0. Node 1 also returned to 0.3.0 on its upgraded disk.
All runs shared three cores with other work, at a load average of 110 to 230.

| Run | Result |
| --- | --- |
| 1, debug build | The load of 90 s ended before the last node. |
| 2, debug build | `changes` of 0.3.0 timed out as `overloaded` on an upgraded node. The saturated host is the likely cause, but no control run showed that. |
| 3, release build | The history of 0.3.0 had no violation. The new checker reported 194 refused moves, because it did not yet know the [guard on moves](final-deletions.md). |
| 4, release build, with that rule in the checker | No violation in 341,284 and 358,218 operations during the restarts, and 76,276 during the activation, which took 0.29 s. The old agent and command were refused, and the old node refused its WAL. |

Without load, a cell of 0.3.0 with a learner also handed two shards to a new cell of this release. The activation was refused until `cluster restart` had run.
