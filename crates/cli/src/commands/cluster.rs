//! The `cluster` commands.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, Subcommand, value_parser};
use freshledger_cluster::{
    Address, ClusterDirectory, ClusterError, InitOptions, Launcher, Topology,
};
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Member, NodeId};
use freshledger_transport::CERTIFICATE_VALIDITY_DEFAULT;
use serde_json::json;

use super::cluster_replace::{ReplaceArguments, run_replace};
use super::cluster_status::format_status;
use crate::output::{Report, format_table, print_diagnostic};
use crate::values::{parse_duration, parse_node_id};

#[derive(Debug, Subcommand)]
pub(crate) enum ClusterCommand {
    /// Write the keys, manifest, configurations and data directories of a new cluster
    Init(InitArguments),
    /// Initialize DIR if it is new, start its nodes, and wait until every replica is active
    Up(UpArguments),
    /// Show an unverified view of the nodes, cells and shards
    Status(DirectoryArgument),
    /// Replace a member with one that has a new key, online; repeat the command to resume
    Replace(ReplaceArguments),
    /// Restart the nodes one at a time
    Restart(RestartArguments),
    /// Give nodes new TLS keys and certificates, which they reload without a restart
    RenewCertificates(RenewArguments),
    /// Stop the nodes and keep the data
    Down(DirectoryArgument),
}

#[derive(Debug, Args)]
pub(crate) struct DirectoryArgument {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR")]
    path: PathBuf,
}

impl DirectoryArgument {
    pub(crate) fn open_cluster(&self) -> Result<ClusterDirectory, ClusterError> {
        ClusterDirectory::open(&self.path)
    }
}

#[derive(Debug, Args)]
pub(crate) struct InitArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The number of nodes, a multiple of 5 [default: 5]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<usize>,
    /// The number of shards, which never changes [default: 64]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u8).range(1..=SHARD_COUNT_MAX.into()))]
    shards: Option<u8>,
    /// The client port of node 1; each node uses three ports from it [default: 7400]
    #[arg(long, value_name = "PORT", conflicts_with = "topology")]
    base_port: Option<u16>,
    /// A TOML file of real hosts and zones; without it, all nodes are on loopback
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub(crate) struct UpArguments {
    #[command(flatten)]
    init: InitArguments,
    /// How long to wait for the replicas
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    timeout: Duration,
}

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

pub(crate) fn run_cluster_command(command: ClusterCommand) -> anyhow::Result<Report> {
    match command {
        ClusterCommand::Init(arguments) => {
            let options = build_init_options(&arguments)?;
            let cluster = ClusterDirectory::init(&arguments.directory.path, options)?;
            describe_cluster("Initialized", &cluster)
        }
        ClusterCommand::Up(arguments) => run_up(&arguments),
        ClusterCommand::Status(directory) => {
            let status = directory.open_cluster()?.get_status()?;
            Ok(Report::new(format_status(&status), status))
        }
        ClusterCommand::Replace(arguments) => run_replace(arguments),
        ClusterCommand::Restart(arguments) => run_restart(&arguments),
        ClusterCommand::RenewCertificates(arguments) => renew_certificates(&arguments),
        ClusterCommand::Down(directory) => {
            let stopped_count = directory.open_cluster()?.stop_all_nodes()?;
            let text = format!("Nodes stopped: {stopped_count}. The data is kept.");
            Ok(Report::new(text, json!({ "stopped_count": stopped_count })))
        }
    }
}

pub(crate) fn build_launcher() -> std::io::Result<Launcher> {
    std::env::current_exe().map(Launcher::new)
}

fn build_init_options(arguments: &InitArguments) -> anyhow::Result<InitOptions> {
    let topology = arguments.topology.as_deref().map(Topology::load).transpose()?;
    if let Some(topology) = &topology {
        require_equal("--nodes", arguments.nodes, "the topology", topology.nodes.len())?;
    }
    let defaults = InitOptions::default();
    Ok(InitOptions {
        node_count: arguments.nodes.unwrap_or(defaults.node_count),
        shard_count: arguments.shards.unwrap_or(defaults.shard_count),
        base_port: arguments.base_port.unwrap_or(defaults.base_port),
        topology,
        ..defaults
    })
}

fn run_up(UpArguments { init, timeout }: &UpArguments) -> anyhow::Result<Report> {
    let cluster = if ClusterDirectory::is_initialized(&init.directory.path) {
        init.directory.open_cluster()?
    } else {
        let options = build_init_options(init)?;
        options.require_free_ports()?;
        ClusterDirectory::init(&init.directory.path, options)?
    };
    let manifest = cluster.load_manifest()?;
    let source = "the existing cluster";
    require_equal("--nodes", init.nodes, source, manifest.members().count())?;
    require_equal("--shards", init.shards.map(usize::from), source, manifest.shard_count.into())?;
    if let Some(first) = manifest.members().find(|member| member.id == NodeId(1)) {
        let base_port = first.address.parse::<Address>()?.port();
        require_equal("--base-port", init.base_port.map(usize::from), source, base_port.into())?;
    }
    cluster.start_all_nodes(&build_launcher()?, *timeout)?;
    describe_cluster("Running", &cluster)
}

fn require_equal(
    option: &str,
    given: Option<usize>,
    source: &str,
    actual: usize,
) -> anyhow::Result<()> {
    let given = given.unwrap_or(actual);
    ensure!(given == actual, "{option} is {given}, but {source} has {actual}");
    Ok(())
}

fn describe_cluster(state: &str, cluster: &ClusterDirectory) -> anyhow::Result<Report> {
    let manifest = cluster.load_manifest()?;
    let (node_count, shard_count) = (manifest.members().count(), manifest.shard_count);
    let (directory, config) = (cluster.path(), cluster.client_config_path());
    let text = format!(
        "{state} {node_count} nodes and {shard_count} shards in {}\nClient configuration: {}",
        directory.display(),
        config.display()
    );
    let json = json!({
        "directory": directory,
        "client_config": config,
        "root_key": cluster.root_key(),
        "node_count": node_count,
        "shard_count": shard_count,
    });
    Ok(Report::new(text, json))
}

fn run_restart(arguments: &RestartArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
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

fn run_restart_command(command: &str, member: &Member) -> Result<(), ClusterError> {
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

fn renew_certificates(arguments: &RenewArguments) -> anyhow::Result<Report> {
    let cluster = arguments.directory.open_cluster()?;
    let nodes = arguments.node.map_or_else(|| cluster.list_node_ids(), |node| Ok(vec![node]))?;
    let validity = arguments.validity.unwrap_or(CERTIFICATE_VALIDITY_DEFAULT);
    let files = cluster.renew_certificates(&nodes, validity)?;
    let header = "Renewed these files. For a node on another host, copy its file there.";
    let text = format_table(header, files.iter().map(|file| file.display().to_string()));
    Ok(Report::new(text, json!({ "files": files })))
}
