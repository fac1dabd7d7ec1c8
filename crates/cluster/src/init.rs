//! Creation of a cluster directory.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use freshledger_client::HOSTS_FILE;
use freshledger_protocol::limits::{CELL_SIZE, FIRST_EPOCH, SHARD_COUNT_MAX, WINDOW_DEFAULT};
use freshledger_protocol::{
    Cell, CredentialId, CredentialRole, FormatVersion, InputError, Manifest, NodeId, PublicKey,
    ShardId, SignedManifest,
};
use freshledger_transport::{PrivateKey, TextFile};

use crate::directory::{
    ADMIN_CONFIG_FILE, CLIENT_CONFIG_FILE, CLIENTS_DIRECTORY, ClusterRecord, FORMAT_VERSION,
    MANIFEST_FILE, NODES_DIRECTORY, READER_CONFIG_FILE, RECORD_FILE, ROOT_KEY_FILE,
};
use crate::error::WithPath;
use crate::hosts::validate_hosts;
use crate::node_files::{DATA_DIRECTORY, NewNode};
use crate::ports::probe_address;
use crate::{ClusterDirectory, ClusterError, CredentialRecord, Topology};

/// Every entry that `init` creates in the directory.
const ENTRIES: [&str; 9] = [
    HOSTS_FILE,
    RECORD_FILE,
    ROOT_KEY_FILE,
    MANIFEST_FILE,
    CLIENT_CONFIG_FILE,
    READER_CONFIG_FILE,
    ADMIN_CONFIG_FILE,
    CLIENTS_DIRECTORY,
    NODES_DIRECTORY,
];

/// The parameters of a new cluster.
#[derive(Debug, Clone)]
pub struct InitOptions {
    /// The number of nodes on loopback, a multiple of 5. Unused with a `topology`.
    pub node_count: usize,
    /// The number of shards, from one for each cell to 64.
    pub shard_count: u8,
    /// The client port of node 1 on loopback. Unused with a `topology`.
    pub base_port: u16,
    /// Real hosts and zones.
    pub topology: Option<Topology>,
    /// The duplicate window in leaves.
    pub window: u64,
    /// Tables to add to every node's configuration, such as `storage` and `clients`.
    pub settings: toml::Table,
}

impl Default for InitOptions {
    fn default() -> Self {
        Self {
            node_count: CELL_SIZE,
            shard_count: SHARD_COUNT_MAX,
            base_port: 7400,
            topology: None,
            window: WINDOW_DEFAULT,
            settings: toml::Table::new(),
        }
    }
}

impl InitOptions {
    /// Fails if a port from `base_port` is in use. After `init`, the manifest fixes the ports.
    pub fn require_free_ports(&self) -> Result<(), InputError> {
        if self.topology.is_some() {
            return Ok(());
        }
        let topology = Topology::build_loopback(self.node_count, self.base_port)?;
        for node in topology.compute_placements()? {
            for address in
                [&node.address, &node.peer_address, &node.address.with_port(node.metrics_port)]
            {
                probe_address(address.to_listen_address()).map_err(|error| {
                    let reason =
                        format!("cannot listen on {address}: {error}; pass another --base-port");
                    InputError::new("base-port", reason)
                })?;
            }
        }
        Ok(())
    }
}

impl ClusterDirectory {
    /// Creates a cluster in `path`. It overwrites nothing, and after an error it leaves nothing.
    pub fn init(path: &Path, options: InitOptions) -> Result<Self, ClusterError> {
        let mut topology = match options.topology {
            Some(topology) => topology,
            None => Topology::build_loopback(options.node_count, options.base_port)?,
        };
        topology.settings.extend(options.settings);
        let nodes: Vec<_> = (1..)
            .zip(topology.compute_placements()?)
            .map(|(id, placement)| NewNode::generate(NodeId(id), placement))
            .collect();
        let root = PrivateKey::generate();
        let root_key = root.to_public_key();
        let manifest = build_manifest(&root_key, &nodes, options.shard_count, options.window)?;

        let mut rollback = Rollback::default();
        claim_directory(path, &mut rollback)?;
        for NewNode { placement, .. } in &nodes {
            if let Some(data_directory) = &placement.data_directory
                && placement.address.is_loopback()
            {
                claim_data_directory(data_directory, &mut rollback)?;
            }
        }
        let cluster = Self::new(path, root_key)?;
        cluster.write_initial_files(&root, manifest, &nodes, &topology.settings)?;
        rollback.cancel();
        Ok(cluster)
    }

    fn write_initial_files(
        &self,
        root: &PrivateKey,
        manifest: Manifest,
        nodes: &[NewNode],
        settings: &toml::Table,
    ) -> Result<(), ClusterError> {
        let manifest = SignedManifest::new(manifest, &root.to_signing_key());
        root.save(&self.path.join(ROOT_KEY_FILE))?;
        manifest.save(&self.path.join(MANIFEST_FILE))?;
        for node in nodes {
            let mut config = self.write_node_files(node, root, &manifest, settings)?;
            if !node.placement.address.is_loopback() {
                // The configured path is on another host; the operator copies the directory there.
                config.data_directory = self.node_directory(node.id).join(DATA_DIRECTORY);
            }
            freshledger_server::format_node(&config, FormatVersion::NEWEST)?;
        }
        // The cells get these with the first change, so the logs of a new cluster are empty.
        self.record_enrollments(nodes.iter().map(|node| node.sign_enrollment(root)))?;
        let mut credentials = Vec::new();
        let roles = [CredentialRole::Admin, CredentialRole::Writer, CredentialRole::Reader];
        for (id, role) in (1..).zip(roles) {
            let record = CredentialRecord { id: CredentialId(id), name: role.to_string(), role };
            self.write_client_files(&record, root)?;
            self.set_default_credential(&record)?;
            credentials.push(record);
        }
        // Written last, because its presence means that the directory is complete.
        let root_key = self.root_key;
        self.save_record(&ClusterRecord { format_version: FORMAT_VERSION, root_key, credentials })
    }
}

fn build_manifest(
    root_key: &PublicKey,
    nodes: &[NewNode],
    shard_count: u8,
    window: u64,
) -> Result<Manifest, InputError> {
    let cell_count = nodes.len() / CELL_SIZE;
    if !(cell_count..=SHARD_COUNT_MAX.into()).contains(&shard_count.into()) {
        let reason = format!(
            "{shard_count} is not between {cell_count}, one for each cell, and {SHARD_COUNT_MAX}"
        );
        return Err(InputError::new("shards", reason));
    }
    let build_cell = |cell| Cell {
        epoch: FIRST_EPOCH,
        replacements: Vec::new(),
        shards: (0..shard_count).skip(cell).step_by(cell_count).map(ShardId).collect(),
        members: nodes
            .iter()
            .filter(|n| n.placement.cell == cell)
            .map(NewNode::to_member)
            .collect(),
    };
    let cells = (0..cell_count).map(build_cell).collect();
    let manifest = Manifest::new(root_key.to_cluster_id(), shard_count, window, cells);
    let manifest = Manifest { is_chained: true, ..manifest };
    manifest.validate()?;
    validate_hosts(&manifest.cells, |_| true)?;
    Ok(manifest)
}

fn claim_directory(path: &Path, rollback: &mut Rollback) -> Result<(), ClusterError> {
    let entries = ENTRIES.map(|name| path.join(name));
    if let Some(existing) = entries.iter().find(|entry| entry.symlink_metadata().is_ok()) {
        return Err(ClusterError::AlreadyExists { path: existing.clone() });
    }
    rollback.create_directory(path)?;
    // Of two concurrent calls, only the one that creates this directory continues.
    let nodes_path = path.join(NODES_DIRECTORY);
    match fs::create_dir(&nodes_path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            return Err(ClusterError::AlreadyExists { path: nodes_path });
        }
        result => result.with_path(&nodes_path)?,
    }
    rollback.owned_paths.extend(entries);
    Ok(())
}

/// Claims a data directory that the topology puts on this machine, outside the cluster directory.
fn claim_data_directory(path: &Path, rollback: &mut Rollback) -> Result<(), ClusterError> {
    if path.symlink_metadata().is_ok() {
        return Err(ClusterError::AlreadyExists { path: path.to_owned() });
    }
    rollback.create_directory(path)?;
    rollback.owned_paths.push(path.to_owned());
    Ok(())
}

/// Removes what an unfinished `init` has created.
#[derive(Default)]
struct Rollback {
    /// Removed with their contents.
    owned_paths: Vec<PathBuf>,
    /// Removed if they are empty, from last to first.
    created_directories: Vec<PathBuf>,
}

impl Rollback {
    fn create_directory(&mut self, path: &Path) -> Result<(), ClusterError> {
        let missing: Vec<_> = path.ancestors().take_while(|path| !path.exists()).collect();
        self.created_directories.extend(missing.into_iter().rev().map(Path::to_owned));
        fs::create_dir_all(path).with_path(path)
    }

    fn cancel(&mut self) {
        self.owned_paths.clear();
        self.created_directories.clear();
    }
}

impl Drop for Rollback {
    // Errors are ignored: most paths may not exist yet, and the original error is reported.
    fn drop(&mut self) {
        for path in &self.owned_paths {
            let _ = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
        }
        for path in self.created_directories.iter().rev() {
            let _ = fs::remove_dir(path);
        }
    }
}
