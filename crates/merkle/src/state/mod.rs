//! The state tree: a persistent, paged, path-compressed binary Merkle trie.
//!
//! Branches near the root stay in memory. Each subtree that fits in [`PAGE_BYTES`] is one flat
//! page, which a [`PageSource`] can store and evict. Roots and proofs depend only on the records,
//! never on the page boundaries. `docs/state-tree.md` defines the hashes and the proof bytes.

mod cache_line;
mod editor;
mod hash_queue;
mod hashing;
mod node;
mod page;
mod page_handle;
mod persistence;
mod prefetch;
mod prefix;
mod proof_codec;
mod prove;
mod query;
mod reclaim;
mod tree;
mod verify;

pub use editor::Editor;
pub use hashing::EMPTY_ROOT;
pub use page::PAGE_BYTES;
pub use page_handle::{DirtyBytes, PageAccess, PageError, PageHandle, PageSource, PageSummary};
pub use persistence::PageDiff;
pub use prefetch::prefetch_paths;
pub use prefix::Prefix;
pub use proof_codec::ProofError;
pub use query::Query;
pub use reclaim::drop_trees;
pub use tree::StateTree;
pub use verify::{ProofInput, ProvenRecords, Record, verify_proof, verify_proofs};

/// The length of every key.
pub const KEY_BYTES: usize = 66;

/// `kind(1) | SHA-256 of the object id(32) | section(1) | SHA-256 of the principal(32)`.
pub type Key = [u8; KEY_BYTES];

/// The lowest key.
pub const KEY_MIN: Key = [0; KEY_BYTES];

/// The highest key.
pub const KEY_MAX: Key = [0xff; KEY_BYTES];

/// The maximum length of a value. Any single record must fit in a page.
pub const VALUE_BYTES_MAX: usize = 2048;

/// Returns the key that follows `key`, where a paged range resumes, or `None` for [`KEY_MAX`].
pub fn increment_key(key: &Key) -> Option<Key> {
    let index = key.iter().rposition(|&byte| byte != 0xff)?;
    let mut next_key = *key;
    next_key[index] += 1;
    next_key[index + 1..].fill(0);
    Some(next_key)
}
