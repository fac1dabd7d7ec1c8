//! What a host remembers of the members that ran on it, whichever volume it later starts on.
//!
//! A restored volume brings back an earlier member's id, key and manifest, and with them its own names
//! for the runtime mark and the marker files. So every start leaves evidence under those names.

use std::path::PathBuf;

use freshledger_protocol::{Manifest, Member, NodeId, PublicKey};
use freshledger_storage::mark::{MarkFile, is_later_node};
use freshledger_transport::FileError;

use crate::NodeConfig;
use crate::host::list_later_identities;
use crate::marker_file::{FENCED_EXTENSION, MarkerFile, RETIRED_EXTENSION};

/// What the host's marker files say about the identity in use.
#[derive(Default)]
pub(crate) struct HostHistory {
    /// This identity or a later one was fenced.
    pub(crate) is_fenced: bool,
    /// A successor has run, so every volume with this identity's key is old.
    pub(crate) is_retired: bool,
}

impl HostHistory {
    pub(crate) fn load(config: &NodeConfig, public_key: PublicKey) -> Result<Self, FileError> {
        let has_marker = |id, extension, key: &PublicKey| {
            MarkerFile::for_node(config, id, extension, key)?.is_present()
        };
        let mut is_fenced = has_marker(config.id, FENCED_EXTENSION, &public_key)?;
        for member in list_later_identities(config)? {
            is_fenced |= has_marker(member.id, FENCED_EXTENSION, &member.public_key)?;
        }
        Ok(Self { is_fenced, is_retired: has_marker(config.id, RETIRED_EXTENSION, &public_key)? })
    }
}

/// Makes the disk of each retired member count as old that had this node's host id or its `peer_address`.
/// A failure to write does not stop the node.
pub(crate) fn retire_predecessors(
    config: &NodeConfig,
    manifest: &Manifest,
    peer_address: Option<&str>,
    mark_file: &MarkFile,
) -> Result<(), FileError> {
    let host = config.id.to_host();
    let is_predecessor = |member: &&Member| {
        is_later_node(config.id.0.into(), member.id.0.into())
            && (member.id.to_host() == host || Some(&*member.peer_address) == peer_address)
    };
    let replacements = manifest.cells.iter().flat_map(|cell| &cell.replacements);
    for member in replacements.map(|it| &it.retired).filter(is_predecessor) {
        MarkerFile::for_node(config, member.id, RETIRED_EXTENSION, &member.public_key)?
            .write_copies();
        if let Some(directory) = find_runtime_directory(config, member.id.to_host())
            && let Err(error) = mark_file.supersede_directory(&directory)
        {
            tracing::warn!(%error, node = %member.id, "a restore of a predecessor may go unnoticed");
        }
    }
    Ok(())
}

/// Returns the runtime directory that `cluster` commands give another `host` beside that of `config`.
/// A directory with any other name is taken to be the same for both.
fn find_runtime_directory(config: &NodeConfig, host: NodeId) -> Option<PathBuf> {
    let (own_host, name) = (config.id.to_host(), config.runtime_directory.file_name()?.to_str()?);
    let prefix = name.strip_suffix(&format!("-{own_host}")).filter(|_| host != own_host)?;
    Some(config.runtime_directory.with_file_name(format!("{prefix}-{host}")))
}
