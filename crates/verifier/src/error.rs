//! Why a response is not accepted.

use std::sync::Arc;

use freshledger_proof::{log, state};
use freshledger_protocol::limits::ACCESS_RECORD_LIMIT;
use freshledger_protocol::{DecodeError, Epoch, ManifestError, NodeId, ShardId};

use crate::ForkEvidence;

/// Why a response yields no answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The response proves nothing. Another node may answer correctly.
    #[error("invalid proof: {0}")]
    InvalidProof(InvalidProof),
    /// The response names another epoch than the manifest, as it may during a membership change.
    /// Retry; if `actual` is higher, fetch the manifest first.
    #[error("shard {shard} answered in epoch {actual}; the manifest has epoch {expected}")]
    EpochMismatch {
        /// The shard.
        shard: ShardId,
        /// The epoch in the request's manifest.
        expected: Epoch,
        /// The unverified epoch in the response.
        actual: Epoch,
    },
    /// Quorums signed two heads that break the ledger's promises.
    #[error(transparent)]
    Fork(Arc<ForkEvidence>),
}

// `#[from]` would also make the check a source, which error chains would print a second time.
impl From<InvalidProof> for VerifyError {
    fn from(error: InvalidProof) -> Self {
        Self::InvalidProof(error)
    }
}

/// The check that a response failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum InvalidProof {
    /// A saved check cannot end within the limits of a search.
    #[error(transparent)]
    TooManyGroups(crate::TooManyGroups),
    /// The root key did not sign the manifest.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The answers are missing, repeated or out of order.
    #[error("expected 1 or more heads in ascending order of shard")]
    UnsortedShards,
    /// An answer is for a shard outside the request or the certificate's cell.
    #[error("unexpected answer for shard {0}")]
    UnexpectedShard(ShardId),
    /// The certificate does not cover the nonce, as in a replayed response.
    #[error("the certificate does not cover the nonce: {0}")]
    Nonce(log::ProofError),
    /// The certificate does not cover the heads.
    #[error("the certificate does not cover the heads: {0}")]
    Heads(log::ProofError),
    /// The signers are repeated or out of order.
    #[error("the signatures are not in strictly ascending order of node")]
    UnsortedSigners,
    /// Too few members signed for a shard.
    #[error("fewer than 3 members signed for shard {0}")]
    NoQuorum(ShardId),
    /// A member's key did not make the signature.
    #[error("the signature of node {0} is invalid")]
    Signature(NodeId),
    /// The consistency proof does not link the two sizes.
    #[error("consistency proof of shard {0}: {1}")]
    Consistency(ShardId, log::ProofError),
    /// The state proof does not answer the reads at the head.
    #[error("state proof of shard {0}: {1}")]
    State(ShardId, state::ProofError),
    /// The result of an `Access` read reaches its record limit, so it may omit group grants.
    #[error("an Access result of shard {0} reaches the limit of {ACCESS_RECORD_LIMIT} records")]
    IncompleteAccess(ShardId),
    /// The leaves are not in the head's log.
    #[error("inclusion proof of shard {0}: {1}")]
    Leaves(ShardId, log::ProofError),
    /// The answer lacks a leaf that it must hold.
    #[error("the answer for shard {0} lacks leaf {1}")]
    MissingLeaf(ShardId, u64),
    /// The answer's leaves do not hold exactly the request's writes.
    #[error("the answer for shard {0} does not match the request's writes")]
    WriteMismatch(ShardId),
    /// The answer holds a proof or a leaf that nothing asked for.
    #[error("the answer for shard {0} holds data that was not requested")]
    UnrequestedData(ShardId),
    /// A proven record or leaf cannot be decoded.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The request asked for the signers' time, and a signer stated none.
    #[error("the certificate for shard {0} lacks the signers' time")]
    MissingTime(ShardId),
    /// A saved check of format version 1 decides on a state that its own last step supersedes.
    #[error("the last step proves a newer state of the document, which gives another decision")]
    ContradictedDecision,
    /// A field of a saved file differs from the value that its proofs determine.
    #[error("the field `{0}` does not match the proofs")]
    FieldMismatch(&'static str),
}
