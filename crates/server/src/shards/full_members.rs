//! Stops the growth of a whole cell before nearly full disks cost it its quorum.
//!
//! A replica must apply every write, whichever node took it. One nearly full node is left to fail,
//! like any other. If a second member is nearly full or unreachable, the node asks all its peers to
//! refuse growth. It repeats that request, which expires, so a cell with free space sends nothing.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REQUEST_LIFETIME: Duration = Duration::from_secs(5);

/// No method blocks.
#[derive(Default)]
pub(super) struct FullMembers {
    /// The indexes of the peers that were nearly full or unreachable at their last report.
    impaired_peers: Mutex<BTreeSet<usize>>,
    stopped_at: Mutex<Option<Instant>>,
}

impl FullMembers {
    pub(super) fn record_report(&self, peer_index: usize, is_impaired: bool) {
        let mut impaired_peers = self.impaired_peers.lock();
        if is_impaired {
            impaired_peers.insert(peer_index);
        } else {
            impaired_peers.remove(&peer_index);
        }
    }

    pub(super) fn has_impaired_peer(&self) -> bool {
        !self.impaired_peers.lock().is_empty()
    }

    pub(super) fn stop_growth(&self) {
        *self.stopped_at.lock() = Some(Instant::now());
    }

    pub(super) fn is_growth_stopped(&self) -> bool {
        self.stopped_at.lock().is_some_and(|at| at.elapsed() < REQUEST_LIFETIME)
    }
}
