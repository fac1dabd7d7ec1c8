//! The runtime's part in a move of shards to a new cell.

use freshledger_protocol::{Manifest, ShardMask};
use freshledger_wire::MovePlan;

/// Returns the shards that have left the cell at `cell_index` in a complete move.
pub(crate) fn get_released_shards(manifest: &Manifest, cell_index: usize) -> ShardMask {
    let moves = manifest.moves.iter().filter(|shard_move| shard_move.source == cell_index);
    let moved_shards = moves.fold(ShardMask::EMPTY, |shards, it| shards | it.shards);
    moved_shards - manifest.get_hosted_shards(cell_index)
}

/// Returns those of [`get_released_shards`] that a node which has opened `opened_shards` may delete.
///
/// A recovery completes a move before the new cell has copied anything, so the source's stores stay until
/// its confirmation, which needs a quorum of that cell. A shard that left a running node did not leave that way.
pub(crate) fn get_deletable_shards(
    manifest: &Manifest,
    cell_index: usize,
    opened_shards: ShardMask,
) -> ShardMask {
    let released_shards = get_released_shards(manifest, cell_index);
    if manifest.has_unconfirmed_recovery {
        released_shards & opened_shards
    } else {
        released_shards
    }
}
