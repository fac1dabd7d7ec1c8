//! `cluster upgrade`.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use freshledger_cluster::ClusterError;
use freshledger_protocol::FormatVersion;
use serde_json::json;

use crate::cluster_arguments::DirectoryArgument;
use crate::output::Report;
use crate::values::parse_duration;

#[derive(Debug, Args)]
pub(crate) struct UpgradeArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The time limit of each step
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    timeout: Duration,
}

pub(super) fn run_upgrade(arguments: &UpgradeArguments) -> anyhow::Result<Report> {
    let version = FormatVersion::NEWEST.0;
    match arguments.directory.open_cluster()?.activate_format(arguments.timeout) {
        result @ Err(ClusterError::Client(_) | ClusterError::Timeout { .. }) => {
            result.context("the activation may be incomplete; repeat the command")?
        }
        result => result?,
    }
    let text = format!("Format version {version} is active on every shard.");
    Ok(Report::new(text, json!({ "format_version": version })))
}
