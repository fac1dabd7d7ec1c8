//! The state tree: a persistent, paged, path-compressed binary Merkle trie.
//!
//! Branches near the root stay in memory. Each subtree that fits in [`PAGE_BYTES`] is one flat
//! page of packed blocks, which a [`PageSource`] can store and evict. Recent changes stay unpacked in a pool.
//! Roots and proofs depend only on the records, never on that layout. `docs/reference/state-tree.md` defines the hashes and the proof
//! bytes.

mod block;
mod cache_line;
mod change_buffer;
mod editor;
mod node;
mod page;
mod page_handle;
mod partial;
mod persistence;
mod pool;
mod prefetch;
mod proof_writer;
mod prove;
mod queued_read;
mod read;
mod reclaim;
mod root;
mod sorted_changes;
mod tree;

pub use change_buffer::ChangeBuffer;
pub use editor::Editor;
pub use freshledger_proof::state::{
    EMPTY_ROOT, KEY_BYTES, KEY_MAX, KEY_MIN, Key, Prefix, ProofError, ProofPart, ProvenRecords,
    Query, Record, increment_key, verify_proof,
};
use freshledger_proof::state::{hashing, prefix, query};
pub use page::{PAGE_BYTES, PageFormat};
pub use page_handle::{
    DirtyBytes, PageAccess, PageError, PageHandle, PageLocation, PageSource, PageSummary,
};
pub use partial::{PartialTrees, TreeId};
pub use persistence::PageDiff;
pub use prefetch::{prefetch_paths, prefetch_records};
pub use proof_writer::ListedHashes;
pub use queued_read::QueuedRead;
pub use reclaim::drop_trees;
pub use sorted_changes::SortedChanges;
pub use tree::StateTree;

/// The maximum length of a value. Any single record must fit in a page.
pub const VALUE_BYTES_MAX: usize = 2048;
