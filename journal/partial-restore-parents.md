# A partial restore told applications to purge live documents

Found by an independent model. Release 0.2.0 has no partial backups.

## How it showed

After a backup, a document left its folder, and the folder was deleted. The document's cell was then lost. After `restore --keep-newer-shards`,
a restored app server's `reconcile` listed the document as `deleted`, which makes it purge every copy. Step 6 cannot undo that.

In another run, `set-parent` refused 4 of the 10 printed `concurrent_moves` in their printed order.

## Cause

Shards at different instants were taken for one state. [The cut](backup-cut.md) had this very mistake, and its third fetch cannot reach a stale shard.
The manual warned only of allows. The moves were sorted by chains of moved documents, so a folder that had not moved hid a dependency.

## Fix

A deletion or a trash is inherited through a chain of records. That chain held at the newest heads if none of them is from a stale shard, and at the last
complete backup if none was written since. If neither is known, the restore puts the highest such document below its cycle, and lists it under `uncertain_parents`.
This also covers a folder that moved into a deleted one, and a document that entered a folder whose untrash was lost. The same hierarchy orders both lists.

| Rejected | Reason |
| --- | --- |
| A sentence that keeps app servers stopped until step 6 | They restart by themselves. |
| Listing them among the `concurrent_moves` | Those are repeated first, which would delete the document again until its lost move follows. |
| One pass that keeps every document's parent | Its memory grows with all documents. Three passes keep only the folders and the results. |

## The operator's steps were wrong too

A new tester, also an independent model, found no wrong status after 2,000 random histories were restored. But the manual's step 6 repeated old moves against newer folders. A document passed through
a folder that was deleted by then, and `reconcile` listed it as deleted. My advice to repeat refused moves at the end undid a later move, and left a document public. So did a cycle that the mixed shards formed.
The manual now clears the affected parents first, and then sets only final statuses and parents. That model's 800 histories all ended in the original state.

## Tests

Both tests in `crates/cli/tests/commands/restored_parents.rs` failed without `resolve_parents`.

## Cost

The preview and the restore read a partial backup three more times, and one with several concurrent moves twice more. They hold every folder's id in memory.
A document that really was in a folder that was deleted or trashed since the last complete backup is only denied, until the operator gives it its parent.
No format changes. I did not measure a large backup.
