//! The mechanisms of faults. They need no privileges, and act only on the test's own cluster.
//!
//! - Crash, pause: `SIGKILL`, `SIGSTOP`.
//! - Partition, delay, loss: A proxy in front of each peer port blocks or delays each direction of
//!   each link. A slow node also gets one in front of its client port. A preloaded library sends a
//!   dedicated gateway's connections through further ones.
//! - Full, slow or hung disk; failing, stalled or slow fsync: A preloaded library intercepts the
//!   node's reads, writes and syncs.
//! - Power loss: That library keeps an undo log of unsynced writes. The test applies it, and
//!   removes the runtime mark.
//! - Old, empty or corrupt disk: The test exchanges, empties, truncates or edits the files of a
//!   stopped node.
//! - Replayed, spliced or delayed client messages: A proxy holds a node's TLS identity, but not its
//!   signing key.
//! - One delayed read of a check: That proxy splits a request by shard, and holds one part.
//! - Two processes with one key: The test pauses a node, starts a second process with its keys and
//!   an empty disk, and directs the peers to it.
//! - Clock: The preloaded library adds an offset to a node's wall clock. `skewed-reissue` and
//!   `skewed-clock` use offsets on both sides of the 250 ms bound, and the R7 check exempts none.
//! - Rolled-back memory: The second process starts from a copy of the paused node's disk and
//!   runtime mark. The test later kills it and resumes the first. This is outside the fault model,
//!   and tests R3.
//!
//! A simulated power loss never undoes a rename, a deletion or a truncation, and does not tear or
//! reorder one file's writes. `run` has one cell, and does not partition clients from nodes. It
//! steps only nodes' wall clocks, one at a time. It uses the client library, not the agent or the
//! CLI. To check a rolling upgrade, perform it during a `record` of the older release, because a
//! new client needs upgraded nodes.

mod clock_shim;
mod cpu;
mod disk_damage;
mod disk_shim;
mod duplicate_process;
mod frame_tampering;
mod network;
mod raw_connection;
mod tampering;

pub(crate) use clock_shim::ClockShim;
pub(crate) use cpu::CpuFault;
pub(crate) use disk_damage::{Damage, Disk};
pub(crate) use disk_shim::{DiskMode, DiskShim};
pub(crate) use duplicate_process::{DuplicateProcess, InitialState};
pub(crate) use frame_tampering::{FrameTampering, RestoreTampering};
pub(crate) use network::{CLIENTS, Link, Network};
pub(crate) use raw_connection::RawConnection;
pub(crate) use tampering::{Encoding, Tampering, TamperingProxy};

use freshledger_cluster::ClusterDirectory;
use freshledger_protocol::NodeId;
use freshledger_transport::{NodeTls, TlsIdentity};

/// Loads the TLS identity of `node`, with which a proxy terminates its connections.
fn load_node_tls(cluster: &ClusterDirectory, node: NodeId) -> anyhow::Result<NodeTls> {
    let identity = TlsIdentity::load(&cluster.load_node_config(node)?.tls_identity_file)?;
    Ok(NodeTls::new(&cluster.root_key(), &identity)?)
}
