//! A node's share of a host that runs several nodes, as a loopback cluster's does.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use freshledger_client::engine::split_serving_set;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{Manifest, Member, NodeId};

/// With one thread in a pool, a single slow task would delay all others.
const POOL_THREAD_COUNT_MIN: usize = 2;

/// Divides a host's resources among the nodes whose peer addresses name it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct HostShare {
    /// Includes this node.
    node_count: usize,
}

impl HostShare {
    /// `followers` are the learners and spares that are known before the shards are open.
    pub(crate) fn new(node: NodeId, manifest: &Manifest, followers: &[(NodeId, String)]) -> Self {
        let members = manifest.members().map(|it| (it.id, it.peer_address.as_str()));
        let followers = followers.iter().map(|(id, address)| (*id, address.as_str()));
        let addresses = BTreeMap::from_iter(members.chain(followers));
        Self::from_addresses(node, &Vec::from_iter(addresses))
    }

    /// Returns the share of `node` among the host's gateways, if it is one. It then has the host's clients.
    pub(crate) fn find_for_gateway(node: NodeId, manifest: &Manifest) -> Option<Self> {
        let (serving, _) = split_serving_set(manifest, &[]);
        let gateways =
            manifest.members().filter(|it| serving.iter().any(|other| other.id == it.id));
        let addresses = Vec::from_iter(gateways.map(|it| (it.id, it.peer_address.as_str())));
        addresses.iter().any(|(id, _)| *id == node).then(|| Self::from_addresses(node, &addresses))
    }

    pub(crate) fn from_addresses(node: NodeId, peer_addresses: &[(NodeId, &str)]) -> Self {
        let is_on_same_host = |address: &str, other: &str| get_host(address) == get_host(other);
        let own = peer_addresses.iter().find(|(id, _)| *id == node);
        let node_count = own.map_or(1, |(_, own)| {
            peer_addresses.iter().filter(|(_, other)| is_on_same_host(own, other)).count()
        });
        Self { node_count }
    }

    pub(crate) fn divide_memory(self, host_bytes: u64) -> u64 {
        host_bytes / self.node_count as u64
    }

    /// Returns this node's part of a pool that has `thread_count` threads on a dedicated host.
    ///
    /// Cells divide the threads. The members of a cell do not, since one may have most of its load.
    pub(crate) fn divide_threads(self, thread_count: usize) -> usize {
        let share = (thread_count * CELL_SIZE).div_ceil(self.node_count);
        share.max(POOL_THREAD_COUNT_MIN).min(thread_count)
    }

    /// Returns the number of cores for which this node sizes its pools.
    pub(crate) fn get_core_count(self) -> usize {
        self.divide_threads(std::thread::available_parallelism().map_or(1, NonZeroUsize::get))
    }
}

/// Counts the cells that have a member on the host of `peer_address`, or 1 if none has. The members of one
/// cell share a host only in a local cluster, whose few callers gain nothing from longer batches.
pub(crate) fn count_host_cells(peer_address: &str, manifest: &Manifest) -> u32 {
    let is_on_host = |member: &Member| get_host(&member.peer_address) == get_host(peer_address);
    manifest.cells.iter().filter(|cell| cell.members.iter().any(is_on_host)).count().max(1) as u32
}

fn get_host(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_of_one_host_divide_its_threads() {
        for (node_count, thread_count, expected) in
            [(1, 32, 32), (5, 32, 32), (6, 32, 27), (20, 32, 8), (320, 32, 2), (320, 1, 1)]
        {
            assert_eq!(HostShare { node_count }.divide_threads(thread_count), expected);
        }
    }
}
