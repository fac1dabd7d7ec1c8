//! What a member tells its peers for [healing](super::healing).

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Epoch, NodeId, TransitionReason};

/// Sent to each peer with each heartbeat, if the manifest is chained.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct HealthReport {
    /// It differs from that of the sender's previous process, except by chance.
    pub(super) process_id: u8,
    /// The epoch in which the sender signs for every shard.
    pub(super) active_epoch: Option<Epoch>,
    /// Whether it has lost data, and not yet completed log recovery.
    pub(super) is_damaged: bool,
    pub(super) is_disk_hung: bool,
    pub(super) is_stopping: bool,
    /// Acknowledges the members whose last report has `is_stopping`.
    pub(super) stopping_members: Vec<NodeId>,
    pub(super) suspicions: Vec<(NodeId, TransitionReason)>,
}
