//! Keeps a spare or a learner from being removed while it may hold the last copy of a log segment.
//!
//! An active voter lacks a segment only if three other voters hold it, or if neither a voter, a
//! former voter nor an answering follower does.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use freshledger_wire::HostState;

use crate::survey::Survey;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, NodeReport, NodeState};

impl ClusterDirectory {
    /// Waits until the voters need no log segment of `host`, and returns the survey that shows it.
    /// `cell_index` is `None` if the host's cell is unknown.
    pub(crate) fn wait_until_segments_copied(
        &self,
        mut survey: Survey,
        host: NodeId,
        cell_index: Option<usize>,
        timeout: Duration,
    ) -> Result<Survey, ClusterError> {
        wait_until_resolved(timeout, || {
            if survey.describe_uncopied_segments(host, cell_index).is_some() {
                survey = self.survey_cluster()?;
            }
            Ok(survey.describe_uncopied_segments(host, cell_index))
        })?;
        Ok(survey)
    }
}

impl Survey {
    /// Returns the fewest log segments that a signing voter lacks, in a cell that `host` may follow.
    pub(crate) fn count_lost_segments(&self, host: NodeId, cell_index: Option<usize>) -> u64 {
        let cells = self.list_followed_cells(host, cell_index);
        cells.filter_map(|cell| self.count_missing_segments(cell)).sum()
    }

    fn describe_uncopied_segments(
        &self,
        host: NodeId,
        cell_index: Option<usize>,
    ) -> Option<String> {
        let host_report = self.find_report(host).filter(|it| it.is_signing());
        let host_missing_count = host_report.and_then(|it| it.missing_segment_count);
        let is_replicated = |voter: &&NodeReport| {
            voter.state == NodeState::Active
                || (voter.is_signing() && voter.missing_segment_count == Some(0))
        };
        let cell = self.list_followed_cells(host, cell_index).find(|&cell| {
            self.list_voters(cell).filter(is_replicated).count() < QUORUM
                || host_missing_count.is_some_and(|it| Some(it) < self.count_missing_segments(cell))
        })?;
        Some(format!(
            "voters of cell {cell} still lack old log segments, of which node {host} may hold the \
             last copy; start it if it is down, and repeat the command once `cluster status` shows \
             none to copy, or pass --accept-segment-loss"
        ))
    }

    /// Any serving cell may have claimed a silent spare that was installed as an empty one.
    fn list_followed_cells(
        &self,
        host: NodeId,
        cell_index: Option<usize>,
    ) -> impl Iterator<Item = usize> {
        let host_state = self.find_report(host).and_then(NodeReport::find_host_state);
        (0..self.manifest.cells.len()).filter(move |&cell| match cell_index {
            Some(cell_index) => cell == cell_index,
            None => host_state != Some(HostState::Empty) && self.has_quorum(cell),
        })
    }

    fn count_missing_segments(&self, cell_index: usize) -> Option<u64> {
        let voters = self.list_voters(cell_index).filter(|it| it.is_signing());
        voters.filter_map(|it| it.missing_segment_count).min()
    }

    fn find_report(&self, host: NodeId) -> Option<&NodeReport> {
        self.reports.iter().find(|it| it.id == host)
    }
}
