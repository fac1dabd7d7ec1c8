//! Submits an admin's changes of membership to a cell.

use std::collections::BTreeSet;
use std::time::Duration;

use freshledger_client::{Error as ClientError, HostList, TrustedManifest};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Enrollment, HostRole, InputError, Manifest, NodeId};
use freshledger_wire::{MembershipChange, Roster};

use crate::survey::Survey;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Repeats `change` until three members of the cell at `cell_index` have applied it. It fails with
    /// [`ClusterError::ChangeRefused`] once three find it inapplicable.
    pub(crate) fn submit_change(
        &self,
        manifest: &TrustedManifest,
        cell_index: usize,
        change: &MembershipChange,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let (mut manifest, mut confirmed) = (manifest.clone(), BTreeSet::new());
        wait_until_resolved(timeout, || {
            let members = manifest.get_cell(cell_index)?.members.iter().map(|member| member.id);
            let pending = Vec::from_iter(members.filter(|id| !confirmed.contains(id)));
            let client = self.create_query_client(&manifest, &HostList::default())?;
            let needed_count = QUORUM - confirmed.len();
            let results = crate::admin::broadcast_until(
                &client,
                &pending,
                async |client, node| client.change_membership(node, change.clone()).await,
                |results| results.iter().filter(|(_, it)| it.is_ok()).count() >= needed_count,
            );
            let (mut errors, mut refusals) = (Vec::new(), Vec::new());
            for (node, result) in results {
                match result {
                    Ok(true) => _ = confirmed.insert(node),
                    Ok(false) => {}
                    Err(error @ (ClientError::InvalidInput(_) | ClientError::Unauthorized(_))) => {
                        errors.push(format!("; node {node}: {error}"));
                        refusals.push(error);
                    }
                    Err(error) => errors.push(format!("; node {node}: {error}")),
                }
            }
            match refusals.into_iter().nth(QUORUM - 1) {
                Some(ClientError::InvalidInput(error)) => {
                    return Err(ClusterError::ChangeRefused {
                        cell: cell_index,
                        reason: error.reason,
                    });
                }
                Some(error) => return Err(error.into()),
                None if confirmed.len() >= QUORUM => return Ok(None),
                None => {}
            }
            if errors.len() >= QUORUM {
                // The cell may have replaced these members meanwhile.
                let survey =
                    self.survey_hosts(|host| host.cell.is_none_or(|it| it == cell_index))?;
                manifest = manifest.merge(&survey.manifest).unwrap_or(manifest.clone());
            }
            Ok(Some(format!(
                "{} members of cell {cell_index} have applied the change; expected {QUORUM}{}",
                confirmed.len(),
                errors.concat()
            )))
        })
    }

    /// Gives the cell at `cell_index` those removals and enrollments of the directory that it lacks.
    pub(crate) fn synchronize_cell(
        &self,
        survey: &Survey,
        cell_index: usize,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let rosters = Vec::from_iter(survey.list_cell_rosters(cell_index));
        for change in
            list_missing_records(&survey.manifest, &self.load_hosts()?, cell_index, &rosters)
        {
            self.submit_change(&survey.manifest, cell_index, &change, timeout)?;
        }
        Ok(())
    }

    /// Calls [`Self::synchronize_cell`] for each cell that has a quorum, and returns the other cells.
    pub(crate) fn synchronize_cells(&self, timeout: Duration) -> Result<Vec<usize>, ClusterError> {
        let (survey, mut skipped_cells) = (self.survey_cluster()?, Vec::new());
        for cell_index in 0..survey.manifest.cells.len() {
            match survey.has_quorum(cell_index) {
                true => self.synchronize_cell(&survey, cell_index, timeout)?,
                false => skipped_cells.push(cell_index),
            }
        }
        self.update_clients(&survey.manifest)?;
        Ok(skipped_cells)
    }
}

impl Survey {
    /// Returns whether three members of the cell at `cell_index` sign.
    pub(crate) fn has_quorum(&self, cell_index: usize) -> bool {
        self.list_voters(cell_index).filter(|node| node.is_signing()).count() >= QUORUM
    }
}

/// Lists the records of `hosts` that concern the cell at `cell_index`, and that none of its `rosters` has.
pub(crate) fn list_missing_records(
    manifest: &Manifest,
    hosts: &HostList,
    cell_index: usize,
    rosters: &[&Roster],
) -> Vec<MembershipChange> {
    let removals = hosts
        .removals
        .iter()
        .filter(|(host, _)| rosters.iter().all(|roster| !roster.removals.contains_key(host)));
    let enrollments = hosts.enrollments.values().filter(|signed| {
        let enrollment = signed.get_unverified();
        !hosts.is_removed(enrollment.host)
            && is_enrolled_in_cell(manifest, enrollment, cell_index)
            && rosters.iter().all(|roster| roster.find_host(enrollment.last_id).is_none())
    });
    let removals = removals.map(|(_, signed)| MembershipChange::Remove(signed.clone()));
    removals.chain(enrollments.cloned().map(MembershipChange::Enroll)).collect()
}

pub(crate) fn is_enrolled_in_cell(
    manifest: &Manifest,
    enrollment: &Enrollment,
    cell_index: usize,
) -> bool {
    match enrollment.role {
        HostRole::Voter => manifest.find_host_cell(enrollment.host) == Some(cell_index),
        HostRole::Spare(Some(cell)) | HostRole::Learner(cell) => cell as usize == cell_index,
        HostRole::Spare(None) | HostRole::Gateway => true,
    }
}

/// Fails for a cluster whose cells do not yet record their membership.
pub(crate) fn require_chained(manifest: &Manifest) -> Result<(), InputError> {
    let reason = "format version 5 is not active; run `cluster upgrade` first";
    manifest.is_chained.then_some(()).ok_or_else(|| InputError::new("cluster state", reason))
}

/// Returns the first id from `unused_id` on that the cell at `cell_index` assigns. So two cells never
/// assign one id, and one cell enrolls an id only once.
pub(crate) fn select_host_id(manifest: &Manifest, cell_index: usize, unused_id: NodeId) -> NodeId {
    let is_assigned = |id: &u32| (*id as usize - 1) % manifest.cells.len() == cell_index;
    NodeId((unused_id.0..).find(is_assigned).expect("cell_index is below the number of cells"))
}
