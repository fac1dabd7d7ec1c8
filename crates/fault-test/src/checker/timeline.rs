//! The largest size of a shard's log that any client had been shown, as a function of time.

use freshledger_protocol::ShardId;

use super::Replay;
use crate::history::{Operation, Reply};

/// An operation's proof that the log had `size` leaves by `time_ns`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Observation {
    time_ns: u64,
    pub(super) size: u64,
    operation_id: u64,
}

/// Observations in ascending order of both time and size.
pub(super) struct Timeline(Vec<Observation>);

impl Timeline {
    pub(super) fn new(shard: ShardId, operations: &[&Operation], replay: &Replay) -> Self {
        let build_observation = |operation: &&Operation| {
            let size = match &operation.reply {
                Reply::Written { size, .. } | Reply::Read { size, .. } => *size,
                Reply::Heads(heads) => heads[shard.index()].size,
                Reply::Rejected(_) => replay.writes.get(&operation.id)?.last_index + 1,
                Reply::Failed(_) | Reply::OutcomeUnknown(_) => return None,
            };
            Some(Observation { time_ns: operation.end_ns, size, operation_id: operation.id })
        };
        let mut observations: Vec<_> = operations.iter().filter_map(build_observation).collect();
        observations.sort_unstable();
        observations.dedup_by(|later, earlier| later.size <= earlier.size);
        Self(observations)
    }

    /// Returns the largest observation before `time_ns`. No later call may be answered below it.
    pub(super) fn find_floor(&self, time_ns: u64) -> Observation {
        let count = self.0.partition_point(|observation| observation.time_ns < time_ns);
        self.0[..count].last().copied().unwrap_or_default()
    }

    /// Returns the time by which a client had been shown a head with the leaf at `leaf_index`.
    pub(super) fn find_visible_time_ns(&self, leaf_index: u64) -> Option<u64> {
        let count = self.0.partition_point(|observation| observation.size <= leaf_index);
        self.0.get(count).map(|observation| observation.time_ns)
    }
}
