# `audit --archive` passed a lost shard directory, and accused an interrupted backfill

What the audit cannot tell now gives exit code 3: see [audit-unconfirmed-segments.md](audit-unconfirmed-segments.md).

Found by an independent model, on real processes, after the fix in [audit-incomplete-archives.md](audit-incomplete-archives.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Exit code 0 for an archive without its newest segments, or without a shard's directory. | That equals an archive that is not yet written. | A node's status has its archive's identity and its watermarks. The audit asks the members before it lists the archive, and reports a segment that one has verified there as `dropped`. |
| Exit code 3 for a lost segment, or an altered one without its index, after a gap. | The audit visited only the segments that exist there, and had no frontier for them. | Every missing segment is classified. A consistency proof holds the frontier at the start of the next segment, so that is compared with a certified root. |
| `dropped` for a node that was killed during a backfill's upload. | An index without leaves below a newer segment counted as a loss. | Such an upload first creates the empty object `index/NUMBER.backfill`. The segment is then unverified, unless a node has verified it. |

## Tests

Both tests of `crates/cli/tests/commands/audit_gaps.rs` failed before the fix, each at its first case. They replace the expected failure in `test_known_import.py`.

## Cost

The status has two more JSON fields, which older programs ignore. The archive has one empty object for each backfilled segment, which nodes never read.
An audit waits up to its timeout, and at most 30 s, for a paused member.

A copy that lags behind its archive now gives exit code 4, because it cannot be told from one that has lost its newest segments. Audit the archive itself.
The reports are not proven, so a faulty node can cause that finding, which names the node.

## What it cannot tell

Without the archive's `identity`, or while no member that uses it answers, lost newest segments still give exit code 0 with `unverified_leaf_count`. Learners are not asked.
A backfill that a node of 0.2.0 left unfinished has no marker.

## The resulting rules

An archive is verified in order, with its indexes, up to its first missing segment. `unverified_leaf_count` counts the
leaves of complete segments from there on. Those that the archive has are compared with the log, but not replayed. An upload begins with the index, so the audit waits for a segment that has
one, for `--timeout` and at most 30 s.

| A missing segment | Result |
| --- | --- |
| was verified by an earlier audit with this `--state`, or by a running member that uses this archive | `dropped`, exit code 4. An outdated copy of the archive gives this too. A moved shard that a node has deleted from its default archive does not. |
| has an index and a later segment, and was not backfilled | `dropped`, exit code 4 |
| has an index or a later segment | `missing_segment` in its shard, exit code 3: it is lost, or a node is still backfilling or uploading |
| has neither, a member uses this archive, and all members of the shard's cell answer | exit code 0, because nodes keep their newest segments |
| has neither, in any other case, or the archive lacks its `identity` | `is_absence_unconfirmed` in its shard, exit code 3: it is lost, or not yet archived |
