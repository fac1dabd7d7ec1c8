//! Creates, starts, inspects and administers a cluster through its directory.
//!
//! [`ClusterDirectory`] is the operator's handle. [`TemporaryCluster`] wraps one for tests and
//! benchmarks.

mod address;
mod admin;
mod backfill;
mod backup;
mod cell_changes;
mod cell_report;
mod credentials;
mod directory;
mod enrollment;
mod error;
mod files;
mod generation;
mod holds;
mod hosts;
mod identities;
mod init;
mod inventory;
mod last_copies;
mod launcher;
mod lifecycle;
mod listen_ips;
mod losses;
mod new_cell;
mod new_settings;
mod node;
mod node_files;
mod node_report;
mod old_clusters;
mod ownership;
mod ports;
mod process;
mod promotion;
mod quorum;
mod recovery;
mod removals;
mod replace;
mod restart;
mod revocations;
mod shard_move;
mod status;
mod stopped_nodes;
mod successor;
mod survey;
mod temporary;
mod topology;
mod upgrade;
mod wait;

pub use address::Address;
pub use backup::{
    BackupStore, BackupSummary, ConcurrentMove, ObservedHeads, RestoreSummary, VerifiedBackup,
};
pub use cell_report::{CellReport, ReplacementReport};
pub use directory::{ClusterDirectory, CredentialRecord};
pub use enrollment::{HostChange, HostOptions};
pub use error::ClusterError;
pub use identities::Renewal;
pub use init::InitOptions;
pub use inventory::{CurrentRole, Host};
pub use launcher::{Launcher, Watchdog};
pub use node::{get_node_pid, list_silent_hosts, run_node_process, vouch_for_node};
pub use node_report::{NodeReport, NodeState};
pub use ports::PortReservation;
pub use recovery::{RecoveredShard, Recovery, RecoveryOptions, RecoveryPlan};
pub use status::{ClusterStatus, MoveReport, ShardReport};
pub use successor::SuccessorOptions;
pub use temporary::TemporaryCluster;
pub use topology::{Topology, TopologyNode};
