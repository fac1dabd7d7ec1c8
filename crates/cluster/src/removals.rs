//! Gives a host's removal to every cell, and decides whether it is final.
//!
//! A cell rejects each decision that follows the removal of its successor in the ordering shard's
//! log. An earlier decision stays valid, because three members may already have signed it. A roster
//! that has the removal also has those earlier decisions, so one such roster answers for its cell.

use std::time::Duration;

use freshledger_client::{HostList, TrustedManifest};
use freshledger_protocol::{Epoch, HostRole, NodeId, Removal, Signed};
use freshledger_wire::{MembershipChange, Roster};

use crate::cell_changes::is_enrolled_in_cell;
use crate::inventory::find_seat;
use crate::survey::Survey;
use crate::wait::PEER_TIMEOUT;
use crate::{ClusterDirectory, ClusterError};

/// How often a command gives a removal to a cell whose rosters do not show it afterward.
const ATTEMPT_COUNT_MAX: usize = 3;

/// What one cell can still do with a host that holds no seat.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum RemovalState {
    /// No roster has the removal, so the cell may accept the host.
    Unconfirmed,
    /// A decision from before the removal makes the host a voter once three members sign it.
    Decided,
    /// The cell never admits the host.
    Final,
}

/// Returns the state of `host` in a cell with `rosters`, whose members are known up to `epoch`.
fn compute_removal_state(host: NodeId, epoch: Epoch, rosters: &[&Roster]) -> RemovalState {
    let decisions = rosters.iter().flat_map(|roster| &roster.decisions);
    let mut unsigned = decisions.map(|it| &it.transition).filter(|it| it.epoch > epoch);
    if unsigned.any(|transition| transition.get_successor().id.to_host() == host) {
        RemovalState::Decided
    } else if rosters.iter().any(|roster| roster.removals.contains_key(&host)) {
        RemovalState::Final
    } else {
        RemovalState::Unconfirmed
    }
}

impl Survey {
    fn list_cells_in_state(&self, host: NodeId, state: RemovalState) -> Vec<usize> {
        let cells = self.manifest.cells.iter().enumerate().filter(|(index, cell)| {
            let rosters = Vec::from_iter(self.list_cell_rosters(*index));
            compute_removal_state(host, cell.epoch, &rosters) == state
        });
        cells.map(|(index, _)| index).collect()
    }

    /// Returns the index of a cell whose decision to admit `host` has no link yet.
    pub(crate) fn find_admitting_cell(&self, host: NodeId) -> Option<usize> {
        self.list_cells_in_state(host, RemovalState::Decided).pop()
    }

    /// Fails unless `host` can never be a voter or a gateway again. Returns the cells that lack its
    /// removal, none of which has it enrolled.
    fn require_final_removal(&self, host: NodeId) -> Result<Vec<usize>, ClusterError> {
        let seat_cell = find_seat(&self.manifest, host).map(|(cell_index, _)| cell_index);
        if let Some(cell_index) = seat_cell.or_else(|| self.find_admitting_cell(host)) {
            let reason = format!(
                "cell {cell_index} decided to make node {host} a voter before its removal, and a decision is final; stop that node, and run `cluster replace --node {host}`"
            );
            return Err(ClusterError::Unavailable { reason });
        }
        let skipped_cells = self.list_cells_in_state(host, RemovalState::Unconfirmed);
        let enrollment = self.hosts.enrollments.get(&host).map(Signed::get_unverified);
        let may_accept = |cell_index: &&usize| {
            enrollment.is_some_and(|it| {
                // Nothing here records the cell that has enrolled a successor without a seat.
                let has_no_cell =
                    it.role == HostRole::Voter && self.manifest.find_host_cell(host).is_none();
                has_no_cell || is_enrolled_in_cell(&self.manifest, it, **cell_index)
            })
        };
        let accepting_cells = Vec::from_iter(skipped_cells.iter().filter(may_accept));
        if !accepting_cells.is_empty() {
            let reason = format!(
                "cells {accepting_cells:?} have no quorum, and may still accept node {host}; stop that node, and repeat this command once they serve"
            );
            return Err(ClusterError::Unavailable { reason });
        }
        Ok(skipped_cells)
    }
}

impl ClusterDirectory {
    /// Removes `host` in the cell at `cell_index`, then in the directory, and then in each other cell
    /// that has a quorum. Only [`Self::confirm_removal`] tells whether that suffices.
    pub(crate) fn submit_removal(
        &self,
        manifest: &TrustedManifest,
        cell_index: usize,
        host: NodeId,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let removal = MembershipChange::Remove(self.sign_removal(host)?);
        self.submit_change(manifest, cell_index, &removal, timeout)?;
        self.record_removals([host])?;
        if manifest.cells.len() > 1 {
            self.propagate_removal(host.to_host(), timeout)?;
        }
        Ok(())
    }

    /// Fails unless no cell can use the host of `node`, whose removal has been submitted. Returns the
    /// cells that lack the removal, although they could never admit that host.
    pub fn confirm_removal(
        &self,
        node: NodeId,
        timeout: Duration,
    ) -> Result<Vec<usize>, ClusterError> {
        // Before format 5, only the root key admits a member.
        if !self.load_manifest()?.is_chained {
            return Ok(Vec::new());
        }
        self.propagate_removal(node.to_host(), timeout)?.require_final_removal(node.to_host())
    }

    /// Gives the removal of `host` to each cell that has a quorum and lacks it. Returns a later survey.
    fn propagate_removal(&self, host: NodeId, timeout: Duration) -> Result<Survey, ClusterError> {
        let removal = MembershipChange::Remove(self.sign_removal(host)?);
        let mut survey = self.survey_cluster()?;
        for _ in 0..ATTEMPT_COUNT_MAX {
            let lacks_removal = |cell_index: &usize| {
                let mut rosters = survey.list_cell_rosters(*cell_index);
                survey.has_quorum(*cell_index) && !rosters.any(|it| it.removals.contains_key(&host))
            };
            let cell_indexes =
                Vec::from_iter((0..survey.manifest.cells.len()).filter(lacks_removal));
            if cell_indexes.is_empty() {
                break;
            }
            for cell_index in cell_indexes {
                // A cell that has just lost its quorum must not delay the others, or a replacement.
                let timeout = timeout.min(PEER_TIMEOUT);
                match self.submit_change(&survey.manifest, cell_index, &removal, timeout) {
                    Ok(()) | Err(ClusterError::Timeout { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            survey = self.survey_cluster()?;
        }
        Ok(survey)
    }

    pub(crate) fn sign_removal(&self, host: NodeId) -> Result<Signed<Removal>, ClusterError> {
        let removal = Removal { cluster_id: self.root_key.to_cluster_id(), host: host.to_host() };
        Ok(Signed::new(removal, &self.load_root_private_key()?.to_signing_key()))
    }

    /// Adds removals to the directory's copy. The next command gives them to the cells.
    pub(crate) fn record_removals(
        &self,
        hosts: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), ClusterError> {
        let mut list = HostList::default();
        for host in hosts {
            list.removals.insert(host.to_host(), self.sign_removal(host)?);
        }
        self.store_hosts(&list)
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{
        IDENTITY_ID_STEP, Identity, Member, MemberKeys, Transition, TransitionReason,
    };
    use freshledger_transport::PrivateKey;
    use freshledger_wire::Decision;

    use super::*;

    const HOST: NodeId = NodeId(6);

    /// Returns the roster of a member that has applied `leaves`: a decision for each successor's id,
    /// and the removal of [`HOST`] for `None`. As in a cell, a removed host is no successor.
    fn build_roster(leaves: &[Option<NodeId>]) -> Roster {
        let (root, mut roster) = (PrivateKey::generate(), Roster::default());
        let (key, cluster_id) = (root.to_signing_key(), root.to_public_key().to_cluster_id());
        for leaf in leaves {
            let Some(id) = *leaf else {
                roster.removals.insert(HOST, Signed::new(Removal { cluster_id, host: HOST }, &key));
                continue;
            };
            if roster.removals.contains_key(&id.to_host()) {
                continue;
            }
            let (zone, address, peer_address) = Default::default();
            let member =
                Member { id, public_key: root.to_public_key(), zone, address, peer_address };
            let transition = Transition {
                cluster_id,
                cell: 0,
                epoch: Epoch(roster.decisions.len() as u64 + 2),
                previous: MemberKeys::from_iter([&member]).compute_digest(),
                retired: NodeId(1),
                successor: Signed::new(Identity { cluster_id, member }, &key),
                reason: TransitionReason::Silent,
            };
            roster.decisions.push(Decision { transition, timestamp_ms: 0 });
        }
        roster
    }

    /// Covers each log of four leaves, each pair of applied prefixes, and each epoch of the manifest.
    #[test]
    fn removal_is_final_exactly_if_it_is_applied_and_no_later_epoch_admits_the_host() {
        let kinds = [None, Some(HOST), Some(NodeId(HOST.0 + IDENTITY_ID_STEP)), Some(NodeId(7))];
        for number in 0..kinds.len().pow(4) {
            let log = [0, 2, 4, 6].map(|shift| kinds[number >> shift & 3]);
            let prefixes = [0, 1, 2, 3, 4].map(|length| build_roster(&log[..length]));
            let transitions = Vec::from_iter(prefixes[4].decisions.iter().map(|it| &it.transition));
            for (index, epoch) in (0..25).flat_map(|it| (1..6).map(move |epoch| (it, Epoch(epoch))))
            {
                let lengths = [index / 5, index % 5];
                let is_applied = log[..lengths[0].max(lengths[1])].contains(&None);
                let is_admitted = (transitions.iter())
                    .any(|it| it.epoch > epoch && it.get_successor().id.to_host() == HOST);
                let state = compute_removal_state(HOST, epoch, &lengths.map(|it| &prefixes[it]));
                let context = format!("{log:?} {lengths:?} {epoch}");
                assert_eq!(state == RemovalState::Final, is_applied && !is_admitted, "{context}");
            }
        }
    }
}
