//! `cluster activate-filter`.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use serde_json::json;

use crate::cluster_arguments::DirectoryArgument;
use crate::output::Report;
use crate::values::parse_duration;

#[derive(Debug, Args)]
pub(crate) struct ActivateArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The time limit of each step
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    timeout: Duration,
}

pub(super) fn activate_filter(arguments: &ActivateArguments) -> anyhow::Result<Report> {
    let activation = (arguments.directory.open_cluster()?)
        .activate_account_filter(arguments.timeout)
        .context("the account filter may be incomplete; repeat the command")?;
    let text = format!(
        "The account filter is complete on every shard. Deleted accounts: {}",
        activation.deleted_account_count
    );
    Ok(Report::new(text, json!(activation)))
}
