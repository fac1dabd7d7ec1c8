//! What the commands that work on a cluster directory have in common.

use std::path::PathBuf;

use clap::Args;
use freshledger_cluster::{Address, ClusterDirectory, ClusterError, Launcher};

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

#[derive(Debug, Args)]
pub(crate) struct LocationArguments {
    /// Where clients reach the new node [default: a free port on loopback, else that of a replaced node]
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::parse_advertised)]
    pub(crate) address: Option<Address>,
    /// Where other nodes reach it [default: the next free port]
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::parse_advertised)]
    pub(crate) peer_address: Option<Address>,
    /// Its zone [default: that of a replaced node, else the one with the fewest nodes of this role]
    #[arg(long)]
    pub(crate) zone: Option<String>,
}

/// Returns a launcher that starts nodes from this program.
pub(crate) fn build_launcher() -> std::io::Result<Launcher> {
    std::env::current_exe().map(Launcher::new)
}
