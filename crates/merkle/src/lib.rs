//! Log tree and state tree: hashing, proving and verifying.
//!
//! The crate performs no I/O. Provers read stored data through traits that the caller implements.

pub mod log;
mod sha256;
pub mod state;

/// A SHA-256 digest.
pub type Hash = [u8; 32];
