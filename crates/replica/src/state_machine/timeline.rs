//! The timestamps and removals of a shard's last second, which a write's send time is compared with.
//!
//! Timestamps may decrease. Each answer is still a function of the window's leaves alone: whether an
//! item is kept depends only on the leaves after it.

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::ObjectKey;
use freshledger_protocol::limits::CONTENTION_INTERVAL_MS;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Timeline {
    /// The timestamp and index of each leaf that is stamped before all later ones. Both ascend.
    timestamps: VecDeque<(u64, u64)>,
    /// The object and index of each revocation, removal of a member, and trash, oldest first.
    removals: VecDeque<(ObjectKey, u64)>,
    /// The same with truncated digests, which compare in one instruction.
    sorted_removals: BTreeSet<(u64, u64)>,
}

fn truncate_digest(object: &ObjectKey) -> u64 {
    u64::from_le_bytes(*object.digest.first_chunk().expect("a digest is longer than a u64"))
}

impl Timeline {
    /// Remembers the newest leaf, and forgets those that are a contention interval older.
    pub(super) fn record_leaf(&mut self, leaf_index: u64, timestamp_ms: u64) {
        while self.timestamps.pop_back_if(|(other_ms, _)| *other_ms >= timestamp_ms).is_some() {}
        self.timestamps.push_back((timestamp_ms, leaf_index));
        // The last of the older leaves stays, because it answers `find_size_before`.
        self.remove_below(self.find_size_before(timestamp_ms, CONTENTION_INTERVAL_MS).max(1) - 1);
    }

    pub(super) fn record_removal(&mut self, leaf_index: u64, object: ObjectKey) {
        self.removals.push_back((object, leaf_index));
        self.sorted_removals.insert((truncate_digest(&object), leaf_index));
    }

    pub(super) fn remove_below(&mut self, start_index: u64) {
        while self.timestamps.pop_front_if(|(_, index)| *index < start_index).is_some() {}
        while let Some((object, index)) =
            self.removals.pop_front_if(|(_, index)| *index < start_index)
        {
            self.sorted_removals.remove(&(truncate_digest(&object), index));
        }
    }

    /// Returns the size of the log after the last remembered leaf that is stamped at least
    /// `distance_ms` before `timestamp_ms`, or 0 if there is none.
    pub(super) fn find_size_before(&self, timestamp_ms: u64, distance_ms: u64) -> u64 {
        let limit_ms = timestamp_ms.checked_sub(distance_ms);
        let count = self.timestamps.partition_point(|(other_ms, _)| Some(*other_ms) <= limit_ms);
        count.checked_sub(1).map_or(0, |offset| self.timestamps[offset].1 + 1)
    }

    /// Returns whether `object` has a removal below `size`, and within the contention interval
    /// before `timestamp_ms`.
    pub(super) fn is_contended(&self, object: ObjectKey, size: u64, timestamp_ms: u64) -> bool {
        let start_index = self.find_size_before(timestamp_ms, CONTENTION_INTERVAL_MS).min(size);
        let digest = truncate_digest(&object);
        self.sorted_removals.range((digest, start_index)..(digest, size)).any(|(_, index)| {
            let offset = self.removals.partition_point(|(_, other)| other < index);
            self.removals[offset].0 == object
        })
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::ObjectKind;

    use super::*;

    #[test]
    fn a_removal_does_not_count_for_another_object_with_the_same_truncated_digest() {
        let object = ObjectKey { kind: ObjectKind::Document, digest: [1; 32] };
        let (mut other, mut timeline) = (object, Timeline::default());
        other.digest[31] = 2;
        timeline.record_removal(0, object);
        timeline.record_leaf(0, 5_000);
        assert!(timeline.is_contended(object, 1, 5_000));
        assert!(!timeline.is_contended(other, 1, 5_000));
    }
}
