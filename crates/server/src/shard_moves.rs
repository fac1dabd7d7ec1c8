//! The runtime's part in a move of shards to a new cell.

use freshledger_protocol::{Manifest, ShardMask};
use freshledger_wire::MovePlan;

/// Returns the shards that have left the cell at `cell_index` in a complete move.
pub(crate) fn get_released_shards(manifest: &Manifest, cell_index: usize) -> ShardMask {
    let moves = manifest.moves.iter().filter(|shard_move| shard_move.source == cell_index);
    let moved_shards = moves.fold(ShardMask::EMPTY, |shards, it| shards | it.shards);
    moved_shards - manifest.get_hosted_shards(cell_index)
}
