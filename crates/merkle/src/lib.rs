//! The paged state tree, and the provers of both trees. Clients do not link this crate.
//!
//! It performs no I/O: pages are read through a trait that the caller implements. It re-exports
//! [`freshledger_proof`], so that a node's code has one path to both trees.

#![forbid(unsafe_code)]

mod heads_tree;
pub mod log;
mod log_nodes;
pub mod state;

pub use freshledger_proof::Hash;
pub use heads_tree::build_heads_tree;
pub use log_nodes::LogNodes;
