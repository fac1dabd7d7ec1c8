//! The timestamps and removals of a shard's last second, which a write's send time is compared with.
//!
//! Timestamps may decrease. Each answer is still a function of the window's leaves alone: whether an
//! item is kept depends only on the leaves after it.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::num::NonZeroUsize;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::ObjectKey;
use freshledger_protocol::limits::CONTENTION_INTERVAL_MS;
use hashbrown::HashMap;

#[derive(Default)]
pub(super) struct Timeline {
    /// The timestamp and index of each leaf that is stamped before all later ones. Both ascend.
    timestamps: VecDeque<(u64, u64)>,
    /// Each revocation, removal of a member, and trash, oldest first.
    removals: VecDeque<Removal>,
    /// The sequence number of `removals[0]`.
    first_sequence: usize,
    /// For each truncated digest, the sequence numbers of its oldest and its newest removal.
    chains: HashMap<u64, [usize; 2]>,
}

struct Removal {
    object: ObjectKey,
    leaf_index: u64,
    /// The sequence number of the next removal with the same truncated digest.
    next_sequence: Option<NonZeroUsize>,
}

/// The stored form: the timestamps, the removals, and those again with truncated digests.
type StoredTimeline = (VecDeque<(u64, u64)>, Vec<(ObjectKey, u64)>, BTreeSet<(u64, u64)>);

impl BorshSerialize for Timeline {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let removals = Vec::from_iter(self.removals.iter().map(|it| (it.object, it.leaf_index)));
        let sorted =
            removals.iter().map(|(object, index)| (truncate_digest(object), *index)).collect();
        StoredTimeline::serialize(&(self.timestamps.clone(), removals, sorted), writer)
    }
}

impl BorshDeserialize for Timeline {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (timestamps, removals, _) = StoredTimeline::deserialize_reader(reader)?;
        let mut timeline = Self { timestamps, ..Self::default() };
        removals.into_iter().for_each(|(object, index)| timeline.record_removal(index, object));
        Ok(timeline)
    }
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
        let sequence = self.first_sequence + self.removals.len();
        let [_, newest] = self.chains.entry(truncate_digest(&object)).or_insert([sequence; 2]);
        if let Some(previous) = self.removals.get_mut(*newest - self.first_sequence) {
            previous.next_sequence = NonZeroUsize::new(sequence);
        }
        *newest = sequence;
        self.removals.push_back(Removal { object, leaf_index, next_sequence: None });
    }

    pub(super) fn remove_below(&mut self, start_index: u64) {
        while self.timestamps.pop_front_if(|(_, index)| *index < start_index).is_some() {}
        while let Some(removal) = self.removals.pop_front_if(|it| it.leaf_index < start_index) {
            self.first_sequence += 1;
            let chain = self.chains.entry(truncate_digest(&removal.object));
            chain.and_replace_entry_with(|_, [_, newest]| {
                Some([removal.next_sequence?.get(), newest])
            });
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
        // Each leaf forgets the removals before about `start_index`, so this skips few.
        let get_removal = |sequence: usize| &self.removals[sequence - self.first_sequence];
        let oldest = self.chains.get(&truncate_digest(&object)).map(|[it, _]| get_removal(*it));
        std::iter::successors(oldest, |removal| Some(get_removal(removal.next_sequence?.get())))
            .take_while(|removal| removal.leaf_index < size)
            .any(|removal| removal.leaf_index >= start_index && removal.object == object)
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::ObjectKind;

    use super::*;

    #[test]
    fn contention_matches_a_linear_search_also_after_decoding() {
        let build_object = |byte| ObjectKey { kind: ObjectKind::Document, digest: [byte; 32] };
        let (mut timeline, mut removals) = (Timeline::default(), Vec::new());
        for index in 0..1_500 {
            let (object, timestamp_ms) =
                (build_object((index * index % 89 % 23) as u8), index * 20);
            timeline.record_removal(index, object);
            timeline.record_leaf(index, timestamp_ms);
            removals.push(object);
            if index % 100 == 0 {
                timeline = borsh::from_slice(&borsh::to_vec(&timeline).unwrap()).unwrap();
            }
            for (object, size) in
                (0..23).map(|byte| (build_object(byte), index.saturating_sub(byte.into())))
            {
                let start =
                    timeline.find_size_before(timestamp_ms + 90, CONTENTION_INTERVAL_MS).min(size);
                let expected = removals[start as usize..size as usize].contains(&object);
                assert_eq!(timeline.is_contended(object, size, timestamp_ms + 90), expected);
            }
        }
        assert!(timeline.removals.len() < 100 && timeline.chains.len() <= 23);
    }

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
