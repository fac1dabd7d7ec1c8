//! `cluster add-learner` and `cluster remove-learner`.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use freshledger_cluster::{Address, LearnerOptions};
use freshledger_protocol::{NodeId, NodeLocation};
use serde_json::json;

use crate::cluster_arguments::{DirectoryArgument, LocationArguments, build_launcher};
use crate::output::Report;
use crate::values::{parse_duration, parse_node_id};

#[derive(Debug, Args)]
pub(crate) struct AddArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The cell to follow, numbered from 0 as in `cluster status`
    #[arg(long, value_name = "N")]
    cell: usize,
    #[command(flatten)]
    location: LocationArguments,
    /// How long to wait for it to copy the cell's data
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    timeout: Duration,
}

#[derive(Debug, Args)]
pub(crate) struct RemoveArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The learner to remove
    #[arg(long, value_name = "ID", value_parser = parse_node_id)]
    node: NodeId,
    /// How long to wait for a voter of its cell
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    timeout: Duration,
}

pub(super) fn add_learner(arguments: AddArguments) -> anyhow::Result<Report> {
    let AddArguments { directory, cell, location, timeout } = arguments;
    let LocationArguments { address, peer_address, zone } = location;
    let cluster = directory.open_cluster()?;
    let options = LearnerOptions { cell, address, peer_address, zone };
    let NodeLocation { id, zone, address, .. } = cluster.add_learner(&options, timeout)?;
    let text = if address.parse::<Address>()?.is_loopback() {
        cluster.start_hosts(&[id], &build_launcher()?, timeout).with_context(|| {
            format!("learner {id} is added but does not serve; run `cluster up` or `cluster remove-learner`")
        })?;
        format!("Node {id} at {address} serves cell {cell} as a learner.")
    } else {
        let directory = cluster.node_directory(id);
        format!(
            "Node {id} is a learner of cell {cell}. Copy {directory:?} to its host, and start it at {address}."
        )
    };
    let config = cluster.node_config_path(id);
    Ok(Report::new(
        text,
        json!({ "id": id, "cell": cell, "zone": zone, "address": address, "config": config }),
    ))
}

pub(super) fn remove_learner(arguments: &RemoveArguments) -> anyhow::Result<Report> {
    let (cluster, node) = (arguments.directory.open_cluster()?, arguments.node);
    cluster.remove_learner(node, arguments.timeout)?;
    let next_step = match cluster.has_hosted_node(node) {
        true => "It is stopped and its TLS key is deleted; its data may now be deleted.",
        false => "On its host: stop it, and delete its TLS key and its data.",
    };
    Ok(Report::new(format!("Learner {node} is removed.\n{next_step}"), json!({ "removed": node })))
}
