//! The paged state tree and its prover. Clients do not link this crate.
//!
//! It performs no I/O: pages are read through a trait that the caller implements. It re-exports
//! [`freshledger_proof`], so that a node's code has one path to both trees.

#![forbid(unsafe_code)]

mod log_nodes;
pub mod state;

pub use freshledger_proof::{Hash, log};
pub use log_nodes::LogNodes;
