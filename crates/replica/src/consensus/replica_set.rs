//! A node's replicas, with the set that has changed since the last flush.

use freshledger_protocol::{ShardId, ShardMask};

use super::replica::Replica;

#[derive(Default)]
pub(super) struct ReplicaSet {
    /// Indexed by shard. Boxed, so that a scan of the slots touches no replica.
    slots: Vec<Option<Box<Replica>>>,
    shards: ShardMask,
    dirty_shards: ShardMask,
}

impl ReplicaSet {
    /// Adds a replica. Shards must be inserted in ascending order.
    pub(super) fn insert(&mut self, replica: Replica) {
        self.slots.resize_with(replica.shard().index(), || None);
        self.shards.insert(replica.shard());
        self.slots.push(Some(Box::new(replica)));
    }

    pub(super) fn remove(&mut self, shard: ShardId) -> Box<Replica> {
        self.shards.remove(shard);
        self.slots[shard.index()].take().expect("the shard is in this cell")
    }

    /// Returns the cell's shards, and those that it is handing over.
    pub(super) fn shards(&self) -> ShardMask {
        self.shards
    }

    pub(super) fn find(&self, shard: ShardId) -> Option<&Replica> {
        self.slots.get(shard.index())?.as_deref()
    }

    pub(super) fn get(&self, shard: ShardId) -> &Replica {
        self.find(shard).expect("the shard is in this cell")
    }

    /// Returns the replica of `shard`, and includes it in the next flush.
    pub(super) fn get_mut(&mut self, shard: ShardId) -> &mut Replica {
        self.dirty_shards.insert(shard);
        self.slots[shard.index()].as_mut().expect("the shard is in this cell")
    }

    pub(super) fn mark_dirty(&mut self, shards: ShardMask) {
        self.dirty_shards = self.dirty_shards | shards;
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.slots.iter().filter_map(Option::as_deref)
    }

    /// Yields the replicas that have changed since the previous call, or all if `includes_clean`.
    pub(super) fn take_dirty(
        &mut self,
        includes_clean: bool,
    ) -> impl Iterator<Item = &mut Replica> {
        let dirty_shards = std::mem::take(&mut self.dirty_shards);
        let shards = if includes_clean { ShardMask(u64::MAX) } else { dirty_shards };
        let (mut slots, mut next_index) = (self.slots.iter_mut(), 0);
        shards.iter().filter_map(move |shard| {
            let skipped_count = shard.index() - next_index;
            next_index = shard.index() + 1;
            slots.nth(skipped_count)?.as_deref_mut()
        })
    }

    /// Returns the first WAL record that holds an entry above its shard's checkpoint.
    pub(super) fn find_first_needed_record(&mut self) -> Option<u64> {
        self.slots.iter_mut().flatten().filter_map(|replica| replica.release_records()).min()
    }

    /// Shrinks the retained entries to `bytes_max`. Every log loses the same fraction, so that busy
    /// and idle shards cover about the same time.
    pub(super) fn compact_logs(&mut self, bytes_max: u64) {
        let total_bytes: u64 = self.iter().map(Replica::count_retained_bytes).sum();
        if total_bytes <= bytes_max {
            return;
        }
        let excess_fraction = (total_bytes - bytes_max) as f64 / total_bytes as f64;
        for replica in self.slots.iter_mut().flatten() {
            let byte_count = (replica.count_retained_bytes() as f64 * excess_fraction).round();
            replica.compact_log(u64::MAX, byte_count as u64);
        }
    }
}
