//! The commands that run on a node's own host.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use freshledger_cluster::{get_node_pid, list_silent_hosts, run_node_process, vouch_for_node};
use freshledger_protocol::{NodeId, ShardId};
use freshledger_server::{NodeConfig, initialize_archive, survey_disk};
use freshledger_transport::TextFile;
use serde_json::json;

use crate::output::{Report, print_diagnostic};

#[derive(Debug, Args)]
pub(crate) struct NodeArguments {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Debug, Args)]
pub(crate) struct VouchArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Confirm without a prompt: node-ID-pid-PID-disk-is-current
    #[arg(long, value_name = "STATEMENT")]
    confirm: Option<String>,
}

#[derive(Debug, Args)]
pub(crate) struct SurveyArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Where to write the survey
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Sizes of other disks' logs to compare with, as `cluster recover` asks for them
    #[arg(long, value_name = "SHARD:SIZE,...", value_delimiter = ',', value_parser = parse_size)]
    sizes: Vec<(ShardId, u64)>,
}

fn parse_size(text: &str) -> anyhow::Result<(ShardId, u64)> {
    let (shard, size) = text.split_once(':').context("expected SHARD:SIZE")?;
    Ok((ShardId(shard.parse()?), size.parse()?))
}

pub(crate) fn run_node(arguments: &NodeArguments) -> anyhow::Result<Report> {
    run_node_process(&arguments.config)?;
    Ok(Report::empty())
}

pub(crate) fn run_init_archive(arguments: &NodeArguments) -> anyhow::Result<Report> {
    let directory = initialize_archive(&NodeConfig::load(&arguments.config)?)?;
    let text =
        format!("{directory:?} is an archive of this cluster. A running node needs no restart.");
    Ok(Report::new(text, json!({ "directory": directory })))
}

pub(crate) fn run_vouch(arguments: &VouchArguments) -> anyhow::Result<Report> {
    let config = NodeConfig::load(&arguments.node.config)?;
    let pid = get_node_pid(&config)?;
    let silent_hosts = list_silent_hosts(&config)?;
    let NodeConfig { id, data_directory, .. } = config;
    print_diagnostic(&format!(
        "WARNING: {}\n\
         The safe alternative is to start the peers that `cluster status` names, on current disks.\n\
         If you doubt this disk, or three are damaged, run `cluster recover` instead.",
        format_current_disk_warning(id, &data_directory)
    ));
    if !silent_hosts.is_empty() {
        print_diagnostic(&format!(
            "Spares that do not answer: {}. If the cell promoted any of them without this node, \
             the voucher revives a retired configuration; start them first.",
            Vec::from_iter(silent_hosts.iter().map(NodeId::to_string)).join(", ")
        ));
    }
    // With the pid, a command that stays in a script or a history cannot vouch for a later start.
    let expected = format!("node-{id}-pid-{pid}-disk-is-current");
    let mut statement = arguments.confirm.clone().unwrap_or_default();
    if arguments.confirm.is_none() && io::stdin().is_terminal() {
        print_diagnostic(&format!("To continue, type {expected}"));
        io::stdin().read_line(&mut statement)?;
    }
    ensure!(
        statement.trim() == expected,
        "not confirmed; to accept the risk, pass --confirm {expected}"
    );
    vouch_for_node(&arguments.node.config)?;
    let text = format!("Node {id} restarted with the voucher, which applies to no later start.");
    Ok(Report::new(text, json!({ "vouched": id, "silent_spares": silent_hosts })))
}

pub(crate) fn run_survey(
    SurveyArguments { node, output, sizes }: &SurveyArguments,
) -> anyhow::Result<Report> {
    let survey = survey_disk(&NodeConfig::load(&node.config)?, &sizes.iter().copied().collect())?;
    survey.save(output)?;
    let (id, heads) = (survey.host, Vec::from_iter(survey.shards.values().map(|it| it.head)));
    let text = format!(
        "Shards on this disk: {}. Copy {output:?} to nodes/{id}/survey in the cluster directory, and \
         keep the node stopped.",
        heads.len()
    );
    let damaged_shards = Vec::from_iter(survey.damaged_shards.keys());
    let json = json!({
        "id": id,
        "is_fenced": survey.is_fenced,
        "heads": heads,
        "damaged_shards": damaged_shards,
    });
    Ok(Report::new(text, json))
}

fn format_current_disk_warning(id: NodeId, data_directory: &Path) -> String {
    format!(
        "you are stating that {data_directory:?} holds everything that node {id}\n\
         ever wrote. The node cannot check this. If the disk was restored from a backup or a\n\
         snapshot, or lost synced writes, the cluster's promises are void: acknowledged writes can\n\
         be lost, revoked access can be certified as fresh, and the log can fork."
    )
}
