//! Replication to learners and spares, outside Raft, and a host's changes of role.
//!
//! A learner receives only committed entries, so any replica can be its source, and no leader,
//! election or flow control depends on it. It keeps no WAL: after a restart it continues from its
//! checkpoints. `docs/internals/replication.md` describes the design.

mod feed;
mod followed_shard;
mod follower;
mod history_check;
mod learner_peers;
mod message;
mod retirement;
mod roster;
mod source;
mod spare;
mod spare_pool;
mod spare_state;
mod voter_side;
mod voters;

pub(crate) use self::follower::Follower;
pub(super) use self::history_check::HistoryCheck;
pub(super) use self::learner_peers::LearnerPeers;
pub use self::message::is_learner_frame;
pub(super) use self::message::{
    Cursor, LearnerMessage, RootPrefix, Seal, SourceReport, Subscription, decode_frame,
    truncate_root,
};
pub use self::roster::FollowerHost;
pub use self::spare_pool::ReadySpare;

/// What the runtime must do so that its host can change its role.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum HostAction {
    /// Checkpoint every shard now, since a promotion waits for that.
    SaveCheckpoints,
    /// Make the manifest durable, and start the node again.
    Restart,
    /// Make the manifest and the claim of the cell with this index durable, and start the node again.
    StoreClaim(usize),
    /// Make the manifest durable, delete the keys of the node's identity, and then its WAL. Start the
    /// host again as a spare with its next identity.
    DeleteIdentity,
}

/// Totals and gauges of a node's work for learners, or as one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LearnerMetrics {
    /// The cell's learners in the node's list.
    pub listed_count: u64,
    /// Those that serve clients, as far as the node knows.
    pub serving_count: u64,
    /// The spares that report to this voter.
    pub spare_count: u64,
    /// Those of them that the cell can promote.
    pub ready_spare_count: u64,
    /// Bytes of entries that the node has sent to learners.
    pub sent_entry_bytes: u64,
    /// Times that this learner has changed the source of its entries.
    pub source_change_count: u64,
    /// This learner's shards whose history differs from the cell's.
    pub diverged_shard_count: u64,
}

impl LearnerMetrics {
    fn collect(roster: &roster::FollowerHosts, feed: &feed::Feed) -> Self {
        Self {
            listed_count: roster.list_learners().count() as u64,
            serving_count: roster.list_serving().len() as u64,
            sent_entry_bytes: feed.sent_bytes,
            ..Self::default()
        }
    }
}
