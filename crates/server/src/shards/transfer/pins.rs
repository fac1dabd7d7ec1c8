//! Keeps each version that a peer is copying in memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use freshledger_protocol::ShardId;
use freshledger_replica::{RaftIndex, ShardVersion};
use parking_lot::Mutex;

/// A pin outlives its connection, so that a receiver can reconnect and resume. It holds replaced
/// pages, so it expires soon after its last use.
const PIN_TIMEOUT: Duration = Duration::from_secs(20);

struct Pin {
    version: Arc<ShardVersion>,
    last_used: Instant,
}

/// The versions that peers are copying, by shard and Raft index.
#[derive(Default)]
pub(in crate::shards) struct PinnedVersions {
    pins: Mutex<HashMap<(ShardId, RaftIndex), Pin>>,
    /// The [`ShardMask`] of the shards whose versions no peer may copy.
    pub(super) uncopyable_shards: AtomicU64,
}

impl PinnedVersions {
    pub(in crate::shards) fn remove_expired(&self) {
        self.pins.lock().retain(|_, pin| pin.last_used.elapsed() < PIN_TIMEOUT);
    }

    pub(super) fn insert(&self, version: Arc<ShardVersion>) {
        self.pins.lock().insert(
            (version.head.shard, version.position.index),
            Pin { version, last_used: Instant::now() },
        );
    }

    pub(super) fn get(&self, shard: ShardId, index: RaftIndex) -> Option<Arc<ShardVersion>> {
        let mut pins = self.pins.lock();
        let pin = pins.get_mut(&(shard, index))?;
        pin.last_used = Instant::now();
        Some(pin.version.clone())
    }
}
