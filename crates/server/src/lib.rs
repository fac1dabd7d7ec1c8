//! The node: sockets, threads, authentication, admission and metrics.
//!
//! This crate carries out the effects of [`freshledger_replica::Node`], and holds no protocol rule
//! except the order of heads on a connection. `docs/internals/architecture.md` describes its
//! threads.

mod clients;
mod config;
mod context;
mod copied_files;
mod core_loop;
mod core_requests;
mod data_directory;
mod error;
mod events;
mod evidence;
mod gateway;
mod generation;
mod host;
mod host_share;
mod installation;
mod learner_store;
mod listener;
mod logging;
mod manifest_store;
mod marker_file;
mod metrics;
mod monitoring;
mod node_scrub;
mod peers;
mod predecessors;
mod process;
mod promotion;
mod service_ticker;
mod shard_moves;
mod shards;
mod tls_identity;
mod wal_writer;

pub use config::{ClientSettings, ConfigError, NodeConfig, compute_archive_digest};
pub use data_directory::{LOCK_TIMEOUT, format_node, get_wal_directory};
pub use error::NodeError;
pub use generation::{DiskSurvey, GenerationStart, survey_disk};
pub use marker_file::GENERATION_FILE;
pub use process::{NodeExit, run_node};
pub use shards::{
    ArchiveSettings, NodeBuilder, ShardBuildError, ShardBuilder, ShardError, StorageSettings,
    initialize_archive,
};
