//! The activation of the newest format version.

use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::{
    Enrollment, FormatVersion, HostRole, InputError, Manifest, MovePhase, NodeId, Signed,
    SignedManifest,
};
use freshledger_transport::TextFile;

use crate::directory::{NEXT_MANIFEST_FILE, NODES_DIRECTORY};
use crate::survey::Survey;
use crate::wait::{block_on, wait_until_resolved};
use crate::{ClusterDirectory, ClusterError, CurrentRole, Host, NodeReport, NodeState};

impl ClusterDirectory {
    /// Calls [`Client::activate_format`](freshledger_client::Client::activate_format), unless a voter or a
    /// learner may lack that version. Once every node that serves has adopted it, the cells get a chained
    /// manifest, and every enrollment and removal that they lack.
    pub fn activate_format(&self, timeout: Duration) -> Result<(), ClusterError> {
        // No node is added meanwhile.
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let Survey { manifest, reports, .. } = self.survey_cluster()?;
        let nodes = Vec::from_iter(reports.iter().map(|node| node.id));
        if !manifest.is_chained {
            let has_next = self.load_next_manifest()?.is_some_and(|next| !next.is_chained);
            if has_next || manifest.move_phase != MovePhase::Complete {
                let reason = "a replacement or a move is unfinished; repeat its command first, and \
                              that of a move with the program of release 0.3.0";
                return Err(InputError::new("cluster state", reason).into());
            }
        }
        require_support(&reports, manifest.is_chained)?;
        let client = self.create_admin_client(&manifest, timeout)?;
        block_on(async || client.activate_format().await)?;
        // A node that has yet to hear of it would refuse the writes of the new format.
        wait_until_resolved(timeout, || {
            let is_behind = |node: &&NodeReport| {
                node.state == NodeState::Active
                    && node.cell.is_some()
                    && node.details.format_version < Some(FormatVersion::NEWEST.0)
            };
            let reports = self.query_nodes(&manifest, &nodes)?;
            let node = reports.iter().find(is_behind);
            Ok(node.map(|node| format!("node {} has not adopted the format version", node.id)))
        })?;
        if !manifest.is_chained {
            self.start_chains(&manifest, timeout)?;
        }
        match self.synchronize_cells(timeout)?.first() {
            None => Ok(()),
            Some(cell) => Err(ClusterError::Unavailable {
                reason: format!(
                    "cell {cell} has no quorum, so it may lack enrollments; repeat the command"
                ),
            }),
        }
    }

    /// Records the hosts of `manifest`, and publishes its chained successor. Any directory signs the
    /// same one, so two upgrades do not conflict.
    fn start_chains(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.confirm_old_directory(manifest, timeout)?;
        let (key, nodes) =
            (self.load_root_private_key()?.to_signing_key(), self.list_nodes(manifest)?);
        self.record_enrollments(nodes.iter().cloned().filter_map(|host| {
            let Host { id, role, cell, zone, address, peer_address } = host;
            let role = match role {
                CurrentRole::Voter => HostRole::Voter,
                CurrentRole::Learner => HostRole::Learner(cell? as u32),
                CurrentRole::Spare | CurrentRole::Gateway => return None,
            };
            let cluster_id = manifest.cluster_id;
            let enrollment =
                Enrollment { cluster_id, host: id, last_id: id, zone, address, peer_address, role };
            Some(Signed::new(enrollment, &key))
        }))?;
        let assigned_ids = (1..self.compute_unused_host_id(manifest)?.0).map(NodeId);
        let hosts = self.load_hosts()?;
        let is_gone = |id: &NodeId| {
            // A restore of an older backup leaves the later spares, learners and gateways enrolled.
            let is_enrolled = hosts
                .find_host(*id)
                .is_some_and(|it| it.role != HostRole::Voter || it.last_id > *id);
            !is_enrolled && nodes.iter().all(|node| node.id != *id)
        };
        self.record_removals(assigned_ids.filter(is_gone))?;
        let next = Manifest {
            version: manifest.version + 1,
            is_chained: true,
            ..Manifest::clone(manifest)
        };
        let path = self.path.join(NEXT_MANIFEST_FILE);
        SignedManifest::new(next, &key).save(&path)?;
        self.publish_manifest(&self.load_manifest_file(&path)?, timeout)?;
        self.rename_next_manifest()
    }
}

/// Fails unless every node reports the newest version as supported. A cell that has begun the activation
/// passed this check, and already excludes older programs, so a repetition needs only its majority.
/// `is_chained` states that the activation of version 5 has ended.
fn require_support(reports: &[NodeReport], is_chained: bool) -> Result<(), ClusterError> {
    let has_reached = |node: &NodeReport, version: FormatVersion| {
        let is_peer =
            |it: &&NodeReport| it.cell.is_some() && node.cell.is_none_or(|_| it.cell == node.cell);
        reports.iter().filter(is_peer).any(|it| it.details.format_version >= Some(version.0))
    };
    let first_step = if is_chained { FormatVersion::V6 } else { FormatVersion::V4 };
    let describe_lack = |node: &NodeReport| match &node.details.release {
        _ if has_reached(node, FormatVersion::NEWEST) => None,
        None => (!has_reached(node, first_step)).then(|| node.describe_state()),
        Some(release) => (node.details.supported_format_version < Some(FormatVersion::NEWEST.0))
            .then(|| format!("node {} runs release {}", node.id, release.escape_debug())),
    };
    let reasons = Vec::from_iter(reports.iter().filter_map(describe_lack));
    if reasons.is_empty() {
        return Ok(());
    }
    let reason = format!(
        "format version {} needs every node to answer with this release: {}; restart or replace them",
        FormatVersion::NEWEST.0,
        reasons.join("; ")
    );
    Err(ClusterError::Unavailable { reason })
}

#[cfg(test)]
mod tests {
    use freshledger_wire::StatusDetails;

    use super::*;

    /// The `versions` are the active and the supported one, if the node answers.
    fn build_report(id: u32, cell: usize, versions: Option<[u8; 2]>) -> NodeReport {
        NodeReport {
            id: NodeId(id),
            member_id: None,
            role: CurrentRole::Voter,
            cell: Some(cell),
            unused_identity_count: 0,
            zone: String::new(),
            pid: None,
            address: String::new(),
            state: versions.map_or(NodeState::Unreachable, |_| NodeState::Active),
            detail: None,
            waiting_for: Vec::new(),
            manifest_version: None,
            has_older_manifest: false,
            missing_segment_count: None,
            slow: None,
            details: StatusDetails {
                release: versions.map(|[_, supported]| format!("0.{supported}.0")),
                format_version: versions.map(|[active, _]| active),
                supported_format_version: versions.map(|[_, supported]| supported),
                ..StatusDetails::default()
            },
            config: Default::default(),
            data_directory: None,
            runtime_directory: None,
            metrics_address: None,
            running_id: None,
            replicas: Vec::new(),
            is_copying: false,
            credential_refusal: None,
        }
    }

    #[test]
    fn only_older_and_silent_nodes_of_cells_before_the_activation_are_named() {
        let reports = [
            build_report(1, 0, Some([4, 6])),
            build_report(2, 0, None),
            build_report(3, 1, Some([3, 6])),
            build_report(4, 1, Some([3, 3])),
            build_report(5, 1, None),
        ];
        require_support(&reports[..3], false).unwrap();
        let error = require_support(&reports, false).unwrap_err().to_string();
        assert!(error.contains(": node 4 runs release 0.3.0; node 5 is unreachable;"), "{error}");
    }

    #[test]
    fn version_6_needs_every_node_and_spare_until_a_cell_has_activated_it() {
        let spare = NodeReport { cell: None, ..build_report(4, 0, Some([5, 5])) };
        let mut reports = [
            build_report(1, 0, Some([5, 6])),
            build_report(2, 0, Some([5, 5])),
            build_report(3, 0, None),
            spare,
        ];
        let error = require_support(&reports, true).unwrap_err().to_string();
        let expected = ": node 2 runs release 0.5.0; node 3 is unreachable; node 4 runs release";
        assert!(error.contains(expected), "{error}");
        reports[0] = build_report(1, 0, Some([6, 6]));
        require_support(&reports, true).unwrap();
    }
}
