//! Tells the data that an interrupted restore has built from a node's real data.
//!
//! A loopback member with its own `data_directory` hands that on to its successor, so a repeated
//! restore finds it filled.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use freshledger_protocol::{Manifest, NodeId};
use freshledger_transport::read_text_file;

use crate::error::WithPath;
use crate::files::{
    create_private_directory, is_present, remove_file_durably, rename_durably, sync_directory,
};
use crate::{ClusterDirectory, ClusterError};

/// Lies in a data directory until its restore is complete, and lists the new members' ids.
const BUILD_MARKER_FILE: &str = "restore.building";

pub(super) fn mark_build(directory: &Path, manifest: &Manifest) -> Result<(), ClusterError> {
    create_private_directory(directory)?;
    let ids = String::from_iter(manifest.members().map(|member| format!("{}\n", member.id)));
    // A temporary file that a kill leaves behind would count as data. An empty marker is valid.
    let path = directory.join(BUILD_MARKER_FILE);
    let mut file = File::create(&path).with_path(&path)?;
    file.write_all(ids.as_bytes()).and_then(|()| file.sync_all()).with_path(&path)?;
    sync_directory(directory)
}

pub(super) fn unmark_build(directory: &Path) -> Result<(), ClusterError> {
    remove_file_durably(&directory.join(BUILD_MARKER_FILE))
}

impl ClusterDirectory {
    /// Moves the contents of `directory` to a new sibling if a restore has built them, and none of
    /// its members has run. They are not deleted, because an old member may have run there since.
    pub(super) fn move_interrupted_build(&self, directory: &Path) -> Result<(), ClusterError> {
        let marker_path = directory.join(BUILD_MARKER_FILE);
        if !is_present(&marker_path)? {
            return Ok(());
        }
        for id in read_text_file(&marker_path)?.lines() {
            if self.has_hosted_node(NodeId(id.parse().with_path(&marker_path)?)) {
                return Ok(());
            }
        }
        let destination =
            directory.with_added_extension(format!("interrupted-{:08x}", rand::random::<u32>()));
        create_private_directory(&destination)?;
        for entry in fs::read_dir(directory).with_path(directory)? {
            let name = entry.with_path(directory)?.file_name();
            if name != BUILD_MARKER_FILE && name != "lost+found" {
                rename_durably(&directory.join(&name), &destination.join(&name))?;
            }
        }
        unmark_build(directory)
    }
}
