//! The error of a wait that a shutdown interrupts.

/// The node is shutting down, so a wait ended early.
#[derive(Debug, thiserror::Error)]
#[error("the node is shutting down")]
pub(crate) struct Cancelled;
