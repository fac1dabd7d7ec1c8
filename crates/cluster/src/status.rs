//! The operator's unverified view of a cluster.

use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::{Manifest, MovePhase, NodeId, ShardId};
use freshledger_wire::ReplicaStatus;
use serde::Serialize;

use crate::cell_report::{CellReport, build_cell_report};
use crate::inventory::get_node;
use crate::node_report::{NodeReport, NodeState, count_active, require_accepted_credential};
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, CurrentRole};

/// The status of all nodes, cells and shards.
#[derive(Debug, Clone, Serialize)]
pub struct ClusterStatus {
    /// The version of the newest root-signed manifest.
    pub manifest_version: u64,
    /// The lowest format version that an active node has activated; `None` if no node is active.
    pub format_version: Option<u8>,
    /// The voters, learners, spares and gateways, in ascending order of id.
    pub nodes: Vec<NodeReport>,
    /// The cells.
    pub cells: Vec<CellReport>,
    /// The shards.
    pub shards: Vec<ShardReport>,
    /// The move that `cluster add-cell` has begun and not finished.
    pub shard_move: Option<MoveReport>,
    /// Whether a recovery awaits `cluster recover --confirm`.
    pub has_unconfirmed_recovery: bool,
}

/// A move of shards to a new cell.
#[derive(Debug, Clone, Serialize)]
pub struct MoveReport {
    /// The index of the new cell.
    pub cell: usize,
    /// Its shards.
    pub shards: Vec<ShardId>,
    /// Whether it owns them already. Until then it copies them.
    pub is_handed_over: bool,
}

/// The status of one shard.
#[derive(Debug, Clone, Serialize)]
pub struct ShardReport {
    /// The shard.
    pub shard: ShardId,
    /// The node that reports itself as the leader in the highest reported term.
    pub leader: Option<NodeId>,
    /// The largest reported number of leaves; `None` if no replica answered.
    pub size: Option<u64>,
    /// The number of active replicas.
    pub active_replica_count: usize,
}

impl ClusterDirectory {
    /// Asks all nodes in parallel. A node that does not answer costs at most two seconds.
    pub fn get_status(&self) -> Result<ClusterStatus, ClusterError> {
        // Read first, because a concurrent command renames it.
        let next = self.load_next_manifest().ok().flatten();
        let survey = self.survey_hosts(|_| true)?;
        require_accepted_credential(&survey.reports)?;
        // The directory may be read-only.
        _ = self.store_survey(&survey);
        let (mut manifest, mut nodes) = (survey.manifest.clone(), survey.reports.clone());
        for index in 0..nodes.len() {
            let observers = std::iter::once(&nodes[index]).chain(&nodes);
            let mut slow_members = observers.flat_map(|observer| &observer.details.slow_members);
            nodes[index].slow = slow_members.find(|slow| slow.node == nodes[index].id).copied();
        }
        let voters =
            Vec::from_iter(nodes.iter().filter(|it| it.role == CurrentRole::Voter).cloned());
        if let Some(next) = next.filter(|next| next.move_phase == MovePhase::HandingOver)
            && nodes.iter().any(|node| node.manifest_version == Some(next.version))
        {
            manifest = next;
        }
        let shards = manifest.shards().iter();
        let shards = shards.map(|shard| build_shard_report(&manifest, shard, &voters)).collect();
        let cells = manifest.cells.iter().enumerate();
        let cells = cells.map(|(index, cell)| build_cell_report(&survey, index, cell)).collect();
        let shard_move = build_move_report(&manifest);
        // An empty spare has heard of no version.
        let active_nodes =
            nodes.iter().filter(|it| it.state == NodeState::Active && it.cell.is_some());
        let format_version = active_nodes.filter_map(|node| node.details.format_version).min();
        Ok(ClusterStatus {
            manifest_version: manifest.version,
            format_version,
            nodes,
            cells,
            shards,
            shard_move,
            has_unconfirmed_recovery: manifest.has_unconfirmed_recovery,
        })
    }

    /// Waits until every replica of every member is active.
    pub fn wait_until_active(&self, timeout: Duration) -> Result<(), ClusterError> {
        self.wait_until_nodes_active(&self.list_node_ids()?, timeout)
    }

    /// Waits until every replica of `nodes` is active.
    pub(crate) fn wait_until_nodes_active(
        &self,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        wait_until_resolved(timeout, || {
            let survey =
                self.survey_hosts(|host| nodes.iter().any(|it| it.to_host() == host.id))?;
            require_accepted_credential(&survey.reports)?;
            self.describe_inactive(&survey.reports)
        })
    }

    /// Describes the nodes in `reports` that are not active. Fails if one has no process.
    pub(crate) fn describe_inactive(
        &self,
        reports: &[NodeReport],
    ) -> Result<Option<String>, ClusterError> {
        if let Some(stopped) = reports.iter().find(|node| node.state == NodeState::Stopped) {
            return Err(self.build_exit_error(stopped.id));
        }
        let inactive = reports.iter().filter(|node| !node.is_ready());
        Ok(inactive.map(NodeReport::describe_state).reduce(|all, next| format!("{all}; {next}")))
    }

    /// Like [`Self::collect_reports`], but fails if a cell refuses the admin credential.
    pub(crate) fn query_nodes(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
    ) -> Result<Vec<NodeReport>, ClusterError> {
        let reports = self.collect_reports(manifest, nodes)?;
        require_accepted_credential(&reports).map(|()| reports)
    }

    /// Asks `nodes` for their status in parallel.
    pub(crate) fn collect_reports(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
    ) -> Result<Vec<NodeReport>, ClusterError> {
        let (hosts, locations) = (self.load_hosts()?, self.list_nodes(manifest)?);
        let locations = nodes.iter().map(|node| get_node(&locations, *node));
        let locations = locations.collect::<Result<Vec<_>, _>>()?;
        let answers = locations.into_iter().zip(self.fetch_statuses(manifest, &hosts, nodes)?);
        answers.map(|(host, answer)| self.build_report(manifest, &hosts, host, answer)).collect()
    }
}

fn build_move_report(manifest: &Manifest) -> Option<MoveReport> {
    let cell = manifest.list_pending_moves().first()?.destination;
    let shards = manifest.find_cell(cell)?.shards.iter().collect();
    Some(MoveReport { cell, shards, is_handed_over: manifest.move_phase == MovePhase::HandingOver })
}

fn build_shard_report(manifest: &Manifest, shard: ShardId, nodes: &[NodeReport]) -> ShardReport {
    let (ids, replicas): (Vec<NodeId>, Vec<&ReplicaStatus>) = nodes
        .iter()
        .filter(|node| manifest.find_shard_cell(shard) == node.cell)
        .filter_map(|node| Some((node.id, node.replicas.iter().find(|r| r.shard == shard)?)))
        .unzip();
    let is_connected = |id: &NodeId| nodes.iter().any(|it| it.id == *id && !it.details.is_isolated);
    let connected = ids.iter().zip(&replicas).filter(|(id, _)| is_connected(id));
    let active_replica_count = count_active(connected.map(|(_, replica)| *replica));
    let term = replicas.iter().map(|replica| replica.term).max();
    // Followers keep naming a dead leader until their election timeout.
    let leader = ids.into_iter().zip(&replicas).find_map(|(id, replica)| {
        replica.leader.filter(|leader| *leader == id && Some(replica.term) == term)
    });
    ShardReport {
        shard,
        leader,
        size: replicas.iter().map(|replica| replica.size).max(),
        active_replica_count,
    }
}
