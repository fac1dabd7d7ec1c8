//! The `cluster` commands.

mod add_cell;
mod backup;
mod certificates;
mod hosts;
mod recover;
mod replace;
mod restart;
mod start;
mod status;
mod upgrade;

use clap::Subcommand;
use freshledger_cluster::{ClusterDirectory, CurrentRole};
use freshledger_protocol::HostRole;
use serde_json::json;

use crate::cluster_arguments::DirectoryArgument;
use crate::output::Report;

#[derive(Debug, Subcommand)]
pub(crate) enum ClusterCommand {
    /// Write the keys, manifest, configurations and data directories of a new cluster
    Init(start::InitArguments),
    /// Initialize DIR if it is new, start its nodes, and wait until every replica is active
    Up(start::UpArguments),
    /// Show an unverified view of the nodes, cells and shards
    Status(DirectoryArgument),
    /// Replace a member with one that has a new key, online; repeat the command to resume
    Replace(replace::ReplaceArguments),
    /// Add five nodes and move a share of the shards to them, online; repeat the command to resume
    AddCell(add_cell::AddCellArguments),
    /// Add a node that serves a cell's clients without a vote, online
    AddLearner {
        #[command(flatten)]
        host: hosts::AddArguments,
        /// The cell to follow, numbered from 0 as in `cluster status`
        #[arg(long, value_name = "N")]
        cell: u32,
    },
    /// Remove a learner, online
    RemoveLearner(hosts::RemoveFollowerArguments),
    /// Add a node that a cell promotes by itself in place of a failed voter, online
    AddSpare {
        #[command(flatten)]
        host: hosts::AddArguments,
        /// Keep a copy of this cell's data [default: stay empty until any cell needs it]
        #[arg(long, value_name = "N")]
        cell: Option<u32>,
    },
    /// Remove a spare, or a voter that its cell has retired, online
    RemoveSpare(hosts::RemoveFollowerArguments),
    /// Add a node without data or a signing key that merges clients' calls, online
    AddGateway(hosts::AddArguments),
    /// Remove a gateway, online
    RemoveGateway(hosts::RemoveArguments),
    /// Restart the nodes one at a time
    Restart(restart::RestartArguments),
    /// Activate the newest format once all nodes run this release; repeat the command to resume
    ///
    /// It cannot be undone. Clients of release 0.3.0 are refused from then on, so upgrade them first.
    Upgrade(upgrade::UpgradeArguments),
    /// Give nodes new TLS certificates, and new identities for used ones; nothing restarts
    RenewCertificates(certificates::RenewArguments),
    /// Copy the verified log to a directory or S3, online; a later backup adds only what is new
    Backup(backup::BackupArguments),
    /// Return the whole stopped cluster to a backup, on empty disks and with new keys
    Restore(backup::RestoreArguments),
    /// Give a stopped cell that may have lost writes new keys, and continue from its surviving disks;
    /// repeat the command to resume
    Recover(recover::RecoverArguments),
    /// Stop the nodes and keep the data
    Down {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// Stop only the members, learners and spares of this cell
        #[arg(long, value_name = "N")]
        cell: Option<usize>,
    },
}

pub(crate) fn run_cluster_command(command: ClusterCommand) -> anyhow::Result<Report> {
    match command {
        ClusterCommand::Init(arguments) => start::run_init(&arguments),
        ClusterCommand::Up(arguments) => start::run_up(&arguments),
        ClusterCommand::Status(directory) => {
            Ok(status::build_report(directory.open_cluster()?.get_status()?))
        }
        ClusterCommand::Replace(arguments) => replace::run_replace(arguments),
        ClusterCommand::AddCell(arguments) => add_cell::add_cell(arguments),
        ClusterCommand::AddLearner { host, cell } => hosts::add_host(host, HostRole::Learner(cell)),
        ClusterCommand::RemoveLearner(arguments) => {
            hosts::remove_follower(&arguments, CurrentRole::Learner)
        }
        ClusterCommand::AddSpare { host, cell } => hosts::add_host(host, HostRole::Spare(cell)),
        ClusterCommand::RemoveSpare(arguments) => {
            hosts::remove_follower(&arguments, CurrentRole::Spare)
        }
        ClusterCommand::AddGateway(host) => hosts::add_host(host, HostRole::Gateway),
        ClusterCommand::RemoveGateway(arguments) => {
            hosts::remove_host(&arguments, CurrentRole::Gateway, false)
        }
        ClusterCommand::Restart(arguments) => restart::run_restart(&arguments),
        ClusterCommand::Upgrade(arguments) => upgrade::run_upgrade(&arguments),
        ClusterCommand::RenewCertificates(arguments) => {
            certificates::renew_certificates(&arguments)
        }
        ClusterCommand::Backup(arguments) => backup::run_backup(&arguments),
        ClusterCommand::Restore(arguments) => backup::run_restore(&arguments),
        ClusterCommand::Recover(arguments) => recover::run_recover(&arguments),
        ClusterCommand::Down { directory, cell } => {
            let cluster = ClusterDirectory::open_to_stop(&directory.path)?;
            let stopped_count =
                cell.map_or_else(|| cluster.stop_all_nodes(), |index| cluster.stop_cell(index))?;
            let text = format!("Nodes stopped: {stopped_count}. The data is kept.");
            Ok(Report::new(text, json!({ "stopped_count": stopped_count })))
        }
    }
}
