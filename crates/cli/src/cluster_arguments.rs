//! What the commands that work on a cluster directory have in common.

use std::path::PathBuf;

use clap::Args;
use freshledger_cluster::{ClusterDirectory, ClusterError, Launcher};

#[derive(Debug, Args)]
pub(crate) struct DirectoryArgument {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR")]
    pub(crate) path: PathBuf,
}

impl DirectoryArgument {
    pub(crate) fn open_cluster(&self) -> Result<ClusterDirectory, ClusterError> {
        ClusterDirectory::open(&self.path)
    }
}

/// Returns a launcher that starts nodes from this program.
pub(crate) fn build_launcher() -> std::io::Result<Launcher> {
    std::env::current_exe().map(Launcher::new)
}
