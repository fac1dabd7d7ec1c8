//! The text and the exit code of `cluster status`.

use freshledger_cluster::{
    CellReport, ClusterStatus, CurrentRole, MoveReport, NodeReport, NodeState, ReplacementReport,
};
use freshledger_protocol::limits::{CELL_SIZE, CLOCK_ERROR_MAX, QUORUM};
use freshledger_protocol::{FormatVersion, ShardId};
use freshledger_wire::{ClockStatus, HealingBlocker, SlowCause, SlowMember, StatusDetails};

use crate::exit::ExitStatus;
use crate::output::{Report, format_table, format_value};

/// The JSON has all replacements.
const PRINTED_REPLACEMENT_COUNT: usize = 5;
const UNCONFIRMED_RECOVERY: &str = "a recovery is unconfirmed, so inherited deletions are only denials; repeat its lost moves, and run `cluster recover --confirm`";

pub(crate) fn build_report(status: ClusterStatus) -> Report {
    let is_available = status.cells.iter().all(|cell| cell.available);
    let exit_status = if is_available { ExitStatus::Success } else { ExitStatus::Unavailable };
    Report::new(format_status(&status), status).with_status(exit_status)
}

fn format_status(status: &ClusterStatus) -> String {
    let node_rows = status.nodes.iter().map(|node| {
        let NodeReport { id, role, cell, zone, address, state, .. } = node;
        let leader_count = status.shards.iter().filter(|shard| shard.leader == Some(*id)).count();
        let (pid, detail) = (format_value(node.pid), node.detail.as_deref().unwrap_or_default());
        let (versions, cell) = (format_versions(&node.details), format_value(*cell));
        format!(
            "{id}\t{cell}\t{role}\t{zone}\t{address}\t{pid}\t{versions}\t{leader_count}\t{state}\t{detail}"
        )
    });
    let nodes = format_table(
        "NODE\tCELL\tROLE\tZONE\tADDRESS\tPID\tRELEASE\tFORMAT\tLEADERS\tSTATE\t",
        node_rows,
    );
    let problems = status
        .nodes
        .iter()
        .flat_map(|node| [describe_clock(node), describe_slowness(node), describe_mark(node)]);
    let fences = status.shards.iter().map(|shard| describe_fence(shard.shard, &status.nodes));
    let mut cells: Vec<_> = problems
        .chain(fences)
        .flatten()
        .chain(status.cells.iter().map(|cell| describe_cell(cell, status)))
        .collect();
    cells.extend(status.cells.iter().flat_map(describe_replacements));
    cells.extend(status.cells.iter().flat_map(describe_suspects));
    cells.extend(status.nodes.iter().filter_map(describe_identities));
    cells.extend(describe_older_manifests(status));
    cells.extend(status.format_version.and_then(describe_format));
    cells.extend(status.has_unconfirmed_recovery.then(|| UNCONFIRMED_RECOVERY.to_owned()));
    cells.extend(status.shard_move.as_ref().map(describe_move));
    let leader_count = status.shards.iter().filter(|shard| shard.leader.is_some()).count();
    let leaf_count: Option<u64> = status.shards.iter().map(|shard| shard.size).sum();
    format!(
        "{nodes}\n\n{}\n{leader_count} of {} shards have a leader; leaves: {}",
        cells.join("\n"),
        status.shards.len(),
        leaf_count.map_or("unknown".to_owned(), format_value),
    )
}

/// Returns two columns: the release, and the active and the newest supported format version.
fn format_versions(details: &StatusDetails) -> String {
    let (Some(release), Some(supported)) = (&details.release, details.supported_format_version)
    else {
        return "unknown\tunknown".to_owned();
    };
    let active = details.format_version.map_or("?".to_owned(), format_value);
    format!("{}\t{active} of {supported}", release.escape_debug())
}

/// Returns a line for a cluster that has not activated the newest format version.
fn describe_format(active: u8) -> Option<String> {
    let newest = FormatVersion::NEWEST.0;
    (active < newest).then(|| {
        format!(
            "format version {newest} is not active; once all nodes and clients are upgraded, run `cluster upgrade`"
        )
    })
}

/// Returns a line for a node whose clock is skewed, or that is active and cannot check expiries.
fn describe_clock(node: &NodeReport) -> Option<String> {
    let ClockStatus { offset_ms, is_skewed, accepts_expiries } = node.details.clock?;
    let problem = if is_skewed {
        let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
        format!(
            "its clock is {} ms {direction} its peers', and the limit is {} ms; it hands over its shards",
            offset_ms.unsigned_abs(),
            CLOCK_ERROR_MAX.as_millis()
        )
    } else if !accepts_expiries && node.state == NodeState::Active {
        "it cannot bound the cell's time, so it orders no grant that relies on an expiry".to_owned()
    } else {
        return None;
    };
    Some(format!("node {}: {problem}", node.id))
}

/// Returns a line for a node whose disk hangs, or that is far slower than its peers.
fn describe_slowness(node: &NodeReport) -> Option<String> {
    if node.details.is_disk_hung() {
        let wait_ms = node.details.disk_wait_ms;
        return Some(format!("node {}: its disk has not answered for {wait_ms} ms", node.id));
    }
    let SlowMember { node, cause, delay_ms, avoided_percent } = node.slow?;
    let delay = match cause {
        SlowCause::Cpu => "wait for a CPU",
        SlowCause::DiskSync => "wait for WAL syncs",
        SlowCause::DiskRead => "wait for disk reads",
        SlowCause::PacketLoss => "mean delay from packet loss",
        SlowCause::RoundTrip => "added round trip",
    };
    Some(format!(
        "node {node}: slow, by its {delay} (now {delay_ms} ms); {avoided_percent}% of its clients avoid it"
    ))
}

fn describe_fence(shard: ShardId, nodes: &[NodeReport]) -> Option<String> {
    let fenced = nodes.iter().filter(|node| node.details.fenced_shards.contains(&shard));
    let ids = fenced.map(|node| node.id.to_string()).reduce(|all, id| format!("{all}, {id}"))?;
    Some(format!(
        "shard {shard}: FENCED on nodes {ids}, because a client proved a rollback or fork"
    ))
}

/// Returns a line for the voters that lack the directory's manifest. A learner's state says so.
fn describe_older_manifests(status: &ClusterStatus) -> Option<String> {
    let nodes =
        status.nodes.iter().filter(|it| it.has_older_manifest && it.role == CurrentRole::Voter);
    let ids = nodes.map(|node| node.id.to_string()).reduce(|all, id| format!("{all}, {id}"))?;
    let options = match status.shard_move {
        Some(_) => String::new(),
        None => format!(" --cells {}", status.cells.len()),
    };
    Some(format!(
        "nodes {ids}: their manifest is OLDER than version {}; if that persists, `cluster add-cell{options}` installs it",
        status.manifest_version
    ))
}

/// Returns a line for a node that cannot keep its runtime mark.
fn describe_mark(node: &NodeReport) -> Option<String> {
    let problem = "its runtime_directory is not private, writable and memory-backed; a restart needs three peers";
    node.details.lacks_runtime_mark.then(|| format!("node {}: {problem}", node.id))
}

fn describe_move(MoveReport { cell, shards, is_handed_over }: &MoveReport) -> String {
    let (step, shard_count) =
        (if *is_handed_over { "taking over" } else { "copying" }, shards.len());
    format!("cell {cell} is {step} {shard_count} shards; `cluster add-cell` finishes the move")
}

/// Returns a line for each of the cell's last replacements, and for each key that may still exist.
fn describe_replacements(report: &CellReport) -> impl Iterator<Item = String> {
    let first_index = report.replacements.len().saturating_sub(PRINTED_REPLACEMENT_COUNT);
    let replacements = report.replacements.iter().enumerate();
    let printed =
        replacements.filter(move |(index, it)| *index >= first_index || it.has_unconfirmed_key);
    printed.map(
        |(_, ReplacementReport { epoch, retired, successor, reason, has_unconfirmed_key, .. })| {
            let reason = reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
            let key = if *has_unconfirmed_key {
                "; the deletion of the retired key is unconfirmed"
            } else {
                ""
            };
            format!(
                "cell {}, epoch {epoch}: node {successor} replaced node {retired}{reason}{key}",
                report.cell
            )
        },
    )
}

/// Returns a line for each member that its cell is about to replace.
fn describe_suspects(report: &CellReport) -> impl Iterator<Item = String> {
    let obstacle = match report.blocker {
        None => "",
        Some(HealingBlocker::Hold) => ", but `cluster add-cell` holds the cell",
        Some(HealingBlocker::TooFewActiveMembers) => ", but too few other members are active",
        Some(HealingBlocker::RecoveringMember) => ", once another member has recovered",
        Some(HealingBlocker::NoToken) => ", but the cell has replaced too many members recently",
        Some(HealingBlocker::NoSpare) => {
            ", but no spare is ready; use `cluster add-spare` or `cluster replace`"
        }
    };
    (report.suspects.iter())
        .map(move |(node, reason)| format!("node {node}: due for replacement ({reason}){obstacle}"))
}

/// Returns a line for a spare that can be promoted only once more.
fn describe_identities(node: &NodeReport) -> Option<String> {
    (node.role == CurrentRole::Spare && node.unused_identity_count <= 1).then(|| {
        format!("node {}: this is its last identity; run `cluster renew-certificates`", node.id)
    })
}

fn describe_cell(report: &CellReport, status: &ClusterStatus) -> String {
    let CellReport { cell, epoch, active_replica_count, .. } = report;
    let tolerance = match report.tolerated_failure_count {
        _ if !report.available => format!("UNAVAILABLE until {QUORUM} are active"),
        1 => "tolerates 1 more failure".to_owned(),
        count => format!("tolerates {count} more failures"),
    };
    let zones = match &report.critical_zones[..] {
        _ if !report.available => String::new(),
        [] => "; survives the loss of any zone".to_owned(),
        zones => format!("; the loss of zone {} stops it", zones.join(" or ").escape_debug()),
    };
    let is_empty_spare = |node: &&NodeReport| {
        node.role == CurrentRole::Spare && node.cell.is_none() && node.state == NodeState::Active
    };
    let spares = format!(
        "spares: {} of {} ready, {} empty",
        report.ready_spare_count,
        report.spare_count,
        status.nodes.iter().filter(is_empty_spare).count()
    );
    let hold = match (report.is_held, &status.shard_move) {
        (false, _) => "",
        (true, Some(_)) => "; HELD, so it replaces no member",
        (true, None) => "; HELD, so it replaces no member until `cluster add-cell --cancel`",
    };
    format!(
        "cell {cell} (epoch {epoch}): {active_replica_count} of {CELL_SIZE} replicas active, {tolerance}{zones}; {spares}{hold}"
    )
}
