//! Sorts any number of changes in memory, in about 30 bytes for each.
//!
//! A change to a random key unpacks, hashes and packs a block and a page of its own. Millions of them
//! in key order share that work, and build an empty part of the tree from the bottom up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::block::RecordCodec;
use super::change_buffer::get_sort_key;
use super::{ChangeBuffer, KEY_MIN, Key};

/// Changes as packed runs, each of which is sorted.
#[derive(Default)]
pub struct SortedChanges {
    runs: Vec<Run>,
    /// The sort key of the next change of each run that has one, and the index of that run. The index
    /// keeps the order of the changes to one key.
    next_changes: BinaryHeap<Reverse<(u64, usize)>>,
    byte_count: usize,
}

struct Run {
    /// Each change is whether it is an insertion, and a packed record.
    bytes: Box<[u8]>,
    offset: usize,
    codec: RecordCodec,
    /// The change before `offset`.
    key: Key,
    value: Vec<u8>,
    is_insertion: bool,
}

impl Run {
    /// Decodes the next change, and returns its sort key. At the end, it frees the run's memory.
    fn advance(&mut self) -> Option<u64> {
        let Some((&flag, mut input)) = self.bytes[self.offset..].split_first() else {
            self.bytes = Box::default();
            return None;
        };
        self.value.clear();
        self.key = self.codec.read_record(&mut input, &mut self.value).expect("push_run packed it");
        (self.is_insertion, self.offset) = (flag == 1, self.bytes.len() - input.len());
        Some(get_sort_key(&self.key))
    }
}

impl SortedChanges {
    /// Returns the size of all runs so far.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Moves the changes of `buffer` here. They follow those of earlier calls.
    pub fn push_run(&mut self, buffer: &mut ChangeBuffer) {
        let (mut codec, mut bytes) = (RecordCodec::new(&KEY_MIN), Vec::new());
        for (key, value) in buffer.sort_changes().iter().map(|(_, index)| buffer.get_change(*index))
        {
            bytes.push(value.is_some().into());
            codec.write_record(key, value.unwrap_or_default(), false, &mut bytes);
        }
        buffer.clear();
        self.byte_count += bytes.len();
        let (bytes, codec) = (bytes.into(), RecordCodec::new(&KEY_MIN));
        let mut run =
            Run { bytes, offset: 0, codec, key: KEY_MIN, value: Vec::new(), is_insertion: false };
        self.next_changes
            .extend(run.advance().map(|sort_key| Reverse((sort_key, self.runs.len()))));
        self.runs.push(run);
    }

    /// Moves the lowest changes to `buffer` until it has `count`, and returns whether any remain.
    pub fn pop_changes(&mut self, buffer: &mut ChangeBuffer, count: usize) -> bool {
        while buffer.count_changes() < count
            && let Some(mut next) = self.next_changes.peek_mut()
        {
            let run = &mut self.runs[next.0.1];
            match run.is_insertion {
                true => {
                    buffer.push_insertion(run.key, |output| output.extend_from_slice(&run.value))
                }
                false => buffer.push_removal(run.key),
            }
            match run.advance() {
                Some(sort_key) => next.0.0 = sort_key,
                None => drop(std::collections::binary_heap::PeekMut::pop(next)),
            }
        }
        !self.next_changes.is_empty()
    }
}
