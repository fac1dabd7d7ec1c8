//! The commands that add and remove learners, spares and gateways.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use freshledger_cluster::{Address, CurrentRole, Host, HostChange, HostOptions};
use freshledger_protocol::{HostRole, NodeId};
use serde_json::json;

use crate::cluster_arguments::{DirectoryArgument, LocationArguments, build_launcher};
use crate::output::{Report, print_diagnostic};
use crate::values::{parse_duration, parse_node_id};

#[derive(Debug, Args)]
pub(crate) struct AddArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    #[command(flatten)]
    location: LocationArguments,
    /// How long to wait for the cells, and for the new node to serve
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    timeout: Duration,
}

#[derive(Debug, Args)]
pub(crate) struct RemoveArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The node to remove
    #[arg(long, value_name = "ID", value_parser = parse_node_id)]
    node: NodeId,
    /// How long to wait for each cell
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    timeout: Duration,
}

#[derive(Debug, Args)]
pub(crate) struct RemoveFollowerArguments {
    #[command(flatten)]
    removal: RemoveArguments,
    /// Remove the node even if it may hold the last copy of old log segments
    #[arg(long)]
    accept_segment_loss: bool,
}

pub(super) fn add_host(arguments: AddArguments, role: HostRole) -> anyhow::Result<Report> {
    let AddArguments { directory, location, timeout } = arguments;
    let LocationArguments { address, peer_address, zone } = location;
    let cluster = directory.open_cluster()?;
    let HostChange { id, skipped_cells, .. } =
        cluster.add_host(&HostOptions { role, address, peer_address, zone }, timeout)?;
    warn_of_skipped_cells(&skipped_cells);
    let host = cluster.list_nodes(&*cluster.load_manifest()?)?.into_iter().find(|it| it.id == id);
    let Host { role, cell, zone, address, .. } =
        host.context("another command has removed the node")?;
    let scope = cell.map_or("the cluster".to_owned(), |cell| format!("cell {cell}"));
    let text = if address.parse::<Address>()?.is_loopback() {
        cluster.start_hosts(&[id], &build_launcher()?, timeout).with_context(|| {
            format!("{role} {id} is added but does not serve; run `cluster up` or `cluster remove-{role}`")
        })?;
        format!("Node {id} at {address} serves {scope} as a {role}.")
    } else {
        let directory = cluster.node_directory(id);
        format!(
            "Node {id} is a {role} of {scope}. Copy {directory:?} to its host, and start it at {address}."
        )
    };
    let config = cluster.node_config_path(id);
    let json = json!({
        "id": id, "cell": cell, "zone": zone, "address": address, "config": config,
        "skipped_cells": skipped_cells,
    });
    Ok(Report::new(text, json))
}

pub(super) fn remove_follower(
    arguments: &RemoveFollowerArguments,
    role: CurrentRole,
) -> anyhow::Result<Report> {
    remove_host(&arguments.removal, role, arguments.accept_segment_loss)
}

pub(super) fn remove_host(
    RemoveArguments { directory, node, timeout }: &RemoveArguments,
    role: CurrentRole,
    accepts_segment_loss: bool,
) -> anyhow::Result<Report> {
    let cluster = directory.open_cluster()?;
    let HostChange { id, skipped_cells, lost_segment_count } = match accepts_segment_loss {
        true => cluster.remove_host_with_segment_loss(*node, role, *timeout)?,
        false => cluster.remove_host(*node, role, *timeout)?,
    };
    warn_of_skipped_cells(&skipped_cells);
    if lost_segment_count > 0 {
        print_diagnostic(&format!(
            "warning: every voter lacks {lost_segment_count} or more old log segments. Keep the data of node {id}, which may hold the last copy."
        ));
    }
    let next_step = match (cluster.has_hosted_node(id), lost_segment_count) {
        (true, 0) => "It is stopped and its keys are deleted; its data may now be deleted.",
        (true, _) => "It is stopped and its keys are deleted.",
        (false, 0) => "On its host: stop it, delete its keys, and only then its data.",
        (false, _) => "On its host: stop it, and delete its keys.",
    };
    let text = format!("Node {id}, a {role}, is removed.\n{next_step}");
    let json = json!({
        "removed": id, "skipped_cells": skipped_cells, "lost_segment_count": lost_segment_count,
    });
    Ok(Report::new(text, json))
}

pub(super) fn warn_of_skipped_cells(cells: &[usize]) {
    for cell in cells {
        print_diagnostic(&format!(
            "warning: cell {cell} has no quorum and may lack this change; run `cluster upgrade` once it serves"
        ));
    }
}
