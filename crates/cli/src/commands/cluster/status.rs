//! The text form of `cluster status`.

use freshledger_cluster::{CellReport, ClusterStatus, NodeReport};
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};

use crate::output::{format_table, format_value};

pub(crate) fn format_status(status: &ClusterStatus) -> String {
    let node_rows = status.nodes.iter().map(|node| {
        let NodeReport { id, cell, zone, address, state, .. } = node;
        let leader_count = status.shards.iter().filter(|shard| shard.leader == Some(*id)).count();
        let (pid, detail) = (format_value(node.pid), node.detail.as_deref().unwrap_or_default());
        format!("{id}\t{cell}\t{zone}\t{address}\t{pid}\t{leader_count}\t{state}\t{detail}")
    });
    let nodes = format_table("NODE\tCELL\tZONE\tADDRESS\tPID\tLEADERS\tSTATE\t", node_rows);
    let cells: Vec<_> = status.cells.iter().map(describe_cell).collect();
    let leader_count = status.shards.iter().filter(|shard| shard.leader.is_some()).count();
    let leaf_count: Option<u64> = status.shards.iter().map(|shard| shard.size).sum();
    format!(
        "{nodes}\n\n{}\n{leader_count} of {} shards have a leader; leaves: {}",
        cells.join("\n"),
        status.shards.len(),
        leaf_count.map_or("unknown".to_owned(), format_value),
    )
}

fn describe_cell(report: &CellReport) -> String {
    let CellReport { cell, epoch, active_replica_count, .. } = report;
    let tolerance = match report.tolerated_failure_count {
        _ if !report.available => format!("UNAVAILABLE until {QUORUM} are active"),
        1 => "tolerates 1 more failure".to_owned(),
        count => format!("tolerates {count} more failures"),
    };
    format!(
        "cell {cell} (epoch {epoch}): {active_replica_count} of {CELL_SIZE} replicas active, {tolerance}"
    )
}
