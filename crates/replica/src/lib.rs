//! A node's deterministic logic: state machine, Raft driver, recovery and certification.
//!
//! The crate performs no I/O and reads no clock. Inputs are `handle_*` calls and effects are
//! [`Output`]s, so the server and the simulator run the same code.

mod broken_variant;
pub mod certification;
pub mod consensus;
mod credentials;
mod evidence;
pub mod generation;
mod input;
mod node;
mod output;
pub mod prover;
pub mod state_machine;
mod version;
mod voter;

pub use broken_variant::BrokenVariant;
pub use credentials::{CredentialVerifier, VerifiedCredential};
pub use evidence::{HeadComparison, HeadConflict, VerifiedHead};
pub use input::{ClientRequest, EncodedWrite, Mark, RequestHandle, Time};
pub use node::{Node, NodeMetrics};
pub use output::{CertifiedRound, CertifiedShards, CoreTimes, NoncePath, Output};
pub use version::{
    AppliedEntry, CommittedEntry, EntryData, RaftIndex, RaftPosition, ShardVersion, WriteResult,
};
