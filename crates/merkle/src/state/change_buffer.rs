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
        // The index keeps the order of the changes to one key.
        let get_start =
            |key: &Key| u64::from_be_bytes(*key.first_chunk().expect("a key has 8 bytes"));
        let mut order =
            Vec::from_iter(self.changes.iter().map(|it| get_start(&it.0)).zip(0_usize..));
        order.sort_unstable();
        let mut has_read_ahead = false;
        for (chunk_index, chunk) in order.chunks(PREFETCH_COUNT).enumerate() {
            if !editor.prefetch_keys(self.list_keys(chunk))
                && !std::mem::replace(&mut has_read_ahead, true)
            {
                editor.read_ahead_pages(self.list_keys(&order[chunk_index * PREFETCH_COUNT..]));
            }
            for (key, value) in chunk.iter().map(|(_, index)| &self.changes[*index]) {
                match value {
                    Some(it) => {
                        editor.insert(*key, &self.values[it.start as usize..it.end as usize])?
                    }
                    None => _ = editor.remove_expected(key, key)?,
                }
            }
        }
        self.changes.clear();
        self.values.clear();
        Ok(())
    }

    fn list_keys(&self, order: &[(u64, usize)]) -> impl Iterator<Item = Key> {
        order.iter().map(|(_, index)| self.changes[*index].0)
    }
}
