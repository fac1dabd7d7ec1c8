# An interrupted first backup started again from nothing

Listed by an independent model, by reading. A ledger whose first backup takes longer than the time between two interruptions would never have had one.

## Cause

Only the heads, which are saved last, named the chunks to continue from.

## Fix

After each full chunk, a run stores the shard's position. The next run continues there if the cell proves that position to be a prefix of its log, and every chunk back to the
previous backup is intact. Otherwise it copies again, so the stored position needs no trust.

## Test

`first_backup_resumes_after_its_verified_chunks` in `crates/cli/tests/commands/backup.rs` failed with the earlier program. It removes the heads instead of killing a run.

## Cost

One small object for each shard with a full chunk, one write for each 4 MiB, and one read for each shard with new leaves. A resumed run reads its earlier chunks from the location again.
