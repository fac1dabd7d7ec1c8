# A read error is neither corruption nor absence

## How it showed

Found by an independent model, on real processes.

| Trigger at a start | Result |
| --- | --- |
| EMFILE or EIO while the duplicate window was read | The node saved an empty checkpoint over an intact one. On five nodes the shard was lost. |
| A torn last block, and ENFILE on `leaves.tail` | The shard counted as corrupt, and its whole log was deleted. |
| ENFILE on the runtime mark, or a runtime directory of another user | The mark was deleted with its proof of a rollback, and a revoked grant returned. |

## Cause

Each path turned every error into "corrupt" or "missing", and then acted on it. A reset also deleted the log when only the
state had failed its check.

## Fix

- Only bytes that fail their check, a short file and `NotFound` lead to a repair or a reset. Any other error ends the start.
  The log reader remembers whether a failure was of that other kind. `ReadError` stays as it is, because clients use it.
- A start first repairs the window's segments from their leaves or from the archive. A damaged hashes file used to cost the state.
- A reset moves the leaves files to `log.previous`. Each returns to the log if it has the root of its segment there, and is
  removed only once the log has a verified copy of that segment. See [segments-by-hash](segments-by-hash.md).
- A mark in a directory that the node cannot trust never proves a disk current. But if it shows a rollback, the start fails and
  keeps it. A forged one can therefore stop a start, which errs on the safe side.
- A state page that cannot be read while an entry is applied makes the shard take a snapshot. If that happened to the same entry
  on all five nodes, none had a version to offer, and the shard waited for a restart. Injected EIO showed that on real processes.
  A shard now keeps those entries, and applies them again whenever no peer can provide a snapshot.
- The same mistake was in the copy of a tail, in the checks whether an open file is still linked, in `statfs` on the runtime
  directory, and in reading the mount tables.

The WAL, the checkpoint record, the page index, the archive's identity, its watermarks and the retention clock already told the
two apart. An unreadable state page or hashes file of a running node is rewritten with verified bytes, which destroys nothing.

A second independent model found two regressions in the first version:

- The files in `log.previous` took the space that the snapshot needed, and a node with 47 MiB free never recovered. A copy from a
  peer now removes the previous file of its segment, and does so first if space is short.
  `snapshot_frees_the_previous_file_of_each_segment_that_it_copies` shows the removal.
- A missing file under the window, together with an archive outage, failed every start. The window is always local, so that
  absence is damage whatever the archive says. See `missing_file_under_the_window_does_not_make_a_start_depend_on_the_archive`.

## Tests

Each failed before the fix. A link to itself makes a file unreadable without privileges.

- `read_errors.rs` in the command tests: the window's segment, and the mark.
- `unreadable_tail_fails_the_open_and_repairs_the_torn_block_later`.
- `corrupt_hashes_under_the_window_are_recomputed_and_the_state_is_kept` and `intact_segments_outlast_a_corrupt_state_and_are_reused`.
- `shard_without_a_snapshot_source_resumes_once_its_pages_are_readable_again`.

## Cost

A permanently unreadable sector under the duplicate window now stops each start, until an operator empties the disk. A reset
frees a segment only once it is copied again.
