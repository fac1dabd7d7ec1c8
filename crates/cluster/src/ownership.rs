//! Keeps a copy of a directory away from the original's processes and runtime directories.
//!
//! A node locks its runtime directory and records its owner there; see
//! [`freshledger_client::cluster_copy`].

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use freshledger_client::cluster_copy::{
    OWNER_FILE, is_same_directory, read_owner, require_original,
};
use freshledger_protocol::NodeId;
use freshledger_server::{LOCK_TIMEOUT, NodeConfig};

use crate::address::to_dial_address;
use crate::error::WithPath;
use crate::files::create_private_directory;
use crate::lifecycle::{require_free_ports, require_loopback};
use crate::process::{NodeProcess, get_node_directory};
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError};

/// A loopback connection takes this long only if the listener's backlog is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Excludes other processes from the runtime directory of `config` until the result is closed, and
/// makes the node's directory its owner.
pub(crate) fn claim_runtime_directory(config: &NodeConfig) -> Result<File, ClusterError> {
    let path = &config.runtime_directory;
    let lock = lock_runtime_directory(config)?;
    let directory = get_node_directory(config);
    let directory = directory.canonicalize().with_path(directory)?;
    match read_owner(path) {
        Some(owner) if owner == directory => return Ok(lock),
        Some(owner) => require_original(&directory, &owner)?,
        // A node of the first release neither locks nor records, but its ports show that it runs.
        None if fs::read_dir(path).with_path(path)?.next().is_some() => require_free_ports(config)?,
        None => {}
    }
    // A rename follows no symbolic link that another user may have put under `/dev/shm`.
    let mut file = tempfile::NamedTempFile::new_in(path).with_path(path)?;
    file.write_all(directory.as_os_str().as_bytes()).with_path(path)?;
    file.persist(path.join(OWNER_FILE)).with_path(path)?;
    Ok(lock)
}

fn lock_runtime_directory(config: &NodeConfig) -> Result<File, ClusterError> {
    let path = &config.runtime_directory;
    create_private_directory(path)?;
    let file = File::open(path).with_path(path)?;
    let result = wait_until_resolved(LOCK_TIMEOUT, || match file.try_lock() {
        Err(error @ TryLockError::WouldBlock) => Ok(Some(error.to_string())),
        result => result.map(|()| None).with_path(path),
    });
    match result {
        Err(ClusterError::Timeout { .. }) => Err(ClusterError::RunsElsewhere { node: config.id }),
        result => result.map(|()| file),
    }
}

impl ClusterDirectory {
    /// Fails if a member's process or runtime directory belongs to another cluster directory.
    pub(crate) fn require_not_copied(&self) -> Result<(), ClusterError> {
        let mut listening_nodes = Vec::new();
        for (node, config) in self.load_local_configs()? {
            let directory = self.node_directory(node);
            let is_deployed = match read_owner(&config.runtime_directory) {
                None => !self.has_hosted_node(node),
                Some(owner) if is_same_directory(&owner, &directory) => false,
                Some(owner) => {
                    require_original(&directory, &owner)?;
                    NodeProcess::in_directory(node, &owner).has_ever_started()
                }
            };
            if !is_deployed
                && self.find_pid(node)?.is_none()
                && TcpStream::connect_timeout(
                    &to_dial_address(config.listen_address),
                    CONNECT_TIMEOUT,
                )
                .is_ok()
            {
                listening_nodes.push(node);
            }
        }
        if listening_nodes.is_empty() { Ok(()) } else { self.require_no_answer(&listening_nodes) }
    }

    /// Fails if one of `nodes`, which have no process here, answers. This finds an original that
    /// was moved while it ran, and one that records no owner.
    fn require_no_answer(&self, nodes: &[NodeId]) -> Result<(), ClusterError> {
        for report in self.collect_reports(&self.load_manifest()?, nodes)? {
            // Checked again, because another command may have started the node here meanwhile.
            if report.has_answered() && self.find_pid(report.id)?.is_none() {
                return Err(ClusterError::RunsElsewhere { node: report.id });
            }
        }
        Ok(())
    }

    /// Fails if a member still opens its files under an earlier path of this directory.
    pub(crate) fn require_not_moved(&self) -> Result<(), ClusterError> {
        for (node, config) in self.load_local_configs()? {
            // A node records the owner before it takes the lock that gives its pid.
            if self.find_pid(node)?.is_some()
                && let Some(owner) = read_owner(&config.runtime_directory)
                && !is_same_directory(&owner, &self.node_directory(node))
            {
                return Err(ClusterError::MovedDirectory { node, old_path: owner });
            }
        }
        Ok(())
    }

    /// Reads the configurations of the members on loopback. One that is moved away or invalid is
    /// left out, since it starts no node here.
    fn load_local_configs(&self) -> Result<Vec<(NodeId, NodeConfig)>, ClusterError> {
        let manifest = self.load_manifest()?;
        let members = manifest.members().filter(|member| require_loopback(*member).is_ok());
        Ok(members
            .filter_map(|member| {
                Some((member.id.to_host(), self.load_node_config(member.id).ok()?))
            })
            .collect())
    }
}
