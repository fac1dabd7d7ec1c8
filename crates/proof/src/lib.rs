//! The hashes and proof formats of the log tree and the state tree, and their verification.
//!
//! A client trusts this crate. It performs no I/O and knows nothing of how a node stores a tree.

#![forbid(unsafe_code)]

pub mod log;
mod sha256;
pub mod state;

pub use sha256::{
    Hash, INITIAL_STATE, append_padding, compute_padded_length, hash_concatenation, hash_padded,
    write_padding,
};
