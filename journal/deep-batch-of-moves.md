# A large batch of moves into a deep folder never applied one

Found by an independent model, on real processes. 10,000 moves into a folder of depth 30 or more all timed out, in every repetition. 0.4.0 took about 1 s.

## Cause
[Records on the new chain](late-move-into-deleted-folder.md) made that 900,000 records at depth 90, and each shard's queue wrote all of its own before its first move.

## Fix
One attempt of all queues has about 32,768 records at most. The other moves return to their queue, whose next chunk is shortened to match. So every call applies moves, and a move that is
repeated after it has applied needs no record.

`batch_of_moves_into_a_deep_folder_applies_some_before_it_writes_all_records` counts the records before the first move.

## Cost
The records themselves remain, so such a batch is much slower than in 0.4.0. At depth 90, with five nodes and the agent on three busy cores, a request of 5 s applied 1,900 to 2,700 moves, and at depth 30 about 6,500.
One record for the folder on each higher ancestor would remove that cost, but the ledger would then have to refuse a confirmation of a document that has records, which is a new rule of the format.
