//! The evidence by which a client makes a cell fence a shard. See `docs/internals/replication.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::wire::Refusal;
use crate::{Certificate, Hash, Head, ShardId};

/// A member fences a shard once this many others have. One alone may have a diverged replica.
pub const FENCE_WITNESS_COUNT: usize = 2;

/// The reason in the [`Refusal::Invalid`] for a conflicting head that fences nothing.
pub const DISCARDED_HISTORY_REASON: &str =
    "invalid evidence: the head may be from the history that a recovery has discarded";

const FENCED_REASON: &str = "the shard is fenced, because a client proved a rollback or fork";

/// A certified head, which a node is to compare with its cell's log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadEvidence {
    /// The shard whose head is to be compared.
    pub shard: ShardId,
    /// The certificate.
    pub certificate: Certificate,
    /// That head and any others that `heads_proof` covers, in ascending order of shard.
    pub heads: Vec<Head>,
    /// Multi-leaf proof of `heads` in `heads_root`.
    pub heads_proof: Vec<Hash>,
}

impl Refusal {
    /// Returns the refusal for a fenced shard. It has no variant of its own, so that clients of
    /// every wire version decode it and print its reason.
    pub fn for_fenced_shard() -> Self {
        Self::Storage(FENCED_REASON.to_owned())
    }

    /// Returns whether this is [`Self::for_fenced_shard`].
    pub fn is_for_fenced_shard(&self) -> bool {
        matches!(self, Self::Storage(reason) if reason == FENCED_REASON)
    }
}
