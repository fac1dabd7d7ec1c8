//! The node: sockets, threads, authentication, admission and metrics.

mod config;
mod shards;

pub use config::{ClientSettings, ConfigError, NodeConfig};
pub use shards::{ArchiveSettings, ShardError, StorageSettings};
