//! Proofs about the state tree, a path-compressed binary Merkle trie.
//!
//! `docs/reference/state-tree.md` defines the hashes and the proof bytes. The public modules hold
//! what the prover shares with [`verify_proof`].

pub mod hashing;
mod key;
pub mod prefix;
pub mod proof_codec;
pub mod query;
mod verify;

pub use hashing::EMPTY_ROOT;
pub use key::{KEY_BYTES, KEY_MAX, KEY_MIN, Key, increment_key};
pub use prefix::Prefix;
pub use proof_codec::{ProofError, ProofPart};
pub use query::Query;
pub use verify::{
    NodeVisitor, ProvenRecords, Record, compute_proof_root, verify_proof, visit_proof,
};
