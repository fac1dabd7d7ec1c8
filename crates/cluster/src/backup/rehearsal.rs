//! Restores a backup into a separate cluster, to test it.
//!
//! That cluster has a new root key, so no client or node of the original accepts its manifest, its
//! certificates or its TLS identities. It reads nothing from the original's directory or archive.

use std::fs;
use std::path::Path;

use freshledger_transport::{ORIGINAL_ROOT_KEY_FILE, TextFile};

use super::{RestoreSummary, VerifiedBackup};
use crate::error::WithPath;
use crate::{ClusterDirectory, ClusterError, InitOptions};

impl ClusterDirectory {
    /// Creates a cluster in `path` that holds `backup`. It has one cell on loopback, from `base_port`.
    pub fn rehearse_restore(
        path: &Path,
        base_port: u16,
        backup: &VerifiedBackup,
    ) -> Result<RestoreSummary, ClusterError> {
        let original = backup.heads.manifest();
        let (shard_count, window) = (original.shard_count, original.window);
        let options = InitOptions { shard_count, window, base_port, ..InitOptions::default() };
        options.require_free_ports()?;
        let cluster = Self::init(path, options)?;
        original.root_key().save(&path.join(ORIGINAL_ROOT_KEY_FILE))?;
        // Without their keys, the initial members cannot serve an empty ledger after a failure.
        for node in cluster.list_node_ids()? {
            let directory = cluster.load_node_config(node)?.data_directory;
            fs::remove_dir_all(&directory).with_path(&directory)?;
            cluster.decommission_node(node)?;
        }
        cluster.start_generation(&*cluster.load_manifest()?, backup, Vec::new())
    }
}
