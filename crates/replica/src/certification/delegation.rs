//! The messages by which a learner has a voter certify its nonces.
//!
//! The learner pads its batch to a perfect tree, and sends the root. The voter uses that root as a
//! leaf hash in its own next round, so one certificate serves its clients and any number of learners.
//! A client's proof is its path in the learner's tree, followed by the root's path in the voter's.
//!
//! The round is an ordinary one: its `nonce_root` commits to every client's nonce, and three voters
//! each enforce their own floor. Nothing that a learner sends can lower a floor.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Certificate, Hash, ShardId, ShardMask};

use crate::NoncePath;

/// Asks a voter for a certificate that covers `subtree_root`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DelegatedRound {
    pub(super) subtree_root: Hash,
    /// Whether the signers are to state their clocks.
    pub(super) is_timed: bool,
    /// Whether any of the requests is a restore.
    pub(super) has_restore: bool,
    /// The learner's commit position of each shard. It holds no older state.
    pub(super) sizes_min: BTreeMap<ShardId, u64>,
}

impl DelegatedRound {
    pub(crate) fn is_well_formed(&self, cell_shards: ShardMask) -> bool {
        !self.sizes_min.is_empty()
            && self.sizes_min.keys().all(|shard| cell_shards.contains(*shard))
    }
}

/// Answers some shards of a [`DelegatedRound`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DelegationReply {
    pub(super) subtree_root: Hash,
    pub(super) result: Result<DelegatedCertificate, (ShardMask, Refusal)>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DelegatedCertificate {
    pub(super) certificate: Certificate,
    pub(super) subtree_path: NoncePath,
    /// The leaves of the tree under `heads_root`; `None` for a shard outside the proposal.
    pub(super) head_hashes: Vec<Option<Hash>>,
    /// The size of each certified head.
    pub(super) sizes: BTreeMap<ShardId, u64>,
}
