//! Tells a copy of a local cluster's directory from the original.
//!
//! A copy has the original's keys, addresses and runtime directories, so none of its own files can
//! tell the two apart. Instead, a node records in its runtime directory the directory that it runs
//! from: the owner. An owner that no longer exists was moved, and passes on its claim.

use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use freshledger_protocol::PublicKey;
use serde::Deserialize;

/// The file that marks a cluster directory.
pub const RECORD_FILE: &str = "cluster.toml";
/// The subdirectory that holds a directory for each node.
pub const NODES_DIRECTORY: &str = "nodes";
/// The configuration in a node's directory.
pub const NODE_CONFIG_FILE: &str = "node.toml";
/// The file in a runtime directory that holds the path of its owner.
pub const OWNER_FILE: &str = "owner";
/// A configuration is in the cluster directory or in its `clients/NAME`.
const CONFIG_DEPTH_MAX: usize = 3;

/// A cluster directory whose nodes belong to another one.
#[derive(Debug, thiserror::Error)]
#[error(
    "{path:?} is a copy of {original:?}, and shares its addresses and runtime directories; use the \
     original, or stop it and move it away"
)]
pub struct CopiedDirectory {
    path: PathBuf,
    original: PathBuf,
}

/// The fields of a node's configuration that locate its owner.
#[derive(Deserialize)]
struct NodeLocation {
    root_public_key: PublicKey,
    listen_address: SocketAddr,
    runtime_directory: PathBuf,
}

/// Returns the node directory that is recorded in `runtime_directory`.
pub fn read_owner(runtime_directory: &Path) -> Option<PathBuf> {
    Some(OsString::from_vec(fs::read(runtime_directory.join(OWNER_FILE)).ok()?).into())
}

/// Fails if `node_directory` and `owner` are in two cluster directories. A node's directory that is
/// copied by itself is a deployment.
pub fn require_original(node_directory: &Path, owner: &Path) -> Result<(), CopiedDirectory> {
    let clusters = [node_directory, owner]
        .map(|path| path.ancestors().nth(2).filter(|path| path.join(RECORD_FILE).exists()));
    match clusters {
        [Some(path), Some(original)] if !is_same_directory(path, original) => {
            Err(CopiedDirectory { path: path.into(), original: original.into() })
        }
        _ => Ok(()),
    }
}

/// Compares inodes, because a bind mount gives one directory two canonical paths.
pub fn is_same_directory(left: &Path, right: &Path) -> bool {
    let [left, right] = [left, right]
        .map(|path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino())));
    left.is_some() && left == right
}

/// Fails if `config_directory` is part of a copy of the directory of the local cluster with
/// `root_key`. A client's files that are copied by themselves have no nodes beside them, and pass.
pub(crate) fn require_original_config(
    config_directory: &Path,
    root_key: &PublicKey,
) -> Result<(), CopiedDirectory> {
    let config_directory = config_directory.canonicalize().unwrap_or_default();
    let clusters = config_directory.ancestors().take(CONFIG_DEPTH_MAX);
    let clusters = clusters.filter(|path| path.join(RECORD_FILE).exists());
    let entries = clusters.flat_map(|path| path.join(NODES_DIRECTORY).read_dir()).flatten();
    entries.flatten().map(|entry| entry.path()).try_for_each(|node_directory| {
        find_local_owner(&node_directory, root_key)
            .map_or(Ok(()), |owner| require_original(&node_directory, &owner))
    })
}

fn find_local_owner(node_directory: &Path, root_key: &PublicKey) -> Option<PathBuf> {
    let text = fs::read_to_string(node_directory.join(NODE_CONFIG_FILE)).ok()?;
    let node: NodeLocation = toml::from_str(&text).ok()?;
    let is_local = node.root_public_key == *root_key && node.listen_address.ip().is_loopback();
    read_owner(&node_directory.join(node.runtime_directory)).filter(|_| is_local)
}
