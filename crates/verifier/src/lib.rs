//! Turns a response, a nonce and trusted heads into a verified answer.
//!
//! The crate performs no I/O, reads no clock and generates no randomness. One request takes three
//! calls, of which only the first and the last need the shared [`HeadTracker`]:
//!
//! 1. [`HeadTracker::begin_request`] binds a nonce to the heads known before it is sent.
//! 2. [`PendingRequest::verify_response`] checks signatures and proofs. Its result is unreadable.
//! 3. [`HeadTracker::accept_answer`] advances the head and returns the [`CertifiedAnswer`].
//!
//! A call to a gateway takes the same steps, with [`HeadTracker::begin_call`] and
//! [`PendingCall::verify_part`].
//!
//! A decision that takes several requests is a step machine, which states its next request and takes
//! the proven results: [`CheckDriver`], [`ListingScan`], [`PendingWrite`],
//! [`HistorySearch`] and [`UnlinkedHeads`]. All access rules are in [`evaluate_check`].

#![forbid(unsafe_code)]

mod ancestry;
mod anchor;
mod answer;
mod attested_sizes;
mod broken_variant;
mod call;
mod certified_head;
mod certified_state;
mod clocks;
mod conclusion;
mod curve;
mod decision;
mod driver;
mod error;
mod evaluator;
mod file;
mod fork;
mod history_search;
mod interval;
mod leaves;
mod listing;
mod manifest;
mod pending_write;
mod precomputed_key;
mod quorum;
mod read_result;
mod reads;
mod request;
mod request_start;
mod result_set;
mod signature_caches;
mod tracker;
mod trusted_head;
mod unlinked_heads;
mod write_conditions;
mod write_request;

pub use ancestry::{
    Ancestry, ChainMatches, INHERITED_STATUSES, find_link_start, list_early_active_reads,
    list_early_status_reads,
};
pub use answer::{CertifiedAnswer, ProvenResults, VerifiedAnswer};
pub use broken_variant::BrokenVariant;
pub use call::{PendingCall, RemainingProofs, VerifiedPart};
pub use certified_head::CertifiedHead;
pub use certified_state::CertifiedState;
pub use conclusion::Conclusion;
pub use decision::{CheckResult, DecidingGrant, Decision, DenialReason, TooManyGroups};
pub use driver::{CheckDriver, CheckStep};
pub use error::{InvalidProof, VerifyError};
pub use evaluator::{
    AccessPath, AccessPaths, Chain, ChainEnd, Evaluation, Goals, OpenPath, Query, evaluate_check,
};
pub use file::{
    CheckRecorder, FileError, HistoryRecorder, PreviousCursor, Recorder, SavedCheck, SavedHeads,
    SavedHistory, VerifiedFile, verify_file,
};
pub use fork::{ForkEvidence, ForkKind, HeadPair};
pub use history_search::{
    HistorySearch, RetrySearch, SearchError, SearchStep, WriteAbsent, WriteProof,
};
pub use interval::ReadInstant;
pub use leaves::{ProvenLeaf, WriteReceipt};
pub use listing::{ListedEntry, Listing, ListingScan, ListingStep};
pub use manifest::TrustedManifest;
pub use pending_write::{AttemptBase, CallEnded, PendingWrite, TimeSample, WriteDecision};
pub use quorum::SignatureCache;
pub use read_result::ReadResult;
pub use reads::{Certified, ProvenRead};
pub use request::PendingRequest;
pub use result_set::ResultSet;
pub use signature_caches::SignatureCaches;
pub use tracker::{Acceptance, HeadTracker, UnlinkedAnswer};
pub use trusted_head::{PinnedHead, TrustedHead};
pub use unlinked_heads::UnlinkedHeads;
pub use write_request::WriteRequest;
