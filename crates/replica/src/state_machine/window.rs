//! The duplicate window: the request ids, written keys, timestamps, lengths and format version of the last `window` leaves.
//!
//! Every answer is a function of those leaves alone, so a stored window is only a shortcut.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{EntryPosition, FormatVersion, Leaf, ObjectKey, Outcome, RequestId};

use super::padding::LargeLeaves;
use super::plan::{NARROWING_POSITION, WriteKeys};
use super::recent_keys::RecentKeys;
use super::timeline::Timeline;

/// Keys remembered for each leaf of the window. Without a bound, writes of 1,000 changes would need
/// gigabytes for one shard. Outcomes depend on this constant and the next, so neither may change.
const KEYS_PER_LEAF_MAX: u64 = 4;
/// The lower bound of the key capacity, so that a small window still holds many large writes.
const KEY_CAPACITY_MIN: u64 = 65_536;

/// Rebuilding a key takes about as long as reading and hashing this many bytes of leaves.
pub const KEY_COST_BYTES: u64 = 64;
/// Bounds the leaves that a restore reads after a snapshot. A whole window of single changes costs
/// less, so only larger writes cause snapshots.
const REBUILD_COST_MAX: u64 = 48 << 20;

/// Stands for a state key. A collision can only reject a write, on all replicas alike, and the
/// client reissues it.
type Fingerprint = [u8; 8];

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Window {
    window: u64,
    /// The size of the log.
    size: u64,
    requests: RecentKeys<RequestId>,
    keys: RecentKeys<Fingerprint>,
    /// Keys of leaves below this index may have been dropped for lack of capacity.
    keys_start_index: u64,
    /// The version of the newest leaf.
    format_version: FormatVersion,
    /// The index after the last leaf of version 1.
    version_1_size: u64,
    timeline: Timeline,
    /// Must be the last stored field.
    large_leaves: LargeLeaves,
    #[borsh(skip)]
    work: Work,
}

/// What the recorded leaves cost. No answer depends on it.
#[derive(Default)]
struct Work {
    key_count: u64,
    /// The leaves since the last snapshot, or since a whole window passed without one being due.
    recent_leaf_count: u64,
    recent_cost_bytes: u64,
}

impl Window {
    /// Creates an empty window whose next leaf has index `size`.
    pub(super) fn new(window: u64, size: u64) -> Self {
        Self {
            window,
            size,
            requests: RecentKeys::new(),
            keys: RecentKeys::new(),
            keys_start_index: 0,
            format_version: FormatVersion::default(),
            version_1_size: 0,
            timeline: Timeline::default(),
            large_leaves: LargeLeaves::default(),
            work: Work::default(),
        }
    }

    /// Returns whether this is a window of `window` leaves of a log of `size` leaves.
    pub(super) fn has_dimensions(&self, window: u64, size: u64) -> bool {
        (self.window, self.size) == (window, size)
    }

    pub(super) fn get_key_count(&self) -> u64 {
        self.work.key_count
    }

    /// Returns the number of padding leaves that must follow the newest leaf, if it is a write.
    pub(super) fn count_due_padding(&self) -> u64 {
        self.large_leaves.count_due_padding(self.size)
    }

    /// Remembers the length of the leaf that [`Self::record_leaf`] was last given.
    pub(super) fn record_leaf_bytes(&mut self, leaf_index: u64, byte_count: usize) {
        self.large_leaves.record_leaf(leaf_index, self.format_version, byte_count as u64);
        let Work { recent_leaf_count, recent_cost_bytes, .. } = &mut self.work;
        *recent_leaf_count += 1;
        *recent_cost_bytes += byte_count as u64;
        if *recent_leaf_count >= self.window && *recent_cost_bytes < REBUILD_COST_MAX {
            (*recent_leaf_count, *recent_cost_bytes) = (0, 0);
        }
    }

    /// Returns the window's encoding, if rebuilding it from the leaves has become too costly.
    pub(super) fn encode_if_due(&mut self) -> Option<Vec<u8>> {
        (self.work.recent_cost_bytes >= REBUILD_COST_MAX).then(|| {
            (self.work.recent_leaf_count, self.work.recent_cost_bytes) = (0, 0);
            freshledger_protocol::encode(self)
        })
    }

    pub(super) fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    pub(super) fn get_timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// Returns whether a leaf at or after `base_size`, which is in the window, has version 1.
    pub(super) fn has_version_1_since(&self, base_size: u64) -> bool {
        base_size < self.version_1_size
    }

    /// Remembers the version and the timestamp of the newest `leaf`.
    pub(super) fn record_leaf(&mut self, leaf_index: u64, leaf: &Leaf) {
        self.format_version = leaf.format_version;
        if leaf.format_version == FormatVersion::V1 {
            self.version_1_size = leaf_index + 1;
        }
        self.timeline.record_leaf(leaf_index, leaf.timestamp_ms);
    }

    /// Prefetches the buckets that a write with `request_id` and `keys` accesses.
    pub(super) fn prefetch_buckets(&self, request_id: &RequestId, keys: &WriteKeys) {
        self.requests.prefetch_bucket(request_id);
        for position in keys.positions.iter().chain([&NARROWING_POSITION]) {
            self.keys.prefetch_bucket(&compute_fingerprint(&keys.object, position));
        }
    }

    /// Prefetches what [`Self::find_request`] reads after its bucket.
    pub(super) fn prefetch_request(&self, request_id: &RequestId) {
        self.requests.prefetch_newest_item(request_id);
    }

    /// Returns the index of the leaf in the window that holds `request_id`.
    pub(super) fn find_request(&self, request_id: &RequestId) -> Option<u64> {
        self.requests.find_leaf_index(request_id, 0, self.size)
    }

    /// Returns `false` only if no leaf at or after `base_size`, which is in the window, wrote the key.
    pub(super) fn may_be_written(
        &self,
        object: &ObjectKey,
        position: &EntryPosition,
        base_size: u64,
    ) -> bool {
        let fingerprint = compute_fingerprint(object, position);
        base_size < self.keys_start_index
            || self.keys.find_leaf_index(&fingerprint, base_size, self.size).is_some()
    }

    /// Forgets the leaves that are outside the window of a log of `size` leaves.
    pub(super) fn advance_size(&mut self, size: u64) {
        self.size = size;
        let start_index = size.saturating_sub(self.window);
        self.requests.remove_below(start_index, size);
        self.keys.remove_below(start_index, size);
        self.timeline.remove_below(start_index);
        self.large_leaves.remove_below(start_index);
    }

    /// Remembers the write in the newest leaf.
    pub(super) fn record_write<'a>(
        &mut self,
        leaf_index: u64,
        request_id: RequestId,
        outcome: Outcome,
        object: &ObjectKey,
        positions: impl Iterator<Item = &'a EntryPosition>,
    ) {
        self.advance_size(leaf_index + 1);
        self.requests.push_key(request_id, leaf_index);
        let key_count = positions.size_hint().0 as u64;
        self.work.key_count += key_count;
        self.work.recent_cost_bytes += key_count * KEY_COST_BYTES;
        // If rejected writes counted, writers that reissue on one key could reject each other forever.
        if matches!(outcome, Outcome::Rejected(_)) {
            return;
        }
        let key_capacity = self.window.saturating_mul(KEYS_PER_LEAF_MAX).max(KEY_CAPACITY_MIN);
        for position in positions {
            if self.keys.len() as u64 == key_capacity {
                self.keys_start_index = self.keys.pop_oldest(self.size) + 1;
            }
            self.keys.push_key(compute_fingerprint(object, position), leaf_index);
            if *position == NARROWING_POSITION {
                self.timeline.record_removal(leaf_index, *object);
            }
        }
    }
}

/// Combines different bytes of the two digests, because a group and a user with one id share theirs.
/// An account's block has the digest of its grant, and is told apart by one bit.
fn compute_fingerprint(object: &ObjectKey, position: &EntryPosition) -> Fingerprint {
    let block_bit = u8::from(position.section == EntryPosition::FIRST_BLOCK.section);
    std::array::from_fn(|index| object.digest[index] ^ position.digest[index + 8] ^ block_bit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_wrap_at_32_bits() {
        let start_index = (1 << 32) - 10;
        let mut window = Window::new(4, start_index);
        let (object, position) = (ObjectKey::for_membership(), EntryPosition::HEADER);
        let build_id = |index: u64| RequestId(u128::from(index).to_le_bytes());
        for index in start_index..start_index + 20 {
            let positions = [&position].into_iter();
            window.record_write(index, build_id(index), Outcome::Changed, &object, positions);
            for earlier in start_index..=index {
                let expected = (index - earlier < 4).then_some(earlier);
                assert_eq!(window.find_request(&build_id(earlier)), expected);
            }
            assert!(window.may_be_written(&object, &position, index));
            assert!(!window.may_be_written(&object, &position, index + 1));
            assert!(window.requests.len() <= 4 && window.keys.len() <= 4);
        }
    }
}
