//! The damage that the scrub has found and not repaired.
//!
//! Each kind of damage has its own repair.
//!
//! - `roots`, the checkpoint, the page index, the header of `pages`, `archive-identity`, the
//!   manifest: Rewritten from memory.
//! - `pages` or the active segment, removed or replaced while open: Copied back from the open file.
//! - A WAL segment: The node starts a new segment and checkpoints every shard, which removes the
//!   damaged one.
//! - The signing key, `tls.pem`, `node.toml`: Only reported; the operator restores the file.
//! - `window`: Ignored, and rebuilt from the log at the next start.
//! - The archive's `identity`: Rewritten from the node's copy, if a part of it still matches.
//! - A hashes file: Recomputed from the segment's leaves.
//! - Local or archived leaves: From the other of the two, or else from a peer, unless there is a
//!   conflict.
//! - A state page: From memory, or from a peer's records of the same key range if they have the
//!   page's hash. If a write needs it first, a snapshot replaces the shard's state.
//! - At a start, the checkpoint, `roots`, the active segment, or leaves under the duplicate window
//!   that the archive lacks: The shard is rebuilt. It keeps its archive, and reuses each leaves file
//!   that matches the new log.
//! - At a start, the WAL: The node recovers from its peers before it votes.

use std::collections::BTreeSet;
use std::fmt::Display;

use freshledger_protocol::ShardId;
use parking_lot::Mutex;

pub(super) fn format_part_name(part: &str, shard: ShardId) -> String {
    format!("{part} of shard {shard}")
}

/// The names of the damaged parts of a disk. No method blocks, so the core thread may call them.
#[derive(Default)]
pub(super) struct DamageSet(Mutex<BTreeSet<String>>);

impl DamageSet {
    pub(super) fn insert(&self, name: &str, error: &dyn Display) {
        if self.0.lock().insert(name.to_owned()) {
            tracing::error!(name, %error, "the node is not active until this damage is repaired");
        }
    }

    pub(super) fn remove(&self, name: &str) {
        self.0.lock().remove(name);
    }

    /// Removes every name that [`format_part_name`] has given for `shard`.
    pub(super) fn remove_shard(&self, shard: ShardId) {
        let suffix = format_part_name("", shard);
        self.0.lock().retain(|name| !name.ends_with(&suffix));
    }

    pub(super) fn contains(&self, name: &str) -> bool {
        self.0.lock().contains(name)
    }

    pub(super) fn len(&self) -> usize {
        self.0.lock().len()
    }
}
