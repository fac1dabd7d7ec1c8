# A recovery from an older directory revived a revoked credential

Found by an independent model, on the programs of 0.4.0.

- **How it showed:** a credential was issued and revoked after the cluster directory was copied. A recovery from the copy lost the revocation, and the credential wrote to that cell again, although another cell refused it.
- **Cause:** the recovery asked the other cells only about the ids that its directory had issued. A restore had the same gap for a revocation after its backup, which its preview did not read.
- **Fix:** a recovery reads the shortest log of each serving cell, and the next one if that is unavailable. A restore's preview reads every shard's leaves beyond the backup. Both record the ids in the directory.
- **Rejected:** a proven range over the credentials' state. It needs a new kind of read, and has only the hashes of the ids.
- **Cost:** the preview and the command each read one whole log of every other cell, in parallel, and so take longer on a large ledger. That was not measured.
- **Wrong guess:** the preview first read the leaves in a second runtime. The client's connections had ended with the first, so it timed out.
- **Remaining:** the stopped cell's own logs are not read. With one cell, an older directory misses a revocation that survives on only some shards.
- **Test:** `tests/python/test_unknown_revocations.py`.

## A fenced cell blocked the recovery of another

Another independent model fenced two cells. The recovery of the first failed, because the second counted as serving, and refused those reads. A fenced cell now counts as silent,
also for the backfill. `test_two_fenced_cells_are_recovered_in_turn` shows it.

## Moved shards kept a revived credential

Found by an independent model, also on 0.4.0. A rollback lost a revocation, `add-cell` moved half of the shards, and the first cell was recovered. The credential still wrote to the moved shards,
because only the new generation's entries had the revocations. A recovery now repeats them on every serving shard that lacks them, before its commit. The confirmation does so on all shards, which covers a cell that was silent.
That costs one read for each revoked credential and shard. `test_recovery_repeats_a_rolled_back_revocation_on_moved_shards` shows both.

## Unreadable logs stalled a recovery

The same model found that the first fix waited 30 s for each unreadable log of another cell in turn, while the recovered cell was down. A request for the shortest log now gets 5 s. After that, all logs
of the cell are read at once until one is complete, so their timeouts overlap. That reads more if only one log is slow. No test in the suite covers it, because the only symptom is a duration.
