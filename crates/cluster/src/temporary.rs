//! A local cluster that does not outlive its owner.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use freshledger_protocol::NodeId;

use crate::error::WithPath;
use crate::node_files::LOCAL_RUNTIME_ROOT;
use crate::topology::validate_node_count;
use crate::{ClusterDirectory, ClusterError, InitOptions, Launcher, PortReservation};

/// Reached only by a defect or on a badly overloaded machine.
const START_TIMEOUT: Duration = Duration::from_secs(180);
/// Ports are reserved for this many later nodes: successors, learners and new cells.
const LATER_NODE_COUNT: usize = 37;
const PRINTED_LOG_LINE_COUNT: usize = 15;

/// A cluster on free loopback ports in a new directory under `TMPDIR`.
///
/// Its nodes are killed and its files removed when it is dropped or this process dies.
#[derive(Debug)]
pub struct TemporaryCluster {
    directory: ClusterDirectory,
    launcher: Launcher,
    /// Declared after `launcher`, so that it is released after the nodes have exited.
    _ports: PortReservation,
}

impl TemporaryCluster {
    /// Creates a cluster without starting it. `options.base_port` is replaced by a free one.
    ///
    /// `program` must answer `node --config FILE` with [`run_node_process`](crate::run_node_process).
    pub fn create(program: impl Into<PathBuf>, options: InitOptions) -> Result<Self, ClusterError> {
        Self::create_for_hosts(program, options, 0)
    }

    /// Like [`Self::create`], and reserves ports for `host_count` further hosts.
    pub fn create_for_hosts(
        program: impl Into<PathBuf>,
        options: InitOptions,
        host_count: usize,
    ) -> Result<Self, ClusterError> {
        validate_node_count(options.node_count)?;
        let ports = PortReservation::new(3 * (options.node_count + host_count + LATER_NODE_COUNT))?;
        let guard =
            tempfile::TempDir::with_prefix("freshledger-").with_path(&std::env::temp_dir())?;
        let options = InitOptions { base_port: ports.base_port(), ..options };
        ClusterDirectory::init(guard.path(), options)?;
        Self::adopt(program, guard, ports)
    }

    /// Takes ownership of the stopped cluster in `guard`, whose nodes listen on `ports`.
    pub fn adopt(
        program: impl Into<PathBuf>,
        mut guard: tempfile::TempDir,
        ports: PortReservation,
    ) -> Result<Self, ClusterError> {
        let directory = ClusterDirectory::open(guard.path())?;
        let runtime_prefix = directory.build_runtime_prefix(Path::new(LOCAL_RUNTIME_ROOT));
        let launcher = Launcher::with_watchdog(program.into(), directory.path(), &runtime_prefix)
            .with_path(Path::new("/bin/sh"))?;
        guard.disable_cleanup(true);
        Ok(Self { directory, launcher, _ports: ports })
    }

    /// Creates a cluster, starts it, and waits until every replica is active.
    pub fn start(program: impl Into<PathBuf>, options: InitOptions) -> Result<Self, ClusterError> {
        let cluster = Self::create(program, options)?;
        cluster.start_stopped_nodes()?;
        Ok(cluster)
    }

    /// Returns the launcher whose nodes end with this cluster.
    pub fn launcher(&self) -> &Launcher {
        &self.launcher
    }

    /// Starts every member that is not running, and waits until every replica is active.
    pub fn start_stopped_nodes(&self) -> Result<(), ClusterError> {
        self.start_all_nodes(&self.launcher, START_TIMEOUT).map(drop)
    }

    /// Starts `node`, without waiting until it is active.
    pub fn start_node(&self, node: NodeId) -> Result<(), ClusterError> {
        self.start_nodes(&[node], &self.launcher, |_| {})
    }
}

impl Deref for TemporaryCluster {
    type Target = ClusterDirectory;

    fn deref(&self) -> &ClusterDirectory {
        &self.directory
    }
}

impl Drop for TemporaryCluster {
    /// Prints the end of each node's log after a panic, since the logs are about to be removed.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for node in self.list_node_ids().unwrap_or_default() {
            let log = std::fs::read_to_string(self.node_log_path(node)).unwrap_or_default();
            let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINE_COUNT);
            log.lines().skip(skipped_count).for_each(|line| eprintln!("node {node}: {line}"));
        }
    }
}
