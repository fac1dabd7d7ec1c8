//! A second process with the keys of a node, as after a restart on another host.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command};

use anyhow::{Result, ensure};
use freshledger_client::ClientParts;
use freshledger_cluster::{ClusterDirectory, PortReservation, Watchdog};
use freshledger_protocol::NodeId;
use freshledger_wire::NodeStatus;

use super::RawConnection;
use super::disk_damage::copy_directory;

/// What a [`DuplicateProcess`] starts from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum InitialState {
    /// An empty disk, so it recovers under a new incarnation.
    Empty,
    /// A copy of the node's disk and runtime mark, so peers cannot distinguish the two processes.
    Copied,
}

/// It has its own directories and loopback ports. Dropping it kills it and removes its files.
pub(crate) struct DuplicateProcess {
    pub(crate) peer_address: SocketAddr,
    client_address: SocketAddr,
    node: NodeId,
    child: Child,
    _watchdog: Watchdog,
    _ports: PortReservation,
}

impl DuplicateProcess {
    /// Starts `program` as `node`, whose first process must be paused, and appends to its log.
    pub(crate) fn start(
        program: &Path,
        cluster: &ClusterDirectory,
        node: NodeId,
        initial_state: InitialState,
    ) -> Result<Self> {
        let original = cluster.load_node_config(node)?;
        let directory = cluster.path().join("duplicate");
        let ports = PortReservation::new(3)?;
        let mut config = original.clone();
        config.manifest_file = directory.join("manifest");
        config.data_directory = directory.join("data");
        config.runtime_directory.set_extension("duplicate");
        config.listen_address.set_port(ports.base_port());
        config.peer_listen_address.set_port(ports.base_port() + 1);
        config.metrics_listen_address.set_port(ports.base_port() + 2);
        let watchdog = Watchdog::spawn(&directory, &config.runtime_directory)?;
        fs::create_dir(&directory)?;
        fs::copy(&original.manifest_file, &config.manifest_file)?;
        if initial_state == InitialState::Copied {
            copy_directory(&original.data_directory, &config.data_directory)?;
            copy_directory(&original.runtime_directory, &config.runtime_directory)?;
        }
        let config_path = directory.join("node.toml");
        fs::write(&config_path, toml::to_string(&config)?)?;
        let log = File::options().append(true).open(cluster.node_log_path(node))?;
        let mut command = Command::new(program);
        command.args(["node", "--config"]).arg(config_path).stdout(log.try_clone()?).stderr(log);
        watchdog.attach_command(&mut command)?;
        Ok(Self {
            peer_address: config.peer_listen_address,
            client_address: config.listen_address,
            node,
            child: command.spawn()?,
            _watchdog: watchdog,
            _ports: ports,
        })
    }

    /// Returns the status of the process, or `None` if it does not listen yet.
    pub(crate) async fn fetch_status(&mut self, parts: &ClientParts) -> Result<Option<NodeStatus>> {
        let (node, address) = (self.node, self.client_address.to_string());
        ensure!(self.child.try_wait()?.is_none(), "the second process of node {node} exited");
        Ok(match RawConnection::connect_to_address(parts, node, &address).await {
            Ok(mut connection) => connection.fetch_status(1).await.ok(),
            Err(_) => None,
        })
    }
}

impl Drop for DuplicateProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
