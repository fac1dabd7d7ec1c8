//! The verifying client: connections, batching, failover and the head store.
//!
//! A call splits into jobs, one for each shard that it needs. The [`engine`] batches the waiting jobs
//! of a cell under a new nonce, and completes a job only with a verified answer.

mod abandoned_departures;
mod api;
mod backoff;
mod call;
mod check_window;
mod client;
mod clock_alert;
mod clock_reading;
pub mod cluster_copy;
mod config;
mod credential;
mod credential_reload;
mod cursor_file;
mod deletion_policy;
mod dependent_proofs;
mod duration;
pub mod engine;
mod error;
mod expiry_text;
mod fork_report_state;
mod frontier_file;
mod head_merge;
mod head_store;
mod host_list;
mod inbox;
mod job;
mod receipt_time;
mod record_size;
mod relay;
mod removed_edges;
mod route;
mod route_file;
mod runtime;
mod shard_growth;
mod state;
mod statistics;
mod tokio_runtime;
mod trace;

pub use api::{
    AncestorHeaders, Backfill, BackfillPosition, BudgetedClient, CheckBudget, GroupPage, LeafPage,
    ListedDocument, ListedPrincipal, ListingStream, ObjectSummary, Page, Pager, Receipt, Restored,
    RevocationSummary, TargetStatus, is_fence_principal, validate_account_id,
};
pub use client::Client;
pub use config::{ClientConfig, ClientOptions};
pub use cursor_file::{load_cursor, save_cursor};
pub use deletion_policy::DeletionPolicy;
pub use duration::parse_duration;
pub use error::{ConnectionFailure, Error, Unavailable};
pub use expiry_text::{ParsedExpiry, parse_expiry};
pub use fork_report_state::ForkReport;
pub use freshledger_listing::{
    DocumentQuery, ListedChild, ListedGrant, ListedGroup, PAGE_ITEM_COUNT_MAX, PrincipalQuery,
};
pub use freshledger_planner::Explanation;
pub use freshledger_proof::log::Frontier;
pub use freshledger_protocol as protocol;
pub use freshledger_verifier::{
    CertifiedHead, CheckResult, DecidingGrant, Decision, DenialReason, ForkEvidence, ForkKind,
    InvalidProof, ListedEntry, Listing, PreviousCursor, ProvenLeaf, ProvenRead, SavedCheck,
    SavedHeads, SavedHistory, TrustedHead, TrustedManifest, WriteRequest,
};
pub use frontier_file::save_frontiers;
pub use host_list::{HOSTS_FILE, HostList};
pub use relay::{RelayEvent, RelayedRequest};
pub use route::{Route, RouteHints};
pub use route_file::save_route_hints;
pub use state::ClientParts;
pub use statistics::Statistics;
pub use trace::{CallTrace, NodeTraffic, TraceRecord};

/// Compiles the example in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/rust-client.md")]
struct ManualExample;
