//! The first start of a voter on the data directory of a learner.
//!
//! The learner's WAL is discarded, so the voter counts as one that has lost its disk and needs log
//! recovery and ReadIndex catch-up. Before that, each checkpoint must lead to the head of another
//! voter.

use std::path::PathBuf;

use freshledger_protocol::NodeId;
use freshledger_transport::{FileAccess, FileError, write_file_atomically};

use crate::NodeConfig;

/// Returns the learner whose data the node of `config` has inherited and not yet verified.
pub(crate) fn find_unverified_origin(config: &NodeConfig) -> Option<NodeId> {
    config.promoted_from.filter(|_| !get_marker_path(config).exists())
}

pub(crate) fn record_verification(config: &NodeConfig) -> Result<(), FileError> {
    write_file_atomically(&get_marker_path(config), b"", FileAccess::Private)
}

fn get_marker_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join(format!("verified-by-node-{}", config.id))
}
