//! What a recovery finds on a disk. The hosts produce it, and the observer checks it.

use freshledger_merkle::log::MemoryLog;
use freshledger_replica::generation::ShardSurvey;
use freshledger_replica::state_machine::StateMachine;
use freshledger_replica::{AppliedEntry, CommittedEntry, RaftPosition};

/// A shard of a stopped disk, after every entry of its WAL.
pub(crate) struct ReplayedShard {
    pub(crate) survey: ShardSurvey,
    pub(crate) checkpoint_position: RaftPosition,
    /// The entries after the checkpoint.
    pub(crate) entries: Vec<(CommittedEntry, AppliedEntry)>,
    pub(crate) log: MemoryLog,
    pub(crate) machine: StateMachine,
}
