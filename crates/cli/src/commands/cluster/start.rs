//! `cluster init` and `cluster up`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, value_parser};
use freshledger_cluster::{Address, ClusterDirectory, InitOptions, Topology};
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use serde_json::json;

use crate::cluster_arguments::{DirectoryArgument, build_launcher};
use crate::output::Report;
use crate::values::parse_duration;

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

pub(super) fn run_init(arguments: &InitArguments) -> anyhow::Result<Report> {
    let cluster =
        ClusterDirectory::init(&arguments.directory.path, build_init_options(arguments)?)?;
    describe_cluster("Initialized", &cluster)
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

pub(super) fn run_up(UpArguments { init, timeout }: &UpArguments) -> anyhow::Result<Report> {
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
