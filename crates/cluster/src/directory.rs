//! The layout of a cluster directory.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use freshledger_client::TrustedManifest;
use freshledger_client::cluster_copy::NODE_CONFIG_FILE;
pub(crate) use freshledger_client::cluster_copy::{NODES_DIRECTORY, RECORD_FILE};
use freshledger_protocol::{
    CredentialId, CredentialRole, InputError, Manifest, Member, NodeId, PublicKey, SignedManifest,
};
use freshledger_server::NodeConfig;
use freshledger_transport::{FileError, PrivateKey, TextFile};
use serde::{Deserialize, Serialize};

use crate::ClusterError;
use crate::error::WithPath;
use crate::files::{is_present, read_toml, remove_file_durably, rename_durably, write_toml};

pub(crate) const ROOT_KEY_FILE: &str = "root.key";
pub(crate) const NEXT_MANIFEST_FILE: &str = "manifest.next";
pub(crate) const MANIFEST_FILE: &str = "manifest";
pub(crate) const CLIENTS_DIRECTORY: &str = "clients";
pub(crate) const CLIENT_CONFIG_FILE: &str = "client.toml";
pub(crate) const READER_CONFIG_FILE: &str = "reader.toml";
pub(crate) const ADMIN_CONFIG_FILE: &str = "admin.toml";
pub(crate) const FORMAT_VERSION: u32 = 1;

/// The contents of `cluster.toml`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ClusterRecord {
    pub(crate) format_version: u32,
    pub(crate) root_key: PublicKey,
    pub(crate) credentials: Vec<CredentialRecord>,
}

/// An issued credential, without its secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialRecord {
    /// The id that the credential's writes record.
    pub id: CredentialId,
    /// The operator's name for it.
    pub name: String,
    /// What it permits.
    pub role: CredentialRole,
}

/// The operator's directory: the root key, the manifest, and the files of each node and client.
///
/// Every method blocks, and may be called inside or outside a tokio runtime.
#[derive(Debug, Clone)]
pub struct ClusterDirectory {
    pub(crate) path: PathBuf,
    pub(crate) root_key: PublicKey,
}

impl ClusterDirectory {
    /// Opens the cluster that [`Self::init`] created in `path`.
    ///
    /// It refuses a copy of a local cluster's directory, and one that was moved under its nodes.
    pub fn open(path: &Path) -> Result<Self, ClusterError> {
        let cluster = Self::open_to_stop(path)?;
        cluster.require_not_moved()?;
        Ok(cluster)
    }

    /// Like [`Self::open`], but accepts a moved directory, whose nodes must still be stopped.
    pub fn open_to_stop(path: &Path) -> Result<Self, ClusterError> {
        if !Self::is_initialized(path) {
            return Err(ClusterError::NotInitialized { path: path.to_owned() });
        }
        let cluster = Self::new(path, load_record(path)?.root_key)?;
        cluster.require_not_copied()?;
        Ok(cluster)
    }

    pub(crate) fn new(path: &Path, root_key: PublicKey) -> Result<Self, ClusterError> {
        let path = path.canonicalize().with_path(path)?;
        // The status reports paths in JSON.
        path.to_str().ok_or("the path is not valid UTF-8").with_path(&path)?;
        Ok(Self { path, root_key })
    }

    /// Returns whether `path` holds a cluster.
    pub fn is_initialized(path: &Path) -> bool {
        path.join(RECORD_FILE).exists()
    }

    /// Returns the directory's absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the cluster's root public key.
    pub fn root_key(&self) -> PublicKey {
        self.root_key
    }

    /// Returns the path of the client configuration with the writer role.
    pub fn client_config_path(&self) -> PathBuf {
        self.path.join(CLIENT_CONFIG_FILE)
    }

    /// Returns the path of the client configuration with the reader role.
    pub fn reader_config_path(&self) -> PathBuf {
        self.path.join(READER_CONFIG_FILE)
    }

    /// Returns the path of the client configuration with the admin role.
    pub fn admin_config_path(&self) -> PathBuf {
        self.path.join(ADMIN_CONFIG_FILE)
    }

    /// Returns the directory that holds all files of the host of `node`.
    pub fn node_directory(&self, node: NodeId) -> PathBuf {
        self.path.join(NODES_DIRECTORY).join(node.to_host().to_string())
    }

    /// Returns the path of the configuration of `node`.
    pub fn node_config_path(&self, node: NodeId) -> PathBuf {
        self.node_directory(node).join(NODE_CONFIG_FILE)
    }

    /// Returns the file that receives the output of `node` when this crate starts it.
    pub fn node_log_path(&self, node: NodeId) -> PathBuf {
        self.node_directory(node).join("node.log")
    }

    /// Reads the configuration of `node`, with absolute paths.
    pub fn load_node_config(&self, node: NodeId) -> Result<NodeConfig, ClusterError> {
        Ok(NodeConfig::load(&self.node_config_path(node))?)
    }

    /// Reads the directory's copy of the manifest and its links.
    pub fn load_manifest(&self) -> Result<TrustedManifest, ClusterError> {
        self.load_manifest_file(&self.path.join(MANIFEST_FILE))
    }

    /// Reads the manifest that an unfinished command has signed, and may have installed. One that
    /// `manifest` has overtaken, after a restore or a copy from a node, is obsolete.
    pub(crate) fn load_next_manifest(&self) -> Result<Option<TrustedManifest>, ClusterError> {
        let path = self.path.join(NEXT_MANIFEST_FILE);
        if !is_present(&path)? {
            return Ok(None);
        }
        let next = self.load_manifest_file(&path)?;
        Ok((next.version > self.load_manifest()?.version).then_some(next))
    }

    /// Makes `manifest.next` the directory's manifest.
    pub(crate) fn rename_next_manifest(&self) -> Result<(), ClusterError> {
        let [next_path, path] =
            [NEXT_MANIFEST_FILE, MANIFEST_FILE].map(|name| self.path.join(name));
        let _lock = self.lock_copies()?;
        // A concurrent survey may have adopted a later manifest.
        if self.load_next_manifest()?.is_none() {
            return remove_file_durably(&next_path);
        }
        rename_durably(&next_path, &path)
    }

    pub(crate) fn load_manifest_file(&self, path: &Path) -> Result<TrustedManifest, ClusterError> {
        TrustedManifest::open(&self.root_key, SignedManifest::load(path)?).with_path(path)
    }

    /// Fails while a command has signed a manifest that the cells may lack.
    pub(crate) fn require_no_next_manifest(&self) -> Result<(), ClusterError> {
        let Some(next) = self.load_next_manifest()? else { return Ok(()) };
        let current = self.load_manifest()?;
        let operation = match current.members().find(|it| next.find_node_cell(it.id).is_none()) {
            Some(retired) => format!("the replacement of node {}", retired.id),
            None if next.is_chained && !current.is_chained => "`cluster upgrade`".to_owned(),
            None if current.has_unconfirmed_recovery && !next.has_unconfirmed_recovery => {
                "`cluster recover --confirm`".to_owned()
            }
            None => "`cluster add-cell`".to_owned(),
        };
        let reason = format!("{operation} is unfinished; repeat it first");
        Err(InputError::new("cluster state", reason).into())
    }

    pub(crate) fn load_root_private_key(&self) -> Result<PrivateKey, ClusterError> {
        let path = self.path.join(ROOT_KEY_FILE);
        let key = PrivateKey::load(&path)?;
        if key.to_public_key() != self.root_key {
            return Err(FileError::new(&path, "the key belongs to another cluster").into());
        }
        Ok(key)
    }

    pub(crate) fn load_record(&self) -> Result<ClusterRecord, ClusterError> {
        load_record(&self.path)
    }

    pub(crate) fn save_record(&self, record: &ClusterRecord) -> Result<(), ClusterError> {
        write_toml(&self.path.join(RECORD_FILE), record)
    }

    /// Excludes other commands from changing `subdirectory` until the result is dropped.
    pub(crate) fn lock_subdirectory(
        &self,
        subdirectory: &str,
    ) -> Result<DirectoryLock, ClusterError> {
        let path = self.path.join(subdirectory);
        let file = File::open(&path).with_path(&path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(ClusterError::Locked { path: self.path.clone() }),
            result => result.map(|()| DirectoryLock(file)).with_path(&path),
        }
    }
}

/// An exclusive lock on a directory.
pub(crate) struct DirectoryLock(pub(crate) File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough while a child that another thread forked has a copy of the file.
        let _ = self.0.unlock();
    }
}

fn load_record(directory: &Path) -> Result<ClusterRecord, ClusterError> {
    let path = directory.join(RECORD_FILE);
    let record: ClusterRecord = read_toml(&path)?;
    if record.format_version != FORMAT_VERSION {
        let reason =
            format!("format_version is {}; expected {FORMAT_VERSION}", record.format_version);
        return Err(FileError::new(&path, reason).into());
    }
    Ok(record)
}

pub(crate) fn get_member(manifest: &Manifest, node: NodeId) -> Result<&Member, InputError> {
    manifest
        .members()
        .find(|member| member.id == node)
        .ok_or_else(|| build_unknown_node_error(node))
}

pub(crate) fn build_unknown_node_error(node: NodeId) -> InputError {
    InputError::new("node", format!("{node} is not a member of the cluster"))
}
