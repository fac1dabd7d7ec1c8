//! The verifying client: connections, batching, hedging and the head store.
//!
//! A call splits into jobs, one for each shard that it needs. Each cell has one driver task, which
//! batches the waiting jobs under a new nonce, and completes a job only with a verified answer.

mod api;
mod call;
mod client;
mod config;
mod connection;
mod connector;
mod discovery;
mod driver;
mod error;
mod head_store;
mod job;
mod lookup;
mod mailbox;
mod random;
mod shared;
mod statistics;
mod throttle;

pub use api::{
    LeafPage, ListedEntry, Listing, ObjectSummary, Receipt, Restored, TargetStatus, WriteRequest,
    load_cursor, save_cursor,
};
pub use client::{Client, ClientParts};
pub use config::{ClientConfig, ClientOptions};
pub use error::Error;
pub use freshledger_protocol as protocol;
pub use freshledger_verifier::{
    CertifiedHead, CheckResult, Decision, ForkEvidence, ForkKind, InvalidProof, ProvenLeaf,
    ProvenRead, SavedCheck, SavedHeads, SavedHistory, TrustedManifest,
};
pub use statistics::Statistics;

/// Compiles the example in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client.md")]
struct ManualExample;
