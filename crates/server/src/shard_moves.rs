//! The runtime's part in a move of shards to a new cell.

use freshledger_protocol::wire::{ACCOUNT_FILTER_WIRE_VERSION, Refusal, Response};
use freshledger_protocol::{Manifest, ShardMask};

use crate::manifest_store::ManifestStore;

/// Returns the shards that have left the cell at `cell_index` in a complete move.
pub(crate) fn get_released_shards(manifest: &Manifest, cell_index: usize) -> ShardMask {
    let moves = manifest.moves.iter().filter(|shard_move| shard_move.source == cell_index);
    let moved_shards = moves.fold(ShardMask::EMPTY, |shards, it| shards | it.shards);
    moved_shards - manifest.get_hosted_shards(cell_index)
}

/// Tells a client to upgrade if its `wire_version` cannot decode the manifest in `response`.
///
/// Only refusals that name shards change. A current client sends its queries as version 1 too.
pub(crate) fn replace_undecodable_redirect(
    response: &mut Response,
    wire_version: u16,
    manifests: &ManifestStore,
) {
    if wire_version < ACCOUNT_FILTER_WIRE_VERSION
        && let Response::Refused(shards, refusal) = response
        && !shards.is_empty()
        && matches!(refusal, Refusal::ManifestOutdated(_))
        && manifests.get_newest().contents.has_moves()
    {
        let reason = "a cell was added to the cluster; upgrade the client to the nodes' release";
        *refusal = Refusal::Invalid(reason.to_owned());
    }
}
