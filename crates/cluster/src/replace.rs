//! An operator's replacement of a member by a new host.
//!
//! Each step is idempotent, and the cell's state says which comes next, so repeating a call resumes it:
//!
//! 1. Write the successor's files, remove the old host in every cell, so that none of its identities
//!    returns, and enroll the successor.
//! 2. Have the cell decide the replacement, and give the successor the link.
//! 3. Start the successor on an empty data directory or a learner's, and wait until it holds the whole log.
//! 4. Stop the retired node, delete its keys, and [confirm](ClusterDirectory::confirm_removal) its removal.
//!
//! Before format 5, [a root-signed manifest](crate::old_clusters) takes the place of steps 1 and 2.

use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{
    Cell, Enrollment, HostRole, Identity, InputError, Manifest, Member, MovePhase, NodeId, Signed,
};
use freshledger_transport::{
    FileAccess, PrivateKey, SIGNING_KEY_FILE, TextFile, read_text_file, write_file_atomically,
};
use freshledger_wire::MembershipChange;

use crate::cell_changes::select_host_id;
use crate::directory::{MANIFEST_FILE, NODES_DIRECTORY, get_member};
use crate::hosts::validate_hosts;
use crate::inventory::find_seat;
use crate::lifecycle::require_loopback;
use crate::node_files::{NewNode, PREDECESSOR_FILE};
use crate::node_report::require_accepted_credential;
use crate::survey::Survey;
use crate::wait::{PEER_TIMEOUT, wait_until_resolved};
use crate::{ClusterDirectory, ClusterError, Launcher, NodeReport, NodeState, SuccessorOptions};

impl ClusterDirectory {
    /// Performs steps 1 and 2 for the member on the host `retired`, and returns its successor. That
    /// is a former spare if the cell has replaced the member by itself, and `options` are then unused.
    pub fn begin_replacement(
        &self,
        retired: NodeId,
        options: &SuccessorOptions,
        timeout: Duration,
    ) -> Result<Member, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let (retired, mut survey) = (retired.to_host(), self.survey_cluster()?);
        if find_seat(&survey.manifest, retired).is_none() {
            survey = self.remove_unseated_host(survey, retired, timeout)?;
        }
        if find_seat(&survey.manifest, retired).is_some() {
            let result = match survey.manifest.is_chained {
                true => self.decide_replacement(survey, retired, options, timeout),
                false => self.sign_replacement(&survey.manifest, retired, options, timeout),
            };
            // The cell also refuses if it has just replaced the member by itself.
            let result = match result {
                Ok(()) | Err(ClusterError::ChangeRefused { .. }) => result,
                Err(error) => return Err(error),
            };
            survey = self.survey_cluster()?;
            if find_seat(&survey.manifest, retired).is_some() {
                result?;
                let reason = format!(
                    "no member reports the successor of node {retired}; repeat the command"
                );
                return Err(ClusterError::Unavailable { reason });
            }
        }
        let manifest = &survey.manifest;
        let Some((_, successor)) = find_successor(manifest, retired) else {
            return Err(get_member(manifest, retired).expect_err("it has no seat").into());
        };
        if self.is_restored_member(successor)? {
            let reason = format!(
                "a restore has replaced node {retired} by node {id}; to replace that member, pass --node {id}",
                id = successor.id
            );
            return Err(InputError::new("node", reason).into());
        }
        if !self.is_former_spare(successor)? {
            self.require_options(successor, options)?;
        }
        self.update_node_manifest(successor.id, manifest)?;
        Ok(successor.clone())
    }

    /// Returns whether a cell has chosen `successor` among its spares, and no command has created it.
    pub fn is_former_spare(&self, successor: &Member) -> Result<bool, ClusterError> {
        let (host, hosts) = (successor.id.to_host(), self.load_hosts()?);
        let role = hosts.enrollments.get(&host).map(|it| it.get_unverified().role);
        Ok(successor.id != host || matches!(role, Some(HostRole::Spare(_))))
    }

    /// Removes `host` if it has been a voter, or a cell has decided to make it one. In the latter case,
    /// waits until it has its seat, which only a replacement ends. Returns a later survey.
    fn remove_unseated_host(
        &self,
        mut survey: Survey,
        host: NodeId,
        timeout: Duration,
    ) -> Result<Survey, ClusterError> {
        let last_cell = find_successor(&survey.manifest, host).map(|(cell_index, _)| cell_index);
        let Some(cell_index) = survey.find_admitting_cell(host).or(last_cell) else {
            return Ok(survey);
        };
        if survey.manifest.is_chained && survey.hosts.find_host(host).is_some() {
            self.submit_removal(&survey.manifest, cell_index, host, timeout)?;
        }
        wait_until_resolved(timeout, || {
            survey = self.survey_cluster()?;
            Ok(survey.find_admitting_cell(host).map(|cell_index| {
                format!(
                    "cell {cell_index} has decided to make node {host} a voter, and can replace it only once {QUORUM} other voters have signed that; start the voters that are down"
                )
            }))
        })?;
        Ok(survey)
    }

    pub(crate) fn require_options(
        &self,
        successor: &Member,
        options: &SuccessorOptions,
    ) -> Result<(), ClusterError> {
        options.learner.map_or(Ok(()), |learner| self.require_promotion(successor, learner))?;
        options.require_match(successor)
    }

    fn decide_replacement(
        &self,
        survey: Survey,
        retired: NodeId,
        options: &SuccessorOptions,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.require_no_next_manifest()?;
        let (manifest, root) = (&survey.manifest, self.load_root_private_key()?);
        let (cell_index, member) = find_seat(manifest, retired).expect("the caller found the seat");
        if manifest.move_phase != MovePhase::Complete || survey.is_held(cell_index) {
            let reason = "shards are moving; finish `cluster add-cell`, or cancel it";
            return Err(InputError::new("cluster state", reason).into());
        }
        let (enrollment, successor) = match self
            .find_pending_successor(&survey, retired, options)?
        {
            Some(pending) => self.wait_until_replaceable(manifest, retired).map(|()| pending)?,
            None => {
                let id =
                    select_host_id(manifest, cell_index, self.compute_unused_host_id(manifest)?);
                let node = self.create_successor(manifest, member.id, id, options)?;
                let path = self.node_directory(id).join(PREDECESSOR_FILE);
                write_file_atomically(&path, retired.to_string().as_bytes(), FileAccess::Public)?;
                (node.sign_enrollment(&root), node.to_member())
            }
        };
        self.submit_removal(manifest, cell_index, retired, timeout)?;
        self.synchronize_cell(&survey, cell_index, timeout)?;
        self.submit_change(
            manifest,
            cell_index,
            &MembershipChange::Enroll(enrollment.clone()),
            timeout,
        )?;
        self.record_enrollments([enrollment])?;
        let identity = Identity { cluster_id: manifest.cluster_id, member: successor };
        let successor = Signed::new(identity, &root.to_signing_key());
        let change = MembershipChange::Replace { retired: member.id, successor };
        self.submit_change(manifest, cell_index, &change, timeout)
    }

    /// Returns the host that an interrupted call has enrolled in place of `retired`, if it fits `options`.
    fn find_pending_successor(
        &self,
        Survey { manifest, hosts, .. }: &Survey,
        retired: NodeId,
        options: &SuccessorOptions,
    ) -> Result<Option<(Signed<Enrollment>, Member)>, ClusterError> {
        for enrollment in hosts.list_hosts().filter(|it| it.role == HostRole::Voter) {
            let Enrollment { host: id, zone, address, peer_address, .. } = enrollment.clone();
            let directory = self.node_directory(id);
            if manifest.find_host_cell(id).is_none()
                && read_text_file(&directory.join(PREDECESSOR_FILE)).ok()
                    == Some(retired.to_string())
            {
                let public_key =
                    PrivateKey::load(&directory.join(SIGNING_KEY_FILE))?.to_public_key();
                let member = Member { id, public_key, zone, address, peer_address };
                if self.require_options(&member, options).is_ok() {
                    return Ok(Some((hosts.enrollments[&id].clone(), member)));
                }
            }
        }
        Ok(None)
    }

    /// Checks the replacement of the member `retired` by the host `id`, and writes that host's files.
    pub(crate) fn create_successor(
        &self,
        manifest: &TrustedManifest,
        retired: NodeId,
        id: NodeId,
        options: &SuccessorOptions,
    ) -> Result<NewNode, ClusterError> {
        let node =
            NewNode::generate(id, self.compute_successor_placement(manifest, retired, options)?);
        let leaving_hosts = Vec::from_iter(options.learner.into_iter().chain([retired.to_host()]));
        self.require_unused_addresses(manifest, &node.placement, &leaving_hosts)?;
        let mut cell = manifest.cells[node.placement.cell].clone();
        cell.members.retain(|member| member.id != retired);
        cell.members.push(node.to_member());
        validate_spread(&cell, id)?;
        validate_hosts(&[cell], |member| member == id)?;
        self.wait_until_replaceable(manifest, retired)?;
        self.require_no_leftover_data(id)?;
        let predecessor = options.learner.unwrap_or(retired);
        let mut settings =
            self.inherit_node_settings(manifest, node.placement.cell, predecessor)?;
        settings.extend(options.learner.map(|learner| ("promoted_from".into(), learner.0.into())));
        self.write_node_files(&node, &self.load_root_private_key()?, manifest.signed(), &settings)?;
        Ok(node)
    }

    /// Performs step 3. A successor on another host is only awaited: the operator starts it.
    /// Returns the number of log segments that it lacks because all other members do.
    pub fn activate_successor(
        &self,
        successor: &Member,
        launcher: &Launcher,
        timeout: Duration,
    ) -> Result<u64, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let manifest = self.load_manifest()?;
        let (cell_index, _) = find_seat(&manifest, successor.id)
            .ok_or_else(|| get_member(&manifest, successor.id).expect_err("it has no seat"))?;
        let cell = &manifest.cells[cell_index];
        let seat_index =
            cell.members.iter().position(|it| it.id.to_host() == successor.id.to_host());
        // A node of another cell that misses this still answers correctly for its own shards.
        self.offer_manifest(&manifest)?;
        self.finish_promotion(successor, timeout)?;
        self.update_clients(&manifest)?;
        if require_loopback(successor).is_ok() && self.find_pid(successor.id)?.is_none() {
            for retired in list_retired(cell).filter(|it| it.address == successor.address) {
                self.stop_node(retired.id)?;
            }
            self.start_nodes(&[successor.id], launcher, |_| {})?;
        }
        let mut missing_count = 0;
        wait_until_resolved(timeout, || {
            let survey = self.survey_cell(cell_index)?;
            // The cell gives the seat to a spare if the successor stays silent.
            let cell = &survey.manifest.cells[cell_index];
            let successor =
                cell.members[seat_index.expect("the successor has a seat")].id.to_host();
            let mut reports = Vec::from_iter(survey.list_voters(cell_index).cloned());
            reports.sort_by_key(|node| node.id != successor);
            // A member that is down must not block this, or a lost zone could never be replaced.
            reports.retain(|node| node.id == successor || !node.replicas.is_empty());
            let is_in_epoch =
                |node: &NodeReport| node.replicas.iter().all(|it| it.epoch == cell.epoch);
            let are_all_in_epoch = reports.iter().all(is_in_epoch);
            // A peer with a damaged file may stay in this state until it is replaced too. It signs
            // and has every segment, so counting it as down is conservative.
            reports.retain(|node| {
                node.id == successor
                    || (node.state, node.missing_segment_count) != (NodeState::Backfilling, Some(0))
            });
            let is_complete = reports.len() > QUORUM && are_all_in_epoch;
            let pending =
                (!is_complete).then(|| format!("epoch {} is not active everywhere", cell.epoch));
            // Otherwise consecutive replacements could retire every copy of an old segment.
            // If every member lacks as many, it has no source for them, and waiting would never end.
            missing_count = reports[0].missing_segment_count.unwrap_or(u64::MAX);
            let is_lost = reports.len() == cell.members.len()
                && reports.iter().all(|node| node.missing_segment_count >= Some(missing_count));
            let backfill = (missing_count > 0 && !is_lost).then(|| reports[0].describe_state());
            Ok(self.describe_inactive(&reports)?.or(pending).or(backfill))
        })?;
        Ok(missing_count)
    }

    /// Performs step 4 for every retired node whose host is not a spare. Their data directories stay.
    pub fn decommission_retired_nodes(&self) -> Result<(), ClusterError> {
        let (manifest, hosts) = (self.load_manifest()?, self.load_hosts()?);
        for retired in manifest.cells.iter().flat_map(list_retired) {
            if hosts.find_host(retired.id).is_none() && find_seat(&manifest, retired.id).is_none() {
                self.decommission_node(retired.id)?;
            }
        }
        Ok(())
    }

    /// Saves `manifest` in the directory of `node`, unless that node runs from it or has it already.
    pub(crate) fn update_node_manifest(
        &self,
        node: NodeId,
        manifest: &TrustedManifest,
    ) -> Result<(), ClusterError> {
        let path = self.node_directory(node).join(MANIFEST_FILE);
        if let Ok(held) = self.load_manifest_file(&path)
            && let merged = held.merge(manifest).unwrap_or(manifest.clone())
            && merged != held
            && self.find_pid(node)?.is_none()
        {
            merged.signed().save(&path)?;
        }
        Ok(())
    }

    /// Stops `node` and deletes its keys.
    pub(crate) fn decommission_node(&self, node: NodeId) -> Result<(), ClusterError> {
        self.stop_node(node)?;
        self.delete_identities(node)?;
        self.delete_identity(node.to_host())
    }

    fn wait_until_replaceable(
        &self,
        manifest: &TrustedManifest,
        retired: NodeId,
    ) -> Result<(), ClusterError> {
        let (cell_index, _) = find_seat(manifest, retired).expect("the caller found the seat");
        wait_until_resolved(PEER_TIMEOUT, || {
            let is_peer =
                |host: &crate::Host| host.cell == Some(cell_index) && host.id != retired.to_host();
            let survey = self.survey_hosts(is_peer)?;
            require_accepted_credential(&survey.reports)?;
            let active = survey.list_voters(cell_index).filter(|it| it.state == NodeState::Active);
            // A fenced member signs no link.
            let (fenced, others): (Vec<_>, Vec<_>) =
                active.partition(|it| manifest.is_chained && !it.details.fenced_shards.is_empty());
            let count = others.len();
            if count < QUORUM && !fenced.is_empty() {
                let reason = format!(
                    "cell {cell_index} is fenced, so it replaces no member; recover it first"
                );
                return Err(ClusterError::Unavailable { reason });
            }
            Ok((count < QUORUM).then(|| {
                format!(
                    "{count} of the cell's other nodes are active; a replacement needs {QUORUM}"
                )
            }))
        })
    }
}

/// Fails if the zone of `successor` would hold a majority of `cell`. Only a healing may cause that.
fn validate_spread(cell: &Cell, successor: NodeId) -> Result<(), InputError> {
    let zone = &cell.find_member(successor).expect("the successor is a member").zone;
    let node_count = cell.members.iter().filter(|member| member.zone == *zone).count();
    if node_count < QUORUM {
        return Ok(());
    }
    let reason = format!(
        "zone {zone:?} would hold {node_count} nodes of the cell, a majority; pass another --zone"
    );
    Err(InputError::new("zone", reason))
}

fn list_retired(cell: &Cell) -> impl Iterator<Item = &Member> {
    cell.replacements.iter().map(|replacement| &replacement.retired)
}

/// Returns the member that now has the last seat of the host `retired`, and the index of its cell.
pub(crate) fn find_successor(manifest: &Manifest, retired: NodeId) -> Option<(usize, &Member)> {
    manifest.cells.iter().enumerate().find_map(|(cell_index, cell)| {
        let index = cell.replacements.iter().rposition(|it| it.retired.id.to_host() == retired)?;
        let successor = cell.replacements[index..].iter().fold(
            cell.replacements[index].retired.id,
            |id, it| {
                if it.retired.id == id { it.successor } else { id }
            },
        );
        Some((cell_index, cell.find_member(successor)?))
    })
}
