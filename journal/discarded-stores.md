# A recovery erased a healthy disk before any copy existed

Found by an independent model, on the programs of 0.4.0.

## How it showed

Two disks survived, and one lacked 204 leaves. The newer one failed between its survey and its first start. The lagging node had meanwhile emptied its store, so the
second recovery ended with "no surviving disk of cell 0 holds shard 0".

## Cause

A survey has the log's root only at sampled sizes, so it mostly cannot prove a disk a prefix that lags by over 64 leaves. The first start emptied such a store,
and kept only its leaves files, which no survey reads. The snapshot came later, or never.

## Fix

The start saves the WAL's entries in a checkpoint, and renames the shard's directory to `NN.before-epoch-EPOCH`. That is deleted only once `NN` has a durable checkpoint
in the generation's epoch. Its leaves then become previous segments, as before. A survey and a later start take the more advanced of the two stores.

| Option | Assessment |
| --- | --- |
| Prove the prefix with a second survey | Not built. It keeps the lagging disk, but still erases one with a differing uncommitted leaf, or with a history that the operator has set aside. |
| Keep the store in place, and let a snapshot overwrite it | Not built. A running log can only be extended, and the node would serve from another history meanwhile. |
| Delete it after any snapshot | Rejected by reading. With the source gone, log recovery may copy a proven prefix that lags even more. So the directory's name has the epoch, which also makes the step one rename. |

| A crash after | The next start |
| --- | --- |
| the checkpoint | finds the surveyed head, and renames the store |
| the rename | prefers the discarded store, puts it back, and repeats the steps |
| a part of either deletion | finds that store corrupt, and prefers the intact one |
| the snapshot's checkpoint | deletes the discarded store |

## The same mistake elsewhere

| Place | Result |
| --- | --- |
| A recovery during a handover | **It had the bug.** The manifest completes the move, so the source's first start deleted the moved shards, although the new cell may have one disk. They now stay, with their WAL's entries, until `recover --confirm`, which needs a quorum of the new cell. |
| Snapshots, and a promoted learner's verification | They write beside the old state, and replace it by one checkpoint. |
| A restore | It requires empty directories, and moves an interrupted build aside. |
| A retired voter's WAL | It is discarded after three voters sign in the next epoch. |
| A corrupt checkpoint or duplicate window | The start resets that store, which no node can use, and keeps its leaves. Unchanged. |
| A nearly full disk | It deletes a previous segment once a peer has proven the first chunk of its replacement. Unchanged, because otherwise the copy does not fit. |

## Cost

A lagging node needs space for the old and the new state of the shards in transfer, as for any snapshot. Its first start writes one more checkpoint. No format changed:
0.4.0 ignores the directory.

## Tests

`lost_disks.rs` has the case above, and the deletion. `shards/tests/discarded_store.rs` has the states after a crash. `old_move_states.rs` has the handover.
