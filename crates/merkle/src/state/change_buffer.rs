//! Collects changes that nothing reads at once, and makes them together, in key order.

use std::ops::Range;

use super::{Editor, Key, PageError};

/// The changes whose cache misses overlap. What they read must fit in a core's own caches.
const PREFETCH_COUNT: usize = 32;

/// A sequence of insertions and removals.
#[derive(Default)]
pub struct ChangeBuffer {
    /// Each key, with the range of its value in `values`, or `None` for a removal.
    changes: Vec<(Key, Option<Range<u32>>)>,
    values: Vec<u8>,
}

impl ChangeBuffer {
    /// Returns the number of changes.
    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// Adds an insertion of the value that `write_value` appends to its argument.
    pub fn push_insertion(&mut self, key: Key, write_value: impl FnOnce(&mut Vec<u8>)) {
        let start = self.values.len() as u32;
        write_value(&mut self.values);
        self.changes.push((key, Some(start..self.values.len() as u32)));
    }

    /// Adds a removal of a record that probably exists.
    pub fn push_removal(&mut self, key: Key) {
        self.changes.push((key, None));
    }

    /// Makes all changes in `editor`, with the result that their original order has, and removes them.
    /// The reads of their pages overlap.
    pub fn drain_changes(&mut self, editor: &mut Editor) -> Result<(), PageError> {
        let order = self.sort_changes();
        let mut has_read_ahead = false;
        for (chunk_index, chunk) in order.chunks(PREFETCH_COUNT).enumerate() {
            if !editor.prefetch_keys(self.list_keys(chunk))
                && !std::mem::replace(&mut has_read_ahead, true)
            {
                editor.read_ahead_pages(self.list_keys(&order[chunk_index * PREFETCH_COUNT..]));
            }
            for (_, index) in chunk {
                match self.get_change(*index) {
                    (key, Some(value)) => editor.insert(*key, value)?,
                    (key, None) => _ = editor.remove_expected(key, key)?,
                }
            }
        }
        self.clear();
        Ok(())
    }

    pub(super) fn clear(&mut self) {
        self.changes.clear();
        self.values.clear();
    }

    /// Returns the sort key and the index of each change, in ascending order.
    pub(super) fn sort_changes(&self) -> Vec<(u64, usize)> {
        let mut order = Vec::from_iter(self.changes.iter().map(|it| get_sort_key(&it.0)).zip(0..));
        order.sort_unstable();
        order
    }

    pub(super) fn get_change(&self, index: usize) -> (&Key, Option<&[u8]>) {
        let (key, range) = &self.changes[index];
        (key, range.as_ref().map(|range| &self.values[range.start as usize..range.end as usize]))
    }

    fn list_keys(&self, order: &[(u64, usize)]) -> impl Iterator<Item = Key> {
        order.iter().map(|(_, index)| self.changes[*index].0)
    }
}

/// The start of `key`, which suffices to bring the changes of one block together.
pub(super) fn get_sort_key(key: &Key) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key has at least 8 bytes"))
}
