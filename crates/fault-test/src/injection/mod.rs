//! The mechanisms of faults. They need no privileges, and act only on the test's own cluster.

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
