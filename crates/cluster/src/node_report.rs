//! Asks nodes for their status, and builds the report of each.

use std::fmt;
use std::path::PathBuf;

use freshledger_client::{Error as ClientError, HostList, TrustedManifest};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Manifest, NodeId};
use freshledger_wire::{
    HostState, NodeStatus, ReplicaState, ReplicaStatus, SlowMember, StatusDetails,
};
use serde::Serialize;

use crate::inventory::{find_seat, list_unused_ids};
use crate::process::is_paused;
use crate::{Address, ClusterDirectory, ClusterError, CurrentRole, Host};

/// A node's answer to a request for its status, or `None` if it was not asked.
pub(crate) type StatusAnswer = Option<Result<NodeStatus, ClientError>>;

/// The state of a node: that of its process, or else of its least advanced replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// A node on loopback that has no process.
    Stopped,
    /// Its process is stopped by a signal.
    Paused,
    /// It did not answer.
    Unreachable,
    /// Its replicas could sign, but it reaches no majority of its cell.
    Isolated,
    /// See [`ReplicaState::Waiting`].
    Waiting,
    /// See [`ReplicaState::Recovering`].
    Recovering,
    /// See [`ReplicaState::CatchingUp`].
    CatchingUp,
    /// See [`ReplicaState::Backfilling`].
    Backfilling,
    /// All its replicas are active.
    Active,
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The status of one node.
#[derive(Debug, Clone, Serialize)]
pub struct NodeReport {
    /// The id of the node's host, which never changes.
    pub id: NodeId,
    /// The id under which a voter signs.
    pub member_id: Option<NodeId>,
    /// Its role.
    pub role: CurrentRole,
    /// The index of its cell. A gateway has none, and neither has an unclaimed spare.
    pub cell: Option<usize>,
    /// Its identities that no cell has admitted yet.
    pub unused_identity_count: usize,
    /// Its zone.
    pub zone: String,
    /// Its process, if that runs from this directory.
    pub pid: Option<u32>,
    /// Where clients reach it.
    pub address: String,
    /// Its state.
    pub state: NodeState,
    /// Why it is not active, or what it still copies.
    pub detail: Option<String>,
    /// The peers whose answers it needs before it can recover.
    pub waiting_for: Vec<NodeId>,
    /// The version of the newest manifest that it holds.
    pub manifest_version: Option<u64>,
    /// Whether that is older than the directory's. A voter may then serve a shard that has moved.
    pub has_older_manifest: bool,
    /// Old log segments that it has yet to copy from its peers.
    pub missing_segment_count: Option<u64>,
    /// How it is slow, in its own view or else in that of a peer.
    pub slow: Option<SlowMember>,
    /// Its release and format versions; the default if it did not answer.
    #[serde(flatten)]
    pub details: StatusDetails,
    /// Its configuration file in this directory.
    pub config: PathBuf,
    /// Its data directory, unless its configuration was moved away.
    pub data_directory: Option<PathBuf>,
    /// Its runtime directory, unless its configuration was moved away.
    pub runtime_directory: Option<PathBuf>,
    /// Where it serves metrics, unless its configuration was moved away.
    pub metrics_address: Option<String>,
    /// The id under which it answered.
    #[serde(skip)]
    pub running_id: Option<NodeId>,
    /// Its replicas; empty if it did not answer.
    #[serde(skip)]
    pub replicas: Vec<ReplicaStatus>,
    /// Whether its cell is new, and owns no shard yet.
    #[serde(skip)]
    pub is_copying: bool,
    /// Why it refused the admin credential, if it did. This proves that it is running.
    #[serde(skip)]
    pub credential_refusal: Option<String>,
}

impl NodeReport {
    /// Describes the node's state in a sentence.
    pub(crate) fn describe_state(&self) -> String {
        let detail = self.detail.as_ref().map(|detail| format!(" ({detail})")).unwrap_or_default();
        format!("node {} is {}{detail}", self.id, self.state)
    }

    /// Returns whether the node answered, even if with a refusal of the credential.
    pub(crate) fn has_answered(&self) -> bool {
        self.manifest_version.is_some() || self.credential_refusal.is_some()
    }

    pub(crate) fn is_voter_of(&self, cell_index: usize) -> bool {
        self.role == CurrentRole::Voter && self.cell == Some(cell_index)
    }

    pub(crate) fn find_host_state(&self) -> Option<HostState> {
        self.details.host.map(|host| host.state)
    }

    pub(crate) fn is_signing(&self) -> bool {
        matches!(self.state, NodeState::Active | NodeState::Backfilling)
    }

    /// Returns whether the node is active, or has copied all that it can before a handover.
    pub(crate) fn is_ready(&self) -> bool {
        let is_copied =
            self.state == NodeState::CatchingUp && self.missing_segment_count == Some(0);
        let is_changing = match self.find_host_state() {
            Some(HostState::Copying | HostState::Retired) => true,
            Some(HostState::Voter) => self.role == CurrentRole::Spare,
            _ => false,
        };
        (self.state == NodeState::Active && !is_changing) || (self.is_copying && is_copied)
    }

    fn describe_role(&self, details: &StatusDetails) -> Option<&'static str> {
        Some(match (self.role, details.host.map(|host| host.state)) {
            (CurrentRole::Gateway, _) if details.is_isolated => {
                "no cell has confirmed its enrollment"
            }
            (CurrentRole::Spare, Some(HostState::Empty)) => "empty; any cell can claim it",
            (CurrentRole::Spare, Some(HostState::Copying)) => {
                "not ready; it copies its cell's data"
            }
            (CurrentRole::Spare, Some(HostState::Ready)) => "ready",
            (CurrentRole::Spare, Some(HostState::Voter)) => "it does not know that it is retired",
            (CurrentRole::Spare, Some(HostState::Retired)) => "retired; it waits for its successor",
            _ if self.lacks_seat(details) => "it is admitted, and has yet to become a voter",
            _ => return None,
        })
    }

    /// Returns whether a voter's host has answered as a spare, or with an earlier identity. Its answer
    /// may precede the link in the manifest, and its replicas then have no vote.
    fn lacks_seat(&self, details: &StatusDetails) -> bool {
        self.role == CurrentRole::Voter
            && (self.running_id < self.member_id
                || details.host.is_some_and(|host| host.state.is_spare()))
    }

    fn apply_status(&mut self, mut status: NodeStatus, manifest: &Manifest) {
        // A node that has missed a replacement names the retired node until a member informs it.
        let is_member = |node: &NodeId| manifest.find_node_cell(*node).is_some();
        if status.manifest_version <= manifest.version && status.waiting_for.iter().any(is_member) {
            status.waiting_for.retain(is_member);
        }
        self.running_id = Some(status.node);
        if let Some(host) = status.details.host {
            self.cell = self.cell.or(host.cell);
        }
        status.waiting_for.iter_mut().for_each(|node| *node = node.to_host());
        let lacks_seat = self.lacks_seat(&status.details);
        for replica in &mut status.replicas {
            if lacks_seat {
                replica.state = replica.state.min(ReplicaState::Recovering);
            }
            replica.leader = replica.leader.map(NodeId::to_host);
        }
        status.details.slow_members.iter_mut().for_each(|it| it.node = it.node.to_host());
        self.state = match status.replicas.iter().map(|replica| replica.state).min() {
            None if status.details.is_isolated => NodeState::Isolated,
            None if self.cell.is_none() => NodeState::Active,
            None | Some(ReplicaState::Waiting) => NodeState::Waiting,
            Some(ReplicaState::Recovering) => NodeState::Recovering,
            Some(ReplicaState::CatchingUp) => NodeState::CatchingUp,
            Some(_) if status.details.is_isolated => NodeState::Isolated,
            Some(ReplicaState::Backfilling) => NodeState::Backfilling,
            Some(ReplicaState::Active) => NodeState::Active,
        };
        let peers: Vec<_> = status.waiting_for.iter().map(NodeId::to_string).collect();
        self.detail = match self.state {
            _ if let Some(detail) = self.describe_role(&status.details) => Some(detail.to_owned()),
            NodeState::Isolated => Some("it reaches no majority of its cell".to_owned()),
            NodeState::Active if status.missing_segment_count == 0 => None,
            NodeState::Backfilling if status.missing_segment_count == 0 => {
                Some("it has not verified its files or its archive; see its log".to_owned())
            }
            NodeState::Active | NodeState::Backfilling => {
                Some(format!("old log segments to copy: {}", status.missing_segment_count))
            }
            NodeState::Waiting if !peers.is_empty() => Some(format!(
                "its disk is not proven current; it waits for nodes {}",
                peers.join(", ")
            )),
            _ if self.role != CurrentRole::Voter && status.manifest_version < manifest.version => {
                Some(format!(
                    "it holds manifest version {} of {}; if that persists, copy this directory's \
                     manifest to it and restart it",
                    status.manifest_version, manifest.version
                ))
            }
            _ if self.is_copying => Some(format!(
                "{} of {} shards are copied; old log segments to copy: {}",
                status.replicas.iter().filter(|it| it.state >= ReplicaState::CatchingUp).count(),
                status.replicas.len(),
                status.missing_segment_count
            )),
            _ => {
                let active_count = count_active(&status.replicas);
                Some(format!("{active_count} of {} replicas are active", status.replicas.len()))
            }
        };
        self.manifest_version = Some(status.manifest_version);
        self.has_older_manifest = status.manifest_version < manifest.version;
        self.missing_segment_count = Some(status.missing_segment_count);
        self.waiting_for = status.waiting_for;
        self.replicas = status.replicas;
        self.details = status.details;
    }
}

/// Fails if three nodes of one cell have refused the admin credential. Fewer may be faulty.
pub(crate) fn require_accepted_credential(reports: &[NodeReport]) -> Result<(), ClusterError> {
    let refusals =
        || reports.iter().filter_map(|node| Some((node.cell?, node.credential_refusal.as_ref()?)));
    match refusals().find(|(cell, _)| refusals().filter(|it| it.0 == *cell).count() >= QUORUM) {
        Some((_, reason)) => Err(ClientError::Unauthorized(reason.clone()).into()),
        None => Ok(()),
    }
}

impl ClusterDirectory {
    /// Returns the answer of each of `nodes`, or `None` for one whose process is paused.
    pub(crate) fn fetch_statuses(
        &self,
        manifest: &TrustedManifest,
        hosts: &HostList,
        nodes: &[NodeId],
    ) -> Result<Vec<StatusAnswer>, ClusterError> {
        let mut paused_nodes = Vec::new();
        for node in nodes {
            paused_nodes.extend(self.find_pid(*node)?.is_some_and(is_paused).then_some(*node));
        }
        Ok(crate::admin::broadcast(
            &self.create_query_client(manifest, hosts)?,
            nodes,
            async |client, node| {
                if paused_nodes.contains(&node) {
                    None
                } else {
                    Some(client.get_node_status(node).await)
                }
            },
        ))
    }

    pub(crate) fn build_report(
        &self,
        manifest: &Manifest,
        hosts: &HostList,
        host: &Host,
        answer: StatusAnswer,
    ) -> Result<NodeReport, ClusterError> {
        let mut report = self.build_offline_report(manifest, host)?;
        report.unused_identity_count =
            hosts.find_host(host.id).map_or(0, |it| list_unused_ids(it, manifest).count());
        let Some(response) = answer else { return Ok(report) };
        if let Err(ClientError::Unauthorized(reason)) = &response {
            report.credential_refusal = Some(reason.clone());
        }
        match response {
            // A member's incarnation is at least 1.
            Ok(status)
                if status.incarnation == 0
                    && report.role == CurrentRole::Voter
                    && status.details.host.is_none() =>
            {
                report.state = NodeState::Unreachable;
                report.detail = Some("a learner answers with its id; replace it".to_owned());
            }
            Ok(status) => report.apply_status(status, manifest),
            _ if report.state == NodeState::Stopped => {}
            Err(error) => report.detail = Some(error.to_string()),
        }
        Ok(report)
    }

    /// Builds the report of a node that has not answered.
    fn build_offline_report(
        &self,
        manifest: &Manifest,
        member: &Host,
    ) -> Result<NodeReport, ClusterError> {
        let address: Address = member.address.parse()?;
        let pid = self.find_pid(member.id)?;
        let config = self.load_node_config(member.id).ok();
        let config = config.as_ref();
        Ok(NodeReport {
            id: member.id,
            member_id: find_seat(manifest, member.id).map(|(_, member)| member.id),
            role: member.role,
            cell: member.cell,
            unused_identity_count: 0,
            zone: member.zone.clone(),
            pid,
            address: member.address.clone(),
            state: match pid {
                None if address.is_loopback() => NodeState::Stopped,
                Some(pid) if is_paused(pid) => NodeState::Paused,
                _ => NodeState::Unreachable,
            },
            detail: None,
            waiting_for: Vec::new(),
            manifest_version: None,
            has_older_manifest: false,
            missing_segment_count: None,
            slow: None,
            details: StatusDetails::default(),
            config: self.node_config_path(member.id),
            data_directory: config.map(|config| config.data_directory.clone()),
            runtime_directory: config.map(|config| config.runtime_directory.clone()),
            metrics_address: config
                .map(|config| address.with_port(config.metrics_listen_address.port()).to_string()),
            running_id: None,
            replicas: Vec::new(),
            is_copying: member.cell >= Some(manifest.cells.len()),
            credential_refusal: None,
        })
    }
}

pub(crate) fn count_active<'a>(replicas: impl IntoIterator<Item = &'a ReplicaStatus>) -> usize {
    replicas.into_iter().filter(|replica| replica.state == ReplicaState::Active).count()
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{Epoch, IDENTITY_ID_STEP, ShardId};
    use freshledger_wire::HostStatus;

    use super::*;
    use crate::InitOptions;

    /// Returns the answer of a host in `state` whose only replica is active.
    fn build_status(manifest: &Manifest, node: NodeId, state: HostState) -> NodeStatus {
        let replica = ReplicaStatus {
            shard: ShardId(0),
            state: ReplicaState::Active,
            leader: None,
            term: 1,
            epoch: Epoch(1),
            size: 0,
            unapplied_entry_count: 0,
        };
        let host_status = HostStatus { state, cell: Some(0), identity_count: 1 };
        NodeStatus {
            node,
            incarnation: u64::from(!state.is_spare()),
            manifest_version: manifest.version,
            waiting_for: Vec::new(),
            missing_segment_count: 0,
            replicas: vec![replica],
            details: StatusDetails { host: Some(host_status), ..StatusDetails::default() },
        }
    }

    #[test]
    fn answer_from_before_a_promotion_shows_no_active_voter() {
        let directory = tempfile::tempdir().unwrap();
        let cluster = ClusterDirectory::init(directory.path(), InitOptions::default()).unwrap();
        let mut manifest = Manifest::clone(&cluster.load_manifest().unwrap());
        let (host, first_id) = (cluster.list_nodes(&manifest).unwrap().remove(0), NodeId(1));
        let member_id = NodeId(first_id.0 + IDENTITY_ID_STEP);
        manifest.cells[0].members[0].id = member_id;
        for (node, state, expected) in [
            (member_id, HostState::Voter, NodeState::Active),
            (member_id, HostState::Ready, NodeState::Recovering),
            (first_id, HostState::Voter, NodeState::Recovering),
        ] {
            let answer = Some(Ok(build_status(&manifest, node, state)));
            let report =
                cluster.build_report(&manifest, &HostList::default(), &host, answer).unwrap();
            assert_eq!(report.state, expected, "node {node} as {state}");
            assert_eq!(count_active(&report.replicas), usize::from(expected == NodeState::Active));
        }
    }

    /// `cluster add-spare` and `cluster up` wait until this holds.
    #[test]
    fn spare_whose_replicas_are_active_is_not_ready_while_it_copies() {
        let directory = tempfile::tempdir().unwrap();
        let cluster = ClusterDirectory::init(directory.path(), InitOptions::default()).unwrap();
        let manifest = cluster.load_manifest().unwrap();
        let host = cluster.list_nodes(&manifest).unwrap().remove(0);
        let host = Host { id: NodeId(6), role: CurrentRole::Spare, ..host };
        for (state, expected) in [
            (HostState::Copying, false),
            (HostState::Voter, false),
            (HostState::Retired, false),
            (HostState::Ready, true),
        ] {
            let answer = Some(Ok(build_status(&manifest, host.id, state)));
            let report =
                cluster.build_report(&manifest, &HostList::default(), &host, answer).unwrap();
            assert_eq!(report.is_ready(), expected, "{state}");
        }
    }
}
