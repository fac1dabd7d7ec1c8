//! Stops the growth of a whole cell before nearly full disks cost it its quorum.
//!
//! A replica must apply every write, whichever node took it. One nearly full node is left to fail,
//! like any other. If a second member is nearly full or unreachable, the node asks all its peers to
//! refuse growth. It repeats that request, which expires, so a cell with free space sends nothing.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use parking_lot::Mutex;

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::transfer::PeerClient;

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_LIFETIME: Duration = Duration::from_secs(5);

/// No method blocks.
#[derive(Default)]
pub(super) struct FullMembers {
    /// The indexes of the peers that were nearly full or unreachable at their last report.
    impaired_peers: Mutex<BTreeSet<usize>>,
    stopped_at: Mutex<Option<Instant>>,
}

impl FullMembers {
    pub(super) fn stop_growth(&self) {
        *self.stopped_at.lock() = Some(Instant::now());
    }

    pub(super) fn is_growth_stopped(&self) -> bool {
        self.stopped_at.lock().is_some_and(|at| at.elapsed() < REQUEST_LIFETIME)
    }
}

/// Reports to the peer at `peer_index`. Each has a thread, so that one which hangs delays no other.
pub(super) fn run_reports(context: &StorageContext, peer_index: usize) -> Result<(), Cancelled> {
    let (members, mut connection) = (&context.full_members, None::<PeerClient>);
    loop {
        context.sleep(REPORT_INTERVAL)?;
        let peer: Option<NodeId> = (context.disk_space.is_nearly_full())
            .then(|| context.peers.list_peers().get(peer_index).copied())
            .flatten();
        connection.take_if(|client| Some(client.peer) != peer || !client.has_open_shard());
        let mut is_impaired = false;
        if let Some((peer, shard)) = peer.zip(context.shards.iter().next()) {
            let must_stop_growth = !members.impaired_peers.lock().is_empty();
            if must_stop_growth {
                members.stop_growth();
            }
            let client = connection.get_or_insert_with(|| PeerClient::new(context, &shard, peer));
            is_impaired = client.report_full_disk(must_stop_growth).unwrap_or(true);
        }
        let mut impaired_peers = members.impaired_peers.lock();
        if is_impaired {
            impaired_peers.insert(peer_index);
        } else {
            impaired_peers.remove(&peer_index);
        }
    }
}
