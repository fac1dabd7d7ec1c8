//! The commands that run on a node's own host.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::Args;
use freshledger_cluster::{get_node_pid, run_node_process, survey_disks, vouch_for_node};
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use freshledger_server::NodeConfig;
use freshledger_wire::DiskSurvey;
use serde_json::json;

use crate::output::{Report, print_diagnostic};

const DATA_LOSS_WARNING: &str = "you are accepting the loss of every write that no answering node holds,\n\
    acknowledged ones included. Revoked access can then be certified as fresh, and clients that\n\
    have seen a lost write report a rollback or a fork.";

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
    /// For a disk that is not current: accept the loss of every write that no answering node holds
    #[arg(long)]
    accept_data_loss: bool,
    /// Confirm without a prompt: node-ID-pid-PID-disk-is-current, or node-ID-pid-PID-accept-data-loss
    #[arg(long, value_name = "STATEMENT")]
    confirm: Option<String>,
}

pub(crate) fn run_node(arguments: &NodeArguments) -> anyhow::Result<Report> {
    run_node_process(&arguments.config)?;
    Ok(Report::empty())
}

pub(crate) fn run_vouch(arguments: &VouchArguments) -> anyhow::Result<Report> {
    let config = NodeConfig::load(&arguments.node.config)?;
    let pid = get_node_pid(&config)?;
    let survey = survey_disks(&config)?;
    let NodeConfig { id, data_directory, .. } = config;
    let (claim, warning) = match arguments.accept_data_loss {
        true => ("accept-data-loss", DATA_LOSS_WARNING.to_owned()),
        false => ("disk-is-current", format_current_disk_warning(id, &data_directory)),
    };
    print_diagnostic(&format!(
        "WARNING: {warning}\n{}\n\
         The safe alternative is to start the peers that `cluster status` names, on current disks.",
        describe_survey(&survey)
    ));
    // With the pid, a command that stays in a script or a history cannot vouch for a later start.
    let expected = format!("node-{id}-pid-{pid}-{claim}");
    let mut statement = arguments.confirm.clone().unwrap_or_default();
    if arguments.confirm.is_none() && io::stdin().is_terminal() {
        print_diagnostic(&format!("To continue, type {expected}"));
        io::stdin().read_line(&mut statement)?;
    }
    ensure!(
        statement.trim() == expected,
        "not confirmed; to accept the risk, pass --confirm {expected}"
    );
    let voucher = survey.voucher;
    vouch_for_node(&arguments.node.config, &voucher)?;
    let text = format!("Node {id} restarted with the voucher, which applies to no later start.");
    let damaged_nodes = Vec::from_iter(voucher.damaged_disks.keys());
    Ok(Report::new(text, json!({ "vouched": id, "damaged_nodes": damaged_nodes })))
}

fn describe_survey(DiskSurvey { voucher, silent_peers, silent_hosts }: &DiskSurvey) -> String {
    let format_ids = |ids: Vec<&NodeId>| match ids.is_empty() {
        true => "none".to_owned(),
        false => Vec::from_iter(ids.iter().map(ToString::to_string)).join(", "),
    };
    let consequence = match voucher.damaged_disks.len() >= QUORUM {
        true => "The voucher discards every write that only the damaged disks held.",
        false => "If three disks turn out to be damaged, the cell waits for a new voucher.",
    };
    let hosts = match silent_hosts.is_empty() {
        true => String::new(),
        false => format!(
            "\nSpares that do not answer: {}. If the cell promoted any of them without this node, \
             the voucher revives a retired configuration; start them first.",
            format_ids(silent_hosts.iter().collect())
        ),
    };
    format!(
        "Nodes with damaged disks: {}. Nodes that do not answer: {}.\n{consequence}{hosts}",
        format_ids(voucher.damaged_disks.keys().collect()),
        format_ids(silent_peers.iter().collect()),
    )
}

fn format_current_disk_warning(id: NodeId, data_directory: &Path) -> String {
    format!(
        "you are stating that {data_directory:?} holds everything that node {id}\n\
         ever wrote. The node cannot check this. If the disk was restored from a backup or a\n\
         snapshot, or lost synced writes, the cluster's promises are void: acknowledged writes can\n\
         be lost, revoked access can be certified as fresh, and the log can fork."
    )
}
