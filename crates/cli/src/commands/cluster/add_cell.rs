//! `cluster add-cell`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use freshledger_cluster::{Address, ClusterDirectory, Topology};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, InputError, Member, MovePhase};
use serde_json::json;

use crate::cluster_arguments::{DirectoryArgument, build_launcher};
use crate::output::{Report, print_diagnostic};
use crate::values::parse_duration;

#[derive(Debug, Args)]
pub(crate) struct AddCellArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// A TOML file with the five new nodes, which may also list members [default: on loopback]
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// Accept an archive in the topology file that not all members use
    #[arg(long, requires = "topology")]
    other_archive: bool,
    /// The number of cells afterward; with it, a repeated command never adds a second cell
    #[arg(long, value_name = "COUNT", conflicts_with = "topology")]
    cells: Option<usize>,
    /// Discard the cell that is being added; possible only before the handover
    #[arg(long, conflicts_with_all = ["topology", "cells"])]
    cancel: bool,
    /// How long to wait for each step, such as the copy of the shards
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    timeout: Duration,
}

pub(super) fn add_cell(arguments: AddCellArguments) -> anyhow::Result<Report> {
    let AddCellArguments { directory, topology, other_archive, cells, cancel, timeout } = arguments;
    let cluster = directory.open_cluster()?;
    if cancel {
        return cancel_move(&cluster, timeout);
    }
    let topology = topology.as_deref().map(Topology::load).transpose()?;
    let topology = topology.map(|it| Topology { allows_other_archive: other_archive, ..it });
    let added_cell = cells.map(|cell_count| find_added_cell(&cluster, cell_count)).transpose()?;
    let (index, cell) = match added_cell.flatten() {
        Some(added_cell) => added_cell,
        None => cluster.begin_move(topology.as_ref(), timeout)?,
    };
    let manifest = cluster.load_manifest()?;
    if matches!(manifest.move_phase, MovePhase::Copying(_)) {
        print_remote_steps(&cluster, &cell)?;
    }
    let start_result = cluster.start_local_members(&cell, &build_launcher()?);
    if manifest.move_phase == MovePhase::Complete {
        let skipped_indexes = (start_result.and_then(|()| cluster.reinstall_manifest(timeout)))
            .context("no move is in progress, but a cell may lack the manifest")?;
        for index in skipped_indexes {
            print_diagnostic(&format!(
                "Warning: fewer than {QUORUM} members of cell {index} answer, so it may lack the \
                 manifest. Check `cluster status` once they run."
            ));
        }
    } else {
        (start_result.and_then(|()| cluster.hand_over_shards(timeout)))
            .and_then(|()| cluster.finish_move(timeout))
            .context(
                "the move is unfinished; repeat the command to resume it (after three lost disks, \
                 run `cluster recover`; if a cell that owns shards is lost for good, `cluster \
                 restore` ends the move)",
            )?;
    }
    cluster.require_added_cell(index, &cell)?;
    let nodes = cell.members.iter().map(|Member { id, zone, address, .. }| {
        json!({ "id": id, "zone": zone, "address": address, "config": cluster.node_config_path(*id) })
    });
    let (shards, ids) = (Vec::from_iter(cell.shards.iter()), cell.members.iter().map(|it| it.id));
    let text = format!(
        "Cell {index}, of nodes {}, serves shards {}.\nClients find it by themselves.",
        join_values(ids),
        join_values(&shards)
    );
    Ok(Report::new(
        text,
        json!({ "cell": index, "nodes": Vec::from_iter(nodes), "shards": shards }),
    ))
}

/// Returns the newest cell with its index if the cluster has `cell_count` cells and no move.
/// Otherwise it fails unless the next or the unfinished move leads to `cell_count`.
fn find_added_cell(
    cluster: &ClusterDirectory,
    cell_count: usize,
) -> anyhow::Result<Option<(usize, Cell)>> {
    let manifest = cluster.fetch_manifest()?;
    let is_complete = manifest.move_phase == MovePhase::Complete;
    if is_complete && manifest.cells.len() == cell_count {
        return Ok(manifest.cells.iter().cloned().enumerate().next_back());
    }
    let expected_count = manifest.list_cells().count() + usize::from(is_complete);
    if cell_count != expected_count {
        let reason = format!("the move leads to {expected_count} cells, not {cell_count}");
        return Err(InputError::new("--cells", reason).into());
    }
    Ok(None)
}

fn print_remote_steps(cluster: &ClusterDirectory, cell: &Cell) -> anyhow::Result<()> {
    for Member { id, address, .. } in &cell.members {
        if !address.parse::<Address>()?.is_loopback() {
            print_diagnostic(&format!(
                "Waiting for node {id}. Unless it has run before, copy {:?} to its host, with \
                 `data` as its data directory. Start it at {address}.",
                cluster.node_directory(*id)
            ));
        }
    }
    Ok(())
}

fn cancel_move(cluster: &ClusterDirectory, timeout: Duration) -> anyhow::Result<Report> {
    let nodes = cluster.cancel_move(timeout)?;
    let text = match nodes.is_empty() {
        true => "No shard had begun to move. The cells replace members again.".to_owned(),
        false => format!(
            "The move is canceled. Stop nodes {} if they still run, and delete their directories.",
            join_values(&nodes)
        ),
    };
    Ok(Report::new(text, json!({ "discarded": nodes })))
}

pub(super) fn join_values(values: impl IntoIterator<Item: ToString>) -> String {
    Vec::from_iter(values.into_iter().map(|value| value.to_string())).join(", ")
}
