//! `cluster replace`.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use freshledger_cluster::{Address, SuccessorOptions};
use freshledger_protocol::NodeId;
use serde_json::json;

use super::hosts::warn_of_skipped_cells;
use crate::cluster_arguments::{DirectoryArgument, LocationArguments, build_launcher};
use crate::output::{Report, print_diagnostic};
use crate::values::{parse_duration, parse_node_id};

#[derive(Debug, Args)]
pub(crate) struct ReplaceArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The member to retire
    #[arg(long, value_name = "ID", value_parser = parse_node_id)]
    node: NodeId,
    #[command(flatten)]
    location: LocationArguments,
    /// Promote this learner of the same cell: the new node takes over its address and its data
    #[arg(long, value_name = "ID", value_parser = parse_node_id)]
    #[arg(conflicts_with_all = ["address", "peer_address", "zone"])]
    learner: Option<NodeId>,
    /// How long to wait for the new node to copy the cell's data
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    timeout: Duration,
}

pub(crate) fn run_replace(arguments: ReplaceArguments) -> anyhow::Result<Report> {
    let ReplaceArguments { directory, node: retired, location, learner, timeout } = arguments;
    let LocationArguments { address, peer_address, zone } = location;
    let cluster = directory.open_cluster()?;
    let options = SuccessorOptions { address, peer_address, zone, learner };
    let successor = cluster.begin_replacement(retired, &options, timeout)?;
    let (retired, id, address) = (retired.to_host(), &successor.id.to_host(), &successor.address);
    if cluster.is_former_spare(&successor)? {
        print_diagnostic(&format!(
            "The cell has already replaced node {retired} by its spare {id}, so this command only removes node {retired}. To use another host, run `cluster add-spare`."
        ));
    } else if !address.parse::<Address>()?.is_loopback() {
        let data = learner.map_or("an empty data directory".to_owned(), |learner| format!("the data directory of learner {learner}, after stopping that and deleting its TLS key"));
        print_diagnostic(&format!(
            "Waiting for node {id}. Copy {:?} to its host, and start it at {address} with {data}.",
            cluster.node_directory(*id)
        ));
    }
    let lost_segment_count = cluster
        .activate_successor(&successor, &build_launcher()?, timeout)
        .and_then(|count| cluster.decommission_retired_nodes().map(|()| count))
        .context("the replacement is unfinished; repeat the command to resume it")?;
    if lost_segment_count > 0 {
        print_diagnostic(&format!(
            "warning: every member lacks {lost_segment_count} or more old log segments. Keep the data of node {retired}, which may hold the last copy."
        ));
    }
    let skipped_cells = cluster.confirm_removal(retired, timeout).with_context(|| {
        format!("node {id} has replaced node {retired}, whose removal is unfinished")
    })?;
    warn_of_skipped_cells(&skipped_cells);
    let manifest = cluster.load_manifest()?;
    let mut replacements = manifest.cells.iter().flat_map(|cell| &cell.replacements);
    let keeps_address =
        replacements.any(|it| it.retired.id.to_host() == retired && it.retired.address == *address);
    let next_step = match (cluster.has_hosted_node(retired), lost_segment_count) {
        (true, 0) => format!(
            "Node {retired} is stopped and its keys are deleted; its data may now be deleted."
        ),
        (true, _) => format!("Node {retired} is stopped and its keys are deleted."),
        (false, _) if keeps_address => format!(
            "Node {id} has the address of node {retired}, so delete no file of node {id}. If node {retired} still runs or has keys anywhere, stop it, and delete those keys before any of its data."
        ),
        (false, 0) => format!(
            "On the host of node {retired}: stop it, delete its keys, and only then its data."
        ),
        (false, _) => format!("On the host of node {retired}: stop it, and delete its keys."),
    };
    let config = cluster.node_config_path(*id);
    Ok(Report::new(
        format!("Node {id} at {address} has replaced node {retired}.\n{next_step}"),
        json!({ "retired": retired, "id": id, "address": address, "config": config, "lost_segment_count": lost_segment_count, "skipped_cells": skipped_cells }),
    ))
}
