//! The frontier file beside a head file. It holds the half of each consistency proof that follows from
//! the stored head, which a node then omits.
//!
//! It is a cache. A node compares each frontier's checksum with its own, so a missing, outdated or
//! damaged file costs only those bytes.

use std::io;
use std::path::{Path, PathBuf};

use freshledger_proof::Hash;
use freshledger_proof::log::Frontier;
use freshledger_protocol::{ShardId, decode, encode};

fn build_path(head_file: &Path) -> PathBuf {
    head_file.with_added_extension("frontiers")
}

/// Replaces the frontier file of `head_file`.
pub fn save_frontiers<'a>(
    head_file: &Path,
    frontiers: impl IntoIterator<Item = (ShardId, &'a Frontier)>,
) -> io::Result<()> {
    let rows = frontiers.into_iter().map(|(shard, it)| (shard, it.size(), it.hashes()));
    std::fs::write(build_path(head_file), encode(&Vec::from_iter(rows)))
}

pub(crate) fn load_frontiers(head_file: &Path) -> impl Iterator<Item = (ShardId, Frontier)> {
    let bytes = std::fs::read(build_path(head_file)).unwrap_or_default();
    let rows: Vec<(ShardId, u64, Vec<Hash>)> = decode(&bytes).unwrap_or_default();
    rows.into_iter().filter_map(|(shard, size, hashes)| {
        Some((shard, Frontier::from_hashes(size, hashes).ok()?))
    })
}
