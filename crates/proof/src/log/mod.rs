//! The RFC 6962 log tree.
//!
//! Verifiers need no storage. `docs/reference/log-tree.md` defines the proof formats.

mod consistency;
mod frontier;
mod inclusion;
mod leaves;
mod subtree;

pub use consistency::{
    find_last_subtree, is_old_root_omitted, list_proof_ranges, verify_consistency, verify_prefix,
};
pub use frontier::Frontier;
pub use inclusion::{compute_inclusion_root, verify_inclusion};
pub use leaves::{compute_leaves_root, find_split, verify_leaves};
pub use subtree::{Subtree, fold_hashes};

use crate::Hash;
use crate::sha256::hash_concatenation;

/// The root of a tree without leaves: the SHA-256 of the empty string.
pub const EMPTY_ROOT: Hash = [
    0xe3, 0xb0, 0xc4, 0x42, 0x98, 0xfc, 0x1c, 0x14, 0x9a, 0xfb, 0xf4, 0xc8, 0x99, 0x6f, 0xb9, 0x24,
    0x27, 0xae, 0x41, 0xe4, 0x64, 0x9b, 0x93, 0x4c, 0xa4, 0x95, 0x99, 0x1b, 0x78, 0x52, 0xb8, 0x55,
];

/// Starts the message of [`hash_leaf`].
pub const LEAF_PREFIX: u8 = 0;
/// Starts the message of [`hash_children`].
pub const CHILDREN_PREFIX: u8 = 1;

/// Returns `SHA-256(0x00 || leaf)`.
pub fn hash_leaf(leaf: &[u8]) -> Hash {
    hash_concatenation([&[LEAF_PREFIX], leaf])
}

/// Returns `SHA-256(0x01 || left || right)`.
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    hash_concatenation([&[CHILDREN_PREFIX], left, right])
}

/// The reason why a proof is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// A leaf index is outside the tree.
    #[error("leaf index {index} is not below the tree size {size}")]
    IndexOutOfRange {
        /// The leaf index.
        index: u64,
        /// The tree size.
        size: u64,
    },
    /// The leaf indexes are not strictly increasing.
    #[error("leaf indexes are not strictly increasing")]
    UnsortedIndexes,
    /// The new tree is smaller than the old one.
    #[error("new_size {new_size} is below old_size {old_size}")]
    SizeDecreased {
        /// The size of the old tree.
        old_size: u64,
        /// The size of the new tree.
        new_size: u64,
    },
    /// The proof has too few or too many hashes.
    #[error("the proof has {actual} hashes, expected {expected}")]
    WrongLength {
        /// The hash count that the indexes and sizes determine.
        expected: usize,
        /// The hash count of the proof.
        actual: usize,
    },
    /// The proof leads to a different root.
    #[error("the root computed from the proof differs from the expected root")]
    RootMismatch,
}

fn check_length(proof: &[Hash], expected: usize) -> Result<(), ProofError> {
    let actual = proof.len();
    if actual == expected { Ok(()) } else { Err(ProofError::WrongLength { expected, actual }) }
}

fn check_root(computed: &Hash, expected: &Hash) -> Result<(), ProofError> {
    if computed == expected { Ok(()) } else { Err(ProofError::RootMismatch) }
}
