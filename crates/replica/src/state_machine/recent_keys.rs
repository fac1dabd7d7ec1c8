//! A FIFO queue of keys with a hash index, whose buckets are chains from newer keys to older ones.
//!
//! A chain ends at the first key that has left the queue. So removing a key does not access the
//! index, and adding one compares nothing. Counters are truncated to 32 bits. A link that has wrapped
//! around may lead to a key of another bucket, which a lookup skips like any other.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::DefaultHashBuilder;
use prefetch_index::prefetch_index;

#[derive(BorshSerialize)]
struct Item<K> {
    key: K,
    truncated_index: u32,
    /// The sequence number of the previous item in the same bucket.
    #[borsh(skip)]
    previous_sequence: u32,
}

pub(super) struct RecentKeys<K> {
    /// Oldest first.
    queue: VecDeque<Item<K>>,
    /// The sequence number of `queue[0]`.
    first_sequence: u32,
    /// The sequence number of each bucket's newest item. Its length is a power of two.
    buckets: Vec<u32>,
    /// Its seed affects only the chains, and no result.
    hasher: DefaultHashBuilder,
}

impl<K: Copy + Eq + Hash> RecentKeys<K> {
    pub(super) fn new() -> Self {
        let hasher = DefaultHashBuilder::default();
        Self { queue: VecDeque::new(), first_sequence: 0, buckets: vec![u32::MAX], hasher }
    }

    pub(super) fn len(&self) -> usize {
        self.queue.len()
    }

    fn compute_bucket(&self, key: &K) -> usize {
        self.hasher.hash_one(key) as usize & (self.buckets.len() - 1)
    }

    pub(super) fn prefetch_bucket(&self, key: &K) {
        prefetch_index(&self.buckets, self.compute_bucket(key));
    }

    /// Prefetches the first item that a lookup of `key` reads.
    pub(super) fn prefetch_newest_item(&self, key: &K) {
        let offset = self.buckets[self.compute_bucket(key)].wrapping_sub(self.first_sequence);
        if let Some(item) = self.queue.get(offset as usize) {
            prefetch_index(std::slice::from_ref(item), 0);
        }
    }

    /// Returns the newest leaf index of `key` in a log of `size` leaves, if it is at least `index_min`.
    pub(super) fn find_leaf_index(&self, key: &K, index_min: u64, size: u64) -> Option<u64> {
        let (mut sequence, mut end) = (self.buckets[self.compute_bucket(key)], self.queue.len());
        loop {
            let offset = sequence.wrapping_sub(self.first_sequence) as usize;
            let item = self.queue.get(offset).filter(|_| offset < end)?;
            let leaf_index = expand_leaf_index(item.truncated_index, size);
            if leaf_index < index_min {
                return None;
            }
            if item.key == *key {
                return Some(leaf_index);
            }
            (sequence, end) = (item.previous_sequence, offset);
        }
    }

    /// `leaf_index` must not be below that of an earlier call.
    pub(super) fn push_key(&mut self, key: K, leaf_index: u64) {
        if self.queue.len() == self.buckets.len() {
            self.buckets = vec![self.first_sequence.wrapping_sub(1); 2 * self.buckets.len()];
            (0..self.queue.len()).for_each(|offset| self.link_item(offset));
        }
        self.queue.push_back(Item {
            key,
            truncated_index: leaf_index as u32,
            previous_sequence: 0,
        });
        self.link_item(self.queue.len() - 1);
    }

    fn link_item(&mut self, offset: usize) {
        let bucket = self.compute_bucket(&self.queue[offset].key);
        let sequence = self.first_sequence.wrapping_add(offset as u32);
        self.queue[offset].previous_sequence =
            std::mem::replace(&mut self.buckets[bucket], sequence);
    }

    /// Removes the oldest key and returns its leaf index.
    pub(super) fn pop_oldest(&mut self, size: u64) -> u64 {
        let item = self.queue.pop_front().expect("the queue is not empty");
        self.first_sequence = self.first_sequence.wrapping_add(1);
        expand_leaf_index(item.truncated_index, size)
    }

    pub(super) fn remove_below(&mut self, start_index: u64, size: u64) {
        let is_below = |item: &Item<K>| expand_leaf_index(item.truncated_index, size) < start_index;
        while self.queue.front().is_some_and(is_below) {
            self.pop_oldest(size);
        }
    }
}

impl<K: BorshSerialize> BorshSerialize for RecentKeys<K> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.queue.serialize(writer)
    }
}

impl<K: BorshDeserialize + Copy + Eq + Hash> BorshDeserialize for RecentKeys<K> {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut keys = Self::new();
        for (key, truncated_index) in Vec::<(K, u32)>::deserialize_reader(reader)? {
            keys.push_key(key, truncated_index.into());
        }
        Ok(keys)
    }
}

/// Returns the largest index up to `size` whose low 32 bits are `truncated_index`.
fn expand_leaf_index(truncated_index: u32, size: u64) -> u64 {
    size - u64::from((size as u32).wrapping_sub(truncated_index))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn lookups_match_a_linear_search_while_counters_wrap() {
        let (mut keys, mut model) = (RecentKeys::new(), VecDeque::new());
        let (mut random, start_index) = (SmallRng::seed_from_u64(1), (1 << 32) - 2_000);
        keys.first_sequence = u32::MAX - 1_000;
        for size in start_index..start_index + 4_000 {
            let key = random.random_range(0..200_u8);
            keys.push_key(key, size - 1);
            model.push_back((key, size - 1));
            let first_index = size - random.random_range(100..=100 + (size - start_index) / 4);
            keys.remove_below(first_index, size);
            model.retain(|(_, index)| *index >= first_index);
            for key in 0..200 {
                let index_min = size - random.random_range(0..300);
                let expected = model.iter().rfind(|it| it.0 == key && it.1 >= index_min);
                assert_eq!(keys.find_leaf_index(&key, index_min, size), expected.map(|it| it.1));
            }
        }
    }

    #[test]
    fn wrapped_link_to_another_bucket_hides_no_key() {
        let mut keys = RecentKeys::new();
        (0..100_u64).for_each(|key| keys.push_key(key, key));
        let empty_buckets = keys.buckets.iter_mut().filter(|sequence| **sequence == u32::MAX);
        empty_buckets.zip(50..).for_each(|(sequence, wrapped)| *sequence = wrapped);
        (100..128).for_each(|key| keys.push_key(key, key));
        for key in 0..1_000 {
            assert_eq!(keys.find_leaf_index(&key, 0, 128), (key < 128).then_some(key));
        }
    }
}
