//! The largest observed size of a shard's log, as a function of time.

use freshledger_protocol::ShardId;

use super::Replay;
use crate::history::{Operation, Reply};

/// Evidence that the log had `size` leaves by `time_ns`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Observation {
    pub(super) time_ns: u64,
    pub(super) size: u64,
    /// The operation that returned `size`, or `None` if nodes reported it.
    pub(super) operation_id: Option<u64>,
}

/// Observations in ascending order of both time and size.
pub(super) struct Timeline(Vec<Observation>);

impl FromIterator<Observation> for Timeline {
    fn from_iter<T: IntoIterator<Item = Observation>>(observations: T) -> Self {
        let mut observations = Vec::from_iter(observations);
        observations.sort_unstable();
        observations.dedup_by(|later, earlier| later.size <= earlier.size);
        Self(observations)
    }
}

impl Timeline {
    /// Builds the timeline of the sizes that `operations` returned.
    pub(super) fn from_operations(
        shard: ShardId,
        operations: &[&Operation],
        replay: &Replay,
    ) -> Self {
        let build_observation = |operation: &&Operation| {
            let size = match &operation.reply {
                Reply::Written { size, .. } | Reply::Read { size, .. } => *size,
                Reply::Heads(heads) => heads[shard.index()].size,
                Reply::Rejected(_) => replay.writes.get(&operation.id)?.last_index + 1,
                Reply::Failed(_) | Reply::OutcomeUnknown(_) | Reply::RevokedAll => return None,
            };
            Some(Observation { time_ns: operation.end_ns, size, operation_id: Some(operation.id) })
        };
        operations.iter().filter_map(build_observation).collect()
    }

    /// Returns the timeline of the observations of both `self` and `other`.
    pub(super) fn merge_with(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }

    /// Returns the largest observation before `time_ns`. No later call may be answered below it.
    pub(super) fn find_floor(&self, time_ns: u64) -> Observation {
        let count = self.0.partition_point(|observation| observation.time_ns < time_ns);
        self.0[..count].last().copied().unwrap_or_default()
    }

    /// Returns the time by which the leaf at `leaf_index` had been observed.
    pub(super) fn find_visible_time_ns(&self, leaf_index: u64) -> Option<u64> {
        let count = self.0.partition_point(|observation| observation.size <= leaf_index);
        self.0.get(count).map(|observation| observation.time_ns)
    }
}
