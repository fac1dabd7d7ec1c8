//! The subcommands of `freshledger-bench`.

use std::path::PathBuf;

use clap::{Parser, value_parser};

use crate::options::{BuildOptions, HerdOptions, LoadOptions, StreamOptions};

/// Measures freshledger, and etcd beside it. Every answer is verified and compared with the expected one.
#[derive(Debug, Parser)]
#[command(version = freshledger_wire::describe_release())]
pub(crate) enum Command {
    /// Restoring clients. By default 12,000 within 30 s on 15 nodes, with 30,000 writes/s and a zone down
    #[command(
        mut_arg("nodes", |arg| arg.default_value("15")),
        mut_arg("write_rate", |arg| arg.default_value("30000"))
    )]
    Herd(HerdOptions),
    /// Steady checks. By default 1,000 concurrent single checks on 5 nodes
    Checks(StreamOptions),
    /// Steady grants and revocations. By default 1,000 concurrent single writes on 5 nodes
    #[command(
        mut_arg("write_rate", |arg| arg.hide(true).value_parser(value_parser!(u64).range(0..=0))),
        mut_arg("check_rate", |arg| arg.hide(true).value_parser(value_parser!(u64).range(0..=0))),
        mut_arg("fleet_clients", |arg| arg.hide(true))
    )]
    Writes(StreamOptions),
    /// Times each feature through the library, the agent and the command line, on 5 nodes
    Agent(crate::interfaces::InterfaceOptions),
    /// Restored servers that reconcile their backups. By default 12,000 within 30 s on 5 nodes
    Reconcile(crate::ledger::ReconcileOptions),
    /// Writes the data set into a running cluster
    Load(LoadOptions),
    /// Builds the data set in the directory of a node that has never run. Run it for every voter
    Build(BuildOptions),
    /// Runs beside a node of a running cluster, to sample its host and to serve the floor
    Probe(crate::probe::ProbeOptions),
    /// Combines the --output files of a run's parts into one report, which names any missing part
    Merge {
        /// One file for each part
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Runs one node of a temporary cluster
    #[command(hide = true)]
    Node {
        #[arg(long)]
        config: PathBuf,
    },
    /// Generates load for the parent process
    #[command(hide = true)]
    Worker,
}
