//! The RFC 6962 log tree, with its provers.
//!
//! Provers read the hashes of complete subtrees through a [`HashReader`].

mod batch;
mod memory;
mod prover;
mod reader;

pub use batch::{LeafBatch, LogAppender};
pub use freshledger_proof::log::*;
pub use memory::{MemoryLog, MemoryTree};
pub use prover::{
    collect_proof_ranges, prove_consistency, prove_inclusion, prove_leaves, prove_prefix,
};
pub use reader::{HashReader, LeafReader, ReadError, read_frontier};
