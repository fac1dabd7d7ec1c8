//! One shard's answer, before and after the head tracker has accepted it.

use std::fmt;
use std::sync::Arc;

use freshledger_proof::{Hash, log};
use freshledger_protocol::{Nonce, ShardId};

use crate::request_start::RequestStart;
use crate::{
    CertifiedHead, CertifiedState, HeadPair, InvalidProof, ProvenLeaf, ProvenRead, VerifyError,
    WriteReceipt,
};

/// The proven results of one shard's request.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct ProvenResults {
    /// One result for each read, in the request's order.
    pub reads: Vec<ProvenRead>,
    /// One result for each write, in the request's order. `None` means that the outcome is unknown:
    /// the node claims, without proof, that the write was outside the duplicate window, or the log holds
    /// another write with its request id.
    pub writes: Vec<Option<WriteReceipt>>,
    /// The leaves of the leaf read, without a gap: ascending for a range, descending for a history.
    pub leaves: Vec<ProvenLeaf>,
}

/// An answer that passed all five checks. Only a [`HeadTracker`](crate::HeadTracker) creates one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CertifiedAnswer {
    pub(crate) head: CertifiedHead,
    pub(crate) start: Arc<RequestStart>,
    pub(crate) results: ProvenResults,
}

impl CertifiedAnswer {
    /// Returns the head at which the results hold.
    pub fn head(&self) -> &CertifiedHead {
        &self.head
    }

    /// Returns the nonce for which the head was certified.
    pub fn nonce(&self) -> Nonce {
        self.start.nonce
    }

    /// Returns the state at the head, for further reads of the calls that this answer serves.
    pub fn to_state(&self) -> CertifiedState {
        CertifiedState { head: self.head.clone(), start: Arc::clone(&self.start) }
    }

    /// Returns the results.
    pub fn results(&self) -> &ProvenResults {
        &self.results
    }

    /// Returns the results, to be passed to their callers.
    pub fn into_results(self) -> ProvenResults {
        self.results
    }
}

/// An answer with a valid quorum, nonce and proofs. It stays unreadable until
/// [`HeadTracker::accept_answer`](crate::HeadTracker::accept_answer) links it to the newest head.
#[must_use]
pub struct VerifiedAnswer {
    pub(crate) unlinked: CertifiedAnswer,
    pub(crate) link: Link,
}

impl VerifiedAnswer {
    /// Returns the answered shard.
    pub fn shard(&self) -> ShardId {
        self.unlinked.head.shard
    }
}

impl fmt::Debug for VerifiedAnswer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shard = self.shard();
        formatter.debug_struct("VerifiedAnswer").field("shard", &shard).finish_non_exhaustive()
    }
}

/// What is known about the earlier log that an answer's head extends.
pub(crate) enum Link {
    /// The head is the one that the tracker held when the request began.
    KnownHead,
    /// The head extends the log with this size and root.
    Proven { size: u64, log_root: Hash },
}

impl Link {
    /// Checks an answer's consistency `proof` from `size` to `head`. `known_pair` holds the head
    /// that was newest when the request began, and `head`.
    ///
    /// `size` may belong to an earlier reply that another thread is still verifying. The old root
    /// is then derived from the proof, and the tracker compares it with its own.
    pub(crate) fn verify_proof(
        known_pair: Option<HeadPair>,
        head: &CertifiedHead,
        size: u64,
        proof: &[Hash],
    ) -> Result<Self, VerifyError> {
        if let Some(heads) = known_pair.filter(|heads| heads.smaller().size == size) {
            heads.verify_link(proof)?;
            let log_root = heads.smaller().log_root;
            return Ok(if size == head.size {
                Self::KnownHead
            } else {
                Self::Proven { size, log_root }
            });
        }
        let (log_root, _) = log::verify_prefix(size, head.size, &head.log_root, proof)
            .map_err(|error| InvalidProof::Consistency(head.shard, error))?;
        Ok(Self::Proven { size, log_root })
    }
}
