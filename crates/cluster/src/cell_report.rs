//! A cell's status: which faults it survives, its spares, and who replaced whom.

use std::collections::BTreeSet;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, ChainLink, Epoch, NodeId, Replacement, TransitionReason};
use freshledger_wire::{HealingBlocker, HostState, ReplicaState};
use serde::Serialize;

use crate::survey::Survey;
use crate::{CurrentRole, NodeReport};

/// The status of one cell.
#[derive(Debug, Clone, Serialize)]
pub struct CellReport {
    /// The cell's index.
    pub cell: usize,
    /// Its epoch.
    pub epoch: Epoch,
    /// The lowest number of active replicas, neither fenced nor isolated, that any of its shards has.
    pub active_replica_count: usize,
    /// Whether every shard has a majority of replicas that sign.
    pub available: bool,
    /// How many more nodes can fail before a shard loses its active majority or its last whole log.
    /// A node with a hung disk counts as failed. So does one of the nodes without a runtime mark,
    /// which could not restart as one of the last three.
    pub tolerated_failure_count: usize,
    /// The zones whose loss would leave fewer than three working voters.
    pub critical_zones: Vec<String>,
    /// Its warm spares, ready or not.
    pub spare_count: usize,
    /// Those that it can promote now.
    pub ready_spare_count: usize,
    /// The automatic replacements that it may make now; `None` if no member reports that.
    pub token_count: Option<u64>,
    /// The hosts of the members that are due for replacement, each with the cause.
    pub suspects: Vec<(NodeId, TransitionReason)>,
    /// What prevents their replacement.
    pub blocker: Option<HealingBlocker>,
    /// Whether `cluster add-cell` keeps it from replacing members.
    pub is_held: bool,
    /// Its replacements, oldest first.
    pub replacements: Vec<ReplacementReport>,
}

/// One change of a cell's members.
#[derive(Debug, Clone, Serialize)]
pub struct ReplacementReport {
    /// The epoch that it started.
    pub epoch: Epoch,
    /// The host that left.
    pub retired: NodeId,
    /// The host that joined.
    pub successor: NodeId,
    /// The cause, unless the root key signed the change, or it is too old.
    pub reason: Option<TransitionReason>,
    /// When the cell decided it, if that is known.
    pub timestamp_ms: Option<u64>,
    /// Whether the retired host is still enrolled, and has not shown that it deleted that key.
    pub has_unconfirmed_key: bool,
}

pub(crate) fn build_cell_report(survey: &Survey, index: usize, cell: &Cell) -> CellReport {
    let nodes = Vec::from_iter(survey.list_voters(index));
    let count_weakest_shard = |is_counted: fn(&NodeReport, ReplicaState) -> bool| {
        let counts = cell.shards.iter().map(|shard| {
            let has_replica = |node: &&NodeReport| {
                !node.details.is_isolated
                    && !node.details.fenced_shards.contains(&shard)
                    && node
                        .replicas
                        .iter()
                        .any(|it| it.shard == shard && is_counted(node, it.state))
            };
            nodes.iter().copied().filter(has_replica).count()
        });
        counts.min().expect("a cell has a shard")
    };
    let signer_count = count_weakest_shard(|_, state| state >= ReplicaState::Backfilling);
    let working_count = count_weakest_shard(|node, state| {
        state == ReplicaState::Active && !node.details.is_disk_hung()
    });
    let whole_log_count = count_weakest_shard(|node, state| {
        state == ReplicaState::Active && node.missing_segment_count == Some(0)
    });
    let active_replica_count = count_weakest_shard(|_, state| state == ReplicaState::Active);
    let unmarked_count = count_weakest_shard(|node, state| {
        state == ReplicaState::Active && node.details.lacks_runtime_mark
    });
    let is_working = |node: &NodeReport| node.is_signing() && !node.details.is_disk_hung();
    let zones = BTreeSet::from_iter(nodes.iter().map(|node| node.zone.clone())).into_iter();
    let is_critical = |zone: &String| {
        nodes.iter().filter(|node| is_working(node) && node.zone != *zone).count() < QUORUM
    };
    let spares =
        survey.reports.iter().filter(|it| it.role == CurrentRole::Spare && it.cell == Some(index));
    let views =
        nodes.iter().filter(|node| node.is_signing()).filter_map(|it| it.details.healing.as_ref());
    let healing = views.max_by_key(|view| view.suspects.len());
    let suspects = healing.iter().flat_map(|view| &view.suspects);
    CellReport {
        token_count: healing.map(|view| view.token_count),
        suspects: suspects.map(|(node, reason)| (node.to_host(), *reason)).collect(),
        blocker: healing.and_then(|view| view.blocker),
        critical_zones: zones.filter(is_critical).collect(),
        spare_count: spares.clone().count(),
        ready_spare_count: spares
            .filter(|it| it.find_host_state() == Some(HostState::Ready))
            .count(),
        is_held: survey.is_held(index),
        replacements: list_replacements(survey, index, cell),
        cell: index,
        epoch: cell.epoch,
        active_replica_count,
        available: signer_count >= QUORUM,
        // A backfilling replica signs, but its disk may not survive a restart.
        tolerated_failure_count: working_count
            .saturating_sub(QUORUM + unmarked_count.min(1))
            .min(whole_log_count.saturating_sub(1)),
    }
}

fn list_replacements(survey: &Survey, index: usize, cell: &Cell) -> Vec<ReplacementReport> {
    let epochs = (cell.first_epoch().0 + 1..).map(Epoch);
    let reports =
        cell.replacements.iter().zip(epochs).map(|(Replacement { retired, successor }, epoch)| {
            let mut decisions =
                survey.list_cell_rosters(index).flat_map(|roster| &roster.decisions);
            let decision = decisions
                .find(|it| it.transition.epoch == epoch && it.transition.retired == retired.id);
            let link = survey
                .manifest
                .signed()
                .find_link(index as u32, epoch)
                .map(ChainLink::get_transition);
            let host = survey.reports.iter().find(|node| node.id == retired.id.to_host());
            // A host takes its next identity only after it has deleted the key.
            let has_moved_on =
                host.is_some_and(|it| it.member_id.max(it.running_id) > Some(retired.id));
            ReplacementReport {
                epoch,
                retired: retired.id.to_host(),
                successor: successor.to_host(),
                reason: link.or(decision.map(|it| &it.transition)).map(|it| it.reason),
                timestamp_ms: decision.map(|it| it.timestamp_ms),
                has_unconfirmed_key: survey.hosts.find_host(retired.id).is_some() && !has_moved_on,
            }
        });
    reports.collect()
}
