//! The parts of frames that only the compact encoding uses. No verification reads them.

use std::ops::Range;
use std::sync::Arc;

use freshledger_proof::Hash;
use freshledger_proof::log::Frontier;
use freshledger_proof::state::ProofPart;

use crate::{LogLink, ObjectKey};

/// The index of a write in its request, and the bytes of a leaf that equal its encoding.
pub type WriteLocation = (usize, Range<usize>);

/// The digests of a check's object, of its principal, and of that principal's account.
pub type CheckDigests = [Hash; 3];

/// What a prover knows beyond its answer that lets the encoder shorten it, or saves the client a step.
/// Hints are no part of the answer's encoding, and all compare equal.
#[derive(Debug, Clone, Default, Eq)]
pub struct EncodingHints {
    /// The frontier of the log at the answer's head.
    pub frontier: Option<Arc<Frontier>>,
    /// The parts of the state proof, in ascending order of offset.
    pub state_proof_parts: Vec<ProofPart>,
    /// For each leaf, the write of the request that it holds.
    pub write_locations: Vec<Option<WriteLocation>>,
    /// The answer's part of a `Response::AncestorHints`.
    pub ancestor_chains: Vec<Vec<ObjectKey>>,
    /// The proven documents that have a parent or an indirect grant, in ascending order.
    pub linked_documents: Vec<ObjectKey>,
    /// The answer's part of a `Response::Links`.
    pub links: Vec<LogLink>,
    /// The index and the digests of each check that a part decides.
    pub check_digests: Vec<(u32, CheckDigests)>,
}

impl PartialEq for EncodingHints {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
