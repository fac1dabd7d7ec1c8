# After a fence, a restore reported a time after revocations that the backup lacked

[loss-times](loss-times.md) replaces the rule for the shards without a time.

Found by an independent model.

- **How it showed:** a cell was rolled back to before a revocation and took a write. The scheduled backup ran, and a client then fenced the cell. `restore` reported a `last_write_time` 3 s after the revocation and no fenced shard, so the guide's step 6 omitted the revocation, and the user stayed allowed.
- **Cause:** the time came from leaves of the rolled-back history, which follow the lost writes. A run that met the fence recorded nothing if no head had changed. By reading, a later partial backup also dropped a recorded fence once the cell was stopped, and `--last-complete` never saw it.
- **Fix:** every run adds the fenced shards to `fenced-shards`, the object that 0.2.0 already writes, and only a complete backup clears it. The preview saves the fences that it meets in `restore-preview.toml`, for the case in which no backup runs after the fence. The restore lists those cells' shards under `rolled_back_shards`, and reports null for their times and for `last_write_time`. `last_write_time_max` has the former value, and the guide begins step 6 at the earlier of that and the disk snapshot's time.
- **Rejected:** marking the shards as fenced in the cut. That would turn a complete backup into a partial one with no complete one before it.
- **Test:** the three tests in `crates/cli/tests/commands/restore_after_rollback.rs` failed before the fix, each with a time instead of null.
- **Cost:** one more read for each complete backup and each restore. The time is also null if the backup precedes the rollback, because the backup cannot tell.
- **Remaining:** if the fenced nodes are gone before any backup or preview meets the fence, the restore still prints a time. It then reads the same objects as after a loss of disks without a rollback, in which the lost revocation was never sent. Only the operator knows of the rollback, so the guide's rule covers every rollback, listed or not.

## A partial backup and release 0.2.0

The same model read that `restore` of 0.2.0 takes a partial backup for a complete one. A run confirmed it: with one cell down, it printed a last write 3 s after a revocation that the backup lacked, and no warning. It reads neither the cut nor `complete-heads.json`. Making it refuse would need a `heads.json` that it cannot read, so the guide and the upgrade steps forbid that restore instead.

## Found in the fix

Another independent model found four faults:

- A restore read the absent `fenced-shards`, which S3 refuses to a credential without `s3:ListBucket`. Each complete backup now writes the empty mask, as 0.2.0 did.
- The guide's first wording repeated moves that the backup held, so a live document was `deleted` for a moment. It now repeats only final parents.
- A preview's record outlasts the return of the current disks, until another preview. The restore then reports no time, which is safe. It is unchanged.
- With a read-only location, a repeated `restore --yes` forgets a fence that only the preview met. The restore now saves those shards with its backup's roots in `restored-fences.toml`, and `preview_records_a_fence_that_no_backup_has_seen` restores twice.
