//! The open shards of a node. The set shrinks when shards move to another cell, and never grows.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_protocol::ShardId;
use parking_lot::RwLock;

use super::shard::Shard;

pub(super) struct ShardSet {
    /// Indexed by shard, so that proofs for different shards share no lock.
    slots: [RwLock<Option<Arc<Shard>>>; u64::BITS as usize],
    shard_count: AtomicUsize,
}

impl ShardSet {
    pub(super) fn new(shards: Vec<Shard>) -> Self {
        let (mut slots, shard_count) = ([const { None }; _], shards.len().into());
        for shard in shards {
            let index = shard.id.index();
            slots[index] = Some(Arc::new(shard));
        }
        Self { slots: slots.map(RwLock::new), shard_count }
    }

    pub(super) fn find_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.slots.get(id.index())?.read().clone()
    }

    pub(super) fn contains(&self, id: ShardId) -> bool {
        self.slots[id.index()].read().is_some()
    }

    pub(super) fn remove_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.slots[id.index()]
            .write()
            .take()
            .inspect(|_| _ = self.shard_count.fetch_sub(1, Relaxed))
    }

    /// Iterates in ascending order of id. It holds no shard, so a long pass delays no deletion.
    pub(super) fn iter(&self) -> impl Iterator<Item = Arc<Shard>> + Clone {
        self.slots.iter().filter_map(|slot| slot.read().clone())
    }

    pub(super) fn len(&self) -> usize {
        self.shard_count.load(Relaxed)
    }
}
