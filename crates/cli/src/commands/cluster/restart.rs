//! `cluster restart`.

use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use clap::Args;
use freshledger_cluster::{Address, ClusterError, Host};
use freshledger_wire::Endpoint;
use serde_json::json;

use crate::cluster_arguments::{DirectoryArgument, build_launcher};
use crate::output::{Report, print_diagnostic};
use crate::values::parse_duration;

#[derive(Debug, Args)]
pub(crate) struct RestartArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// For real hosts: a shell command that restarts node $NODE_ID on $NODE_HOST
    #[arg(long)]
    command: Option<String>,
    /// How long to wait for each node
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    timeout: Duration,
}

pub(super) fn run_restart(arguments: &RestartArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    if arguments.command.is_none() {
        for Host { id, address, .. } in cluster.list_nodes(&*cluster.fetch_manifest()?)? {
            ensure!(
                address.parse::<Address>()?.is_loopback(),
                "node {id} is at {address}, not on loopback; pass --command to restart it"
            );
        }
    }
    let launcher = build_launcher()?;
    let mut restarted = Vec::new();
    cluster.restart_all_nodes(arguments.timeout, |member| {
        print_diagnostic(&format!("Restarting node {}", member.id));
        restarted.push(member.id);
        match &arguments.command {
            Some(command) => run_restart_command(command, member),
            None => cluster.restart_local_node(member, &launcher),
        }
    })?;
    Ok(Report::new("Every node is restarted and active.", json!({ "restarted": restarted })))
}

fn run_restart_command(command: &str, member: &Endpoint) -> Result<(), ClusterError> {
    let status = Command::new("/bin/sh")
        .args(["-c", command])
        .env("NODE_ID", member.id.to_string())
        .env("NODE_HOST", member.address.parse::<Address>()?.host().trim_matches(['[', ']']))
        .stdout(std::io::stderr())
        .status();
    let cause = match status {
        Ok(status) if status.success() => return Ok(()),
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    };
    Err(ClusterError::Unavailable {
        reason: format!("--command failed for node {}: {cause}", member.id),
    })
}
