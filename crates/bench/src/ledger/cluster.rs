//! A temporary freshledger cluster, and its faults.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use freshledger_cluster::{ClusterDirectory, HostOptions, InitOptions, TemporaryCluster};
use freshledger_protocol::{Cell, HostRole, NodeId};

use super::{load_client_parts, load_part};
use crate::dataset::DatasetOptions;
use crate::deployment::{Endpoints, Layout, LocalCluster, evict_files};
use crate::fault::{Fault, FaultKind, PAUSE_DURATION};
use crate::options::LocalClusterOptions;
use crate::plan::Part;
use crate::probe::LocalProbes;
use crate::system::PREPARATION_TIMEOUT;
use crate::worker::Target;

/// A client keeps one connection to a cell, and has more only while it races or hedges.
const SOCKETS_PER_CELL: u64 = 3;

/// Opens the cluster directory that holds `config_path`, if it is in one.
pub(super) fn find_cluster_directory(config_path: &Path) -> Result<Option<ClusterDirectory>> {
    let config_path = std::path::absolute(config_path)?;
    let directory = config_path.parent().filter(|path| ClusterDirectory::is_initialized(path));
    Ok(directory.map(ClusterDirectory::open).transpose()?)
}

/// Describes the cluster of the `client.toml` at `config_path`.
///
/// The nodes' metrics addresses are known only if that file is in a cluster directory.
pub(crate) fn find_endpoints(config_path: &Path) -> Result<Endpoints> {
    let heads = load_client_parts(config_path)?.heads;
    let list_members = |cell: &Cell| cell.members.iter().map(|member| member.id.0).collect();
    let cells: Vec<_> = heads.manifest().cells.iter().map(list_members).collect();
    let config_path = std::path::absolute(config_path)?;
    let mut metrics_addresses = Vec::new();
    if let Some(cluster) = find_cluster_directory(&config_path)? {
        let nodes = cluster.get_status()?.nodes;
        metrics_addresses
            .extend(nodes.into_iter().filter_map(|node| Some((node.id.0, node.metrics_address?))));
    }
    let sockets_per_client = SOCKETS_PER_CELL * cells.len() as u64;
    let layout = Some(Layout { cells, shard_count: heads.manifest().shard_count });
    let target = Target::Ledger { config_path };
    Ok(Endpoints { target, sockets_per_client, metrics_addresses, layout })
}

pub(crate) struct LedgerCluster {
    cluster: TemporaryCluster,
    /// The targets of a zone fault.
    zone_nodes: Vec<NodeId>,
    /// The target of a node fault, in another zone.
    single_node: NodeId,
}

impl LedgerCluster {
    /// Starts nodes as copies of this executable.
    pub(crate) fn start(options: &LocalClusterOptions) -> Result<Self> {
        let init_options = InitOptions {
            node_count: options.nodes,
            shard_count: options.shards,
            settings: options.node_settings.join("\n").parse().context("invalid --node-setting")?,
            ..InitOptions::default()
        };
        let host_count = options.learners + options.spares + options.gateways;
        let cluster =
            TemporaryCluster::create_for_hosts(std::env::current_exe()?, init_options, host_count)?;
        cluster.start_stopped_nodes()?;
        eprintln!("  started {} nodes in {:?}", options.nodes, cluster.path());
        let manifest = cluster.load_manifest()?;
        let zone = &manifest.cells[0].members[0].zone;
        let cells = (0..manifest.cells.len() as u32).cycle();
        let learners = cells.clone().take(options.learners).map(HostRole::Learner);
        let spares = cells.take(options.spares).map(|cell| HostRole::Spare(Some(cell)));
        let gateways = std::iter::repeat_n(HostRole::Gateway, options.gateways);
        for role in learners.chain(spares).chain(gateways) {
            cluster.add_host(&HostOptions::new(role), PREPARATION_TIMEOUT)?;
        }
        cluster.start_stopped_nodes()?;
        let (inside, outside): (Vec<_>, Vec<_>) =
            cluster.list_nodes(&manifest)?.into_iter().partition(|member| member.zone == *zone);
        let zone_nodes = inside.iter().map(|member| member.id).collect();
        Ok(Self { cluster, zone_nodes, single_node: outside[0].id })
    }

    /// Loads the data set. If `faults` need a backup, it is taken after the first half.
    pub(crate) fn load_dataset(&self, dataset: DatasetOptions, faults: &[Fault]) -> Result<()> {
        let needs_backup = faults.iter().any(|fault| fault.kind == FaultKind::ZoneRollback);
        for part in Part::WHOLE.split_into(1 + u64::from(needs_backup)) {
            if part.index == 1 {
                self.zone_nodes.iter().try_for_each(|node| self.create_backup(*node))?;
            }
            eprint!("  {}", load_part(&self.cluster.client_config_path(), dataset, part)?);
        }
        Ok(())
    }

    fn get_backup_path(&self, node: NodeId) -> PathBuf {
        self.cluster.node_directory(node).join("backup")
    }

    /// Copies the data directory of the paused node, which is what a disk snapshot would hold.
    fn create_backup(&self, node: NodeId) -> Result<()> {
        let data_directory = self.cluster.load_node_config(node)?.data_directory;
        self.cluster.pause_node(node)?;
        let status = Command::new("cp")
            .arg("-a")
            .args([&data_directory, &self.get_backup_path(node)])
            .status()?;
        ensure!(status.success(), "cannot copy {data_directory:?}: cp ended with {status}");
        Ok(self.cluster.resume_node(node)?)
    }

    /// Restarts `nodes` as after a reboot, with the data directories that `create_data` creates.
    fn replace_disks(
        &self,
        nodes: &[NodeId],
        create_data: impl Fn(NodeId, &Path) -> std::io::Result<()>,
    ) -> Result<()> {
        self.cluster.kill_nodes(nodes)?;
        // Dropped last: removing large files must not delay the restart.
        let discarded = tempfile::tempdir_in(self.cluster.path())?;
        for &node in nodes {
            let config = self.cluster.load_node_config(node)?;
            fs::remove_dir_all(&config.runtime_directory)?;
            fs::rename(&config.data_directory, discarded.path().join(node.to_string()))?;
            create_data(node, &config.data_directory)?;
        }
        Ok(self.cluster.start_nodes(nodes, self.cluster.launcher(), |_| {})?)
    }
}

impl LocalCluster for LedgerCluster {
    fn get_endpoints(&self) -> Result<Endpoints> {
        find_endpoints(&self.cluster.client_config_path())
    }

    fn ensure_cold_caches(&self) -> Result<()> {
        self.cluster.stop_all_nodes()?;
        evict_files(self.cluster.path())?;
        Ok(self.cluster.start_stopped_nodes()?)
    }

    fn start_probes(&self, faults: &[Fault]) -> Result<LocalProbes> {
        let is_zone_down = faults.contains(&Fault { kind: FaultKind::ZoneDown, offset: None });
        let mut probes = LocalProbes::default();
        for cell in &self.cluster.load_manifest()?.cells {
            let mut nodes = Vec::new();
            for node in cell.members.iter().map(|member| member.id) {
                if !(is_zone_down && self.zone_nodes.contains(&node)) {
                    nodes.extend(self.cluster.find_pid(node)?.map(|pid| (node.0, pid)));
                }
            }
            probes.start_cell(&nodes)?;
        }
        Ok(probes)
    }

    fn inject_fault(&self, kind: FaultKind) -> Result<()> {
        let Self { cluster, zone_nodes, single_node } = self;
        match kind {
            FaultKind::ZoneDown => {
                zone_nodes.iter().try_for_each(|node| cluster.pause_node(*node))?
            }
            FaultKind::ZoneUp => {
                zone_nodes.iter().try_for_each(|node| cluster.resume_node(*node))?
            }
            FaultKind::ClusterRestart => {
                cluster.kill_nodes(&cluster.list_node_ids()?)?;
                cluster.start_stopped_nodes()?;
            }
            FaultKind::ZoneRollback => {
                self.replace_disks(zone_nodes, |node, path| {
                    fs::rename(self.get_backup_path(node), path)
                })?;
            }
            FaultKind::NodePause => {
                cluster.pause_node(*single_node)?;
                std::thread::sleep(PAUSE_DURATION);
                cluster.resume_node(*single_node)?;
            }
            FaultKind::NodeKill => cluster.kill_node(*single_node)?,
            FaultKind::NodeRebuild => {
                self.replace_disks(&[*single_node], |_, path| fs::create_dir(path))?
            }
        }
        Ok(())
    }
}
