//! Builds pages from the bottom up, on a stack of adjacent subtrees.

use freshledger_allocator::HeapBytes;

use super::encoding::{BLOCK_HEADER_BYTES, PAGE_HEADER_BYTES, compress_prefix};
use super::{Entry, EntryBytes, HASH_BYTES, ResidentPage, Subtree};
use crate::Hash;
use crate::state::block::{RecordCodec, compute_weight};
use crate::state::{Key, PAGE_BYTES, PageFormat, PageSummary, Prefix};

pub(in crate::state) struct PageBuilder {
    /// Each offset is truncated, and is exact only relative to the start of its span.
    entries: Vec<Entry>,
    data: Vec<u8>,
    entry_buffer: Vec<EntryBytes>,
}

/// A subtree on the stack of a [`PageBuilder`].
#[derive(Clone, Copy)]
pub(in crate::state) struct Span {
    items: Subtree,
    data_start: usize,
    /// The length of its prefix.
    bit_count: u16,
    /// The encoded size without the first item's prefix, which depends on what precedes it.
    encoded_bytes: usize,
    pub(in crate::state) weight: u8,
}

impl Span {
    pub(in crate::state) fn count_items(&self) -> usize {
        self.items.end - self.items.start
    }
}

/// Packs the records of one block, in key order.
pub(in crate::state) struct BlockWriter<'a> {
    codec: RecordCodec,
    output: &'a mut Vec<u8>,
    record_count: u8,
    weight: u8,
}

impl BlockWriter<'_> {
    /// See [`RecordCodec::write_record`].
    pub(in crate::state) fn write_record(&mut self, key: &Key, value: &[u8], is_known_entry: bool) {
        self.codec.write_record(key, value, is_known_entry, self.output);
        self.record_count += 1;
        self.weight += compute_weight(value);
    }

    pub(in crate::state) fn write_subtree(&mut self, page: &ResidentPage, subtree: Subtree) {
        for block in (subtree.start..subtree.end).map(|index| page.get_block(index).unpack()) {
            for ((key, value), is_entry) in block.list_records().zip(block.is_entry) {
                self.write_record(key, value, is_entry);
            }
        }
    }
}

impl PageBuilder {
    pub(in crate::state) fn new() -> Self {
        Self {
            entries: Vec::with_capacity(64),
            data: Vec::with_capacity(2 * PAGE_BYTES),
            entry_buffer: Vec::with_capacity(32),
        }
    }

    /// Pushes a block of the records that `write_records` writes, whose subtree has `prefix` and `hash`.
    pub(in crate::state) fn push_block(
        &mut self,
        prefix: &Prefix,
        hash: &Hash,
        write_records: impl FnOnce(&mut BlockWriter),
    ) -> Span {
        self.push_item(prefix, hash, |output| {
            let codec = RecordCodec::new(prefix.first_key());
            let mut writer = BlockWriter { codec, output, record_count: 0, weight: 0 };
            write_records(&mut writer);
            [writer.record_count, writer.weight]
        })
    }

    /// `write_payload` appends the packed records, and returns their count and their weight.
    pub(super) fn push_item(
        &mut self,
        prefix: &Prefix,
        hash: &Hash,
        write_payload: impl FnOnce(&mut Vec<u8>) -> [u8; 2],
    ) -> Span {
        let (start, data_start, bit_count) =
            (self.entries.len(), self.data.len(), prefix.bit_count());
        self.data.extend_from_slice(prefix.as_bytes());
        self.data.extend_from_slice([*hash, [0; HASH_BYTES]].as_flattened());
        let payload_start = self.data.len();
        let [record_count, weight] = write_payload(&mut self.data);
        let offset = data_start as u16;
        self.entries.push(Entry { offset, bit_count, record_count, weight, ..Entry::default() });
        let encoded_bytes = BLOCK_HEADER_BYTES + HASH_BYTES + self.data.len() - payload_start;
        let items = Subtree { start, middle: start, end: start + 1 };
        Span { items, data_start, bit_count, encoded_bytes, weight }
    }

    /// Pushes a copy of `subtree` of `page`.
    pub(in crate::state) fn push_subtree(&mut self, page: &ResidentPage, subtree: Subtree) -> Span {
        let (start, data_start) = (self.entries.len(), self.data.len());
        let bytes = &page.bytes[page.get_offset(subtree.start)..page.get_offset(subtree.end)];
        let shift = data_start.wrapping_sub(page.get_offset(subtree.start)) as u16;
        // An encoded block has a header instead of its branch's hash, and only a part of its prefix.
        let mut encoded_bytes = bytes.len();
        for (index, entry) in page.list_entries(subtree.start..subtree.end).enumerate() {
            if index > 0 {
                encoded_bytes += compress_prefix(&page.bytes[entry.offset.into()..], entry).1.len();
            }
            encoded_bytes -=
                usize::from(entry.bit_count.div_ceil(8)) + HASH_BYTES - BLOCK_HEADER_BYTES;
            self.entries.push(Entry { offset: entry.offset.wrapping_add(shift), ..entry });
        }
        self.data.extend_from_slice(bytes);
        let (middle, bit_count) = match subtree.is_item() {
            true => (start, self.entries[start].bit_count),
            false => (start + subtree.middle - subtree.start, page.get_bit_count(subtree)),
        };
        let items = Subtree { start, middle, end: self.entries.len() };
        Span { items, data_start, bit_count, encoded_bytes, weight: page.compute_weight(subtree) }
    }

    /// Returns the parent of the two topmost spans, which has `bit_count` and `hash`. The two stay
    /// valid too.
    pub(in crate::state) fn link_spans(
        &mut self,
        [left, right]: [Span; 2],
        bit_count: u16,
        hash: &Hash,
    ) -> Span {
        let items =
            Subtree { start: left.items.start, middle: right.items.start, end: right.items.end };
        let entry = &mut self.entries[items.middle];
        entry.common_bit_count = bit_count;
        entry.child_distances =
            [(items.middle - left.items.middle) as u8, (right.items.middle - items.middle) as u8];
        let item = &mut self.data[right.data_start..];
        item[usize::from(entry.bit_count.div_ceil(8)) + HASH_BYTES..][..HASH_BYTES]
            .copy_from_slice(hash);
        let encoded_bytes =
            left.encoded_bytes + right.encoded_bytes + compress_prefix(item, *entry).1.len();
        let weight = left.weight.saturating_add(right.weight);
        Span { items, data_start: left.data_start, bit_count, encoded_bytes, weight }
    }

    /// Returns the size of `span` as a page in the packed format, without padding.
    pub(in crate::state) fn count_encoded_bytes(&self, span: &Span) -> usize {
        let entry = Entry { common_bit_count: 0, ..self.entries[span.items.start] };
        let prefix_bytes = compress_prefix(&self.data[span.data_start..], entry).1.len();
        PAGE_HEADER_BYTES + prefix_bytes + span.encoded_bytes
    }

    /// Returns a key that has the prefix of `span`.
    pub(super) fn get_key(&self, span: &Span) -> &Key {
        self.data[span.data_start..].first_chunk().expect("an item is as long as a key")
    }

    /// Removes the topmost `span`.
    pub(in crate::state) fn discard_span(&mut self, span: Span) {
        self.entries.truncate(span.items.start);
        self.data.truncate(span.data_start);
    }

    /// Removes the topmost `span`, which has `hash`, and returns it as a page.
    pub(in crate::state) fn pop_page(
        &mut self,
        span: Span,
        hash: &Hash,
    ) -> (ResidentPage, PageSummary) {
        let item_count = u8::try_from(span.count_items()).expect("a page has at most 255 items");
        let entry_bytes = span.count_items() * size_of::<EntryBytes>();
        let shift = entry_bytes.wrapping_sub(span.data_start) as u16;
        let entries = &mut self.entries[span.items.start..];
        entries[0].common_bit_count = 0;
        let shift_entry =
            |entry: &Entry| Entry { offset: entry.offset.wrapping_add(shift), ..*entry };
        self.entry_buffer.clear();
        self.entry_buffer.extend(entries.iter().map(|entry| shift_entry(entry).to_bytes()));
        let summary = PageSummary {
            record_count: entries.iter().map(|entry| u16::from(entry.record_count)).sum(),
            prefix: Prefix::new(self.get_key(&span), span.bit_count),
            hash: *hash,
            encoded_bytes: self.count_encoded_bytes(&span) as u16,
            format: PageFormat::Packed,
        };
        let bytes =
            HeapBytes::new([self.entry_buffer.as_flattened(), &self.data[span.data_start..]]);
        self.discard_span(span);
        let root_middle = (span.items.middle - span.items.start) as u8;
        (ResidentPage { bytes, item_count, root_middle }, summary)
    }
}
