# A checker's `reconcile` was refused after a change of members

Found by an independent model: after `add-cell`, the command exited with 2 and `unauthorized` if a moved shard had never had a write.

Only a write creates a shard's principal index. Without one, the reconciliation read the leaves after the cursor, here those of the new epoch, which a checker may not do.
It now skips a shard whose state root equals the cursor's, since no version in it has changed.

`checker_reconciles_after_a_replacement_although_a_shard_has_no_write` failed before the fix. No format or protocol changes.
