//! `cluster upgrade`.

use std::time::Duration;

use anyhow::Context;
use clap::Args;
use freshledger_cluster::{ClusterDirectory, ClusterError};
use freshledger_protocol::FormatVersion;
use indicatif::{ProgressBar, ProgressStyle};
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
    /// Build the indexes again, after `audit` has found a gap. Listings are refused meanwhile
    #[arg(long)]
    reindex: bool,
}

pub(super) fn run_upgrade(arguments: &UpgradeArguments) -> anyhow::Result<Report> {
    let version = FormatVersion::NEWEST.0;
    let cluster = arguments.directory.open_cluster()?;
    match cluster.activate_format(arguments.timeout) {
        result @ Err(ClusterError::Client(_) | ClusterError::Timeout { .. }) => {
            result.context("the activation may be incomplete; repeat the command")?
        }
        result => result?,
    }
    let result = backfill_indexes(&cluster, arguments.reindex, arguments.timeout);
    result.with_context(|| format!("format version {version} is active, but its indexes are incomplete; `cluster upgrade` resumes them"))?;
    let text =
        format!("Format version {version} is active on every shard, and its indexes are complete.");
    Ok(Report::new(text, json!({ "format_version": version })))
}

/// Calls [`ClusterDirectory::backfill_indexes`] with a progress bar.
pub(super) fn backfill_indexes(
    cluster: &ClusterDirectory,
    is_rebuild: bool,
    timeout: Duration,
) -> Result<(), ClusterError> {
    let style = ProgressStyle::with_template("indexing {wide_bar} {human_pos}/{human_len} leaves");
    let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    let result = cluster.backfill_indexes(is_rebuild, timeout, |(count, total_count)| {
        bar.set_length(total_count);
        bar.set_position(count);
    });
    bar.finish_and_clear();
    result
}
