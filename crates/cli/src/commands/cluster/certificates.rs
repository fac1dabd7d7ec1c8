//! `cluster renew-certificates`.

use std::time::Duration;

use clap::Args;
use freshledger_cluster::Renewal;
use freshledger_protocol::NodeId;
use freshledger_transport::CERTIFICATE_VALIDITY_DEFAULT;
use serde_json::json;

use crate::cluster_arguments::DirectoryArgument;
use crate::output::{Report, format_table};
use crate::values::{parse_duration, parse_node_id};

#[derive(Debug, Args)]
pub(crate) struct RenewArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Renew only this node's certificate
    #[arg(long, value_name = "ID", value_parser = parse_node_id)]
    node: Option<NodeId>,
    /// How long the certificates are valid [default: 5 years]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    validity: Option<Duration>,
}

pub(super) fn renew_certificates(arguments: &RenewArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let validity = arguments.validity.unwrap_or(CERTIFICATE_VALIDITY_DEFAULT);
    let Renewal { files, skipped_cells } = cluster.renew_certificates(arguments.node, validity)?;
    super::hosts::warn_of_skipped_cells(&skipped_cells);
    let header = "Renewed these files. For a node on another host, copy its files there.";
    let text = format_table(header, files.iter().map(|file| file.display().to_string()));
    Ok(Report::new(text, json!({ "files": files })))
}
