//! The stored forms of a page. `docs/reference/storage-formats.md` defines the bytes.

use std::ops::Deref;

use super::{Entry, HASH_BYTES, Page};
use crate::state::block::replace_suffix;
use crate::state::prefix::{KEY_BITS, count_common_bits};
use crate::state::proof_writer::trim_trailing_zeros;
use crate::state::{KEY_BYTES, KEY_MAX, KEY_MIN, Key, Prefix, VALUE_BYTES_MAX};

/// The size of an encoded page.
pub const PAGE_BYTES: usize = 4096;

/// A packed page starts with its checksum and its block count.
const PAGE_HEADER_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 4;
/// The lengths and counts at the start of a block.
const BLOCK_HEADER_BYTES: usize = 8;
/// A plain record starts with its shared key length, key suffix length and value length.
const RECORD_HEADER_BYTES: usize = 4;

/// How a page is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageFormat {
    /// Whole records without hashes, as format versions 1 and 2 wrote them.
    Plain,
    /// Blocks with their hashes.
    Packed,
}

impl<D: Deref<Target = [u8]>> Page<D> {
    /// Returns the number of prefix bytes that the item at `index` shares with the previous item,
    /// and the remaining bytes without trailing zeros.
    #[inline]
    fn compress_prefix(&self, index: usize) -> (usize, &[u8]) {
        let Entry { offset, common_bit_count, bit_count, .. } = self.entries[index];
        let range = usize::from(common_bit_count / 8)..usize::from(bit_count.div_ceil(8));
        let bytes = &self.data[usize::from(offset) + range.start..];
        let suffix = match bytes.first_chunk().filter(|_| range.len() < size_of::<u64>()) {
            // Most suffixes are this short, and a loop over their bytes would be mispredicted.
            Some(word) => {
                let word = u64::from_le_bytes(*word) & ((1 << (8 * range.len())) - 1);
                &bytes[..(u64::BITS - word.leading_zeros()).div_ceil(8) as usize]
            }
            None => trim_trailing_zeros(&bytes[..range.len()]),
        };
        (range.start, suffix)
    }

    /// Returns the size in the packed format without padding. It is an estimate until `finish`.
    pub(in crate::state) fn count_encoded_bytes(&self) -> usize {
        let count_item_bytes = |(index, entry): (usize, &Entry)| {
            let header_bytes = if entry.is_block() {
                BLOCK_HEADER_BYTES + HASH_BYTES
            } else {
                RECORD_HEADER_BYTES
            };
            header_bytes + self.compress_prefix(index).1.len() + self.get_payload(index).len()
        };
        PAGE_HEADER_BYTES + self.entries.iter().enumerate().map(count_item_bytes).sum::<usize>()
    }

    /// Returns the part of [`Self::count_encoded_bytes`] that the items' payloads take.
    pub(in crate::state) fn compute_encoded_bytes_min(&self) -> usize {
        let count_bytes = |entry: &Entry| usize::from(entry.bit_count.div_ceil(8)) + 2 * HASH_BYTES;
        self.data.len() - self.entries.iter().map(count_bytes).sum::<usize>()
    }

    /// Returns whether this finished page fits in a slot.
    pub(in crate::state) fn fits_in_slot(&self) -> bool {
        // An encoded block has a header instead of its branch's hash, and at most its whole prefix.
        let saved_bytes = self.item_count() * (HASH_BYTES - BLOCK_HEADER_BYTES);
        PAGE_HEADER_BYTES + self.data.len() - saved_bytes <= PAGE_BYTES
            || self.count_encoded_bytes() <= PAGE_BYTES
    }

    /// Appends exactly [`PAGE_BYTES`] to `output`. The page must be finished, and fit in `format`.
    pub(in crate::state) fn encode(&self, format: PageFormat, output: &mut Vec<u8>) {
        let start = output.len();
        match format {
            PageFormat::Plain => self.encode_records(output),
            PageFormat::Packed => self.encode_blocks(output),
        }
        assert!(output.len() - start <= PAGE_BYTES, "an oversized page was not split");
        output.resize(start + PAGE_BYTES, 0);
        if format == PageFormat::Packed {
            let (checksum, covered) = output[start..].split_at_mut(CHECKSUM_BYTES);
            checksum.copy_from_slice(&crc32fast::hash(covered).to_le_bytes());
        }
    }

    fn encode_blocks(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&[0; CHECKSUM_BYTES]);
        output.push(self.item_count() as u8);
        for (index, entry) in self.entries.iter().enumerate() {
            let ((shared_length, suffix), payload) =
                (self.compress_prefix(index), self.get_payload(index));
            output.extend_from_slice(&[shared_length as u8, suffix.len() as u8]);
            output.extend_from_slice(&(payload.len() as u16).to_le_bytes());
            output.extend_from_slice(&entry.bit_count.to_le_bytes());
            output.extend_from_slice(&[entry.record_count, entry.weight]);
            output.extend_from_slice(suffix);
            output.extend_from_slice(self.read_hash(entry.get_hash_offset()));
            output.extend_from_slice(payload);
        }
    }

    fn encode_records(&self, output: &mut Vec<u8>) {
        output.push(self.count_records() as u8);
        let mut previous_key = None;
        self.visit_range(&KEY_MIN, &KEY_MAX, usize::MAX, |key, value| {
            let shared_length =
                previous_key.replace(*key).map_or(0, |other| count_common_bits(key, &other) / 8);
            let suffix = trim_trailing_zeros(&key[usize::from(shared_length)..]);
            output.extend_from_slice(&[shared_length as u8, suffix.len() as u8]);
            output.extend_from_slice(&(value.len() as u16).to_le_bytes());
            output.extend_from_slice(suffix);
            output.extend_from_slice(value);
        });
    }
}

impl Page {
    /// Returns an unfinished page, or `None` if `encoded` is malformed or fails its checksum.
    pub(in crate::state) fn decode(format: PageFormat, encoded: &[u8; PAGE_BYTES]) -> Option<Self> {
        match format {
            PageFormat::Plain => Self::decode_records(encoded),
            PageFormat::Packed => Self::decode_blocks(encoded),
        }
    }

    fn decode_blocks(encoded: &[u8; PAGE_BYTES]) -> Option<Self> {
        let (checksum, mut input) = encoded.split_first_chunk()?;
        if u32::from_le_bytes(*checksum) != crc32fast::hash(input) {
            return None;
        }
        let block_count = usize::from(*input.split_off_first()?);
        let mut page = Self {
            entries: Vec::with_capacity(block_count),
            data: Vec::with_capacity(PAGE_BYTES + block_count * KEY_BYTES),
            root_middle: None,
        };
        let (mut key, mut previous_prefix) = (KEY_MIN, None::<Prefix>);
        for index in 0..block_count {
            let header = input.split_off(..BLOCK_HEADER_BYTES)?;
            let bit_count = u16::from_le_bytes([header[4], header[5]]);
            replace_suffix(&mut key, header[0], input.split_off(..usize::from(header[1]))?)?;
            let hash = input.split_off(..HASH_BYTES)?.first_chunk()?;
            let payload =
                input.split_off(..usize::from(u16::from_le_bytes([header[2], header[3]])))?;
            let prefix = Prefix::new(&key, bit_count);
            let is_ordered = previous_prefix.replace(prefix).is_none_or(|previous| {
                previous.locate_key(&key).is_gt() && prefix.locate_key(previous.first_key()).is_lt()
            });
            let item_bytes = prefix.as_bytes().len() + 2 * HASH_BYTES + payload.len();
            if !is_ordered || bit_count > KEY_BITS || item_bytes < KEY_BYTES {
                return None;
            }
            let (record_count, weight) = (header[6], header[7]);
            let entry = Entry { record_count, weight, is_stale: true, ..Entry::default() };
            page.push_block_start(&prefix, hash, entry);
            page.data.extend_from_slice(payload);
            page.update_common_bit_count(index);
        }
        Some(page)
    }

    fn decode_records(encoded: &[u8; PAGE_BYTES]) -> Option<Self> {
        let (&record_count, mut input) = encoded.split_first()?;
        let (mut page, mut key) = (Self::default(), KEY_MIN);
        for _ in 0..record_count {
            let header = input.split_off(..RECORD_HEADER_BYTES)?;
            replace_suffix(&mut key, header[0], input.split_off(..usize::from(header[1]))?)?;
            let length = u16::from_le_bytes([header[2], header[3]]);
            page.try_insert(&key, input.split_off(..usize::from(length))?)?;
        }
        Some(page)
    }

    /// Inserts a record from an untrusted source. Returns `None` if `key` is a duplicate or the
    /// records exceed any page, after which the page must be discarded.
    pub(in crate::state) fn try_insert(&mut self, key: &Key, value: &[u8]) -> Option<()> {
        if value.len() > VALUE_BYTES_MAX || !self.insert(key, value) {
            return None;
        }
        if self.needs_finish() {
            self.finish();
        }
        (!self.needs_finish()).then_some(())
    }

    /// Returns whether the records of each block of this finished page have the block's hash.
    pub(in crate::state) fn verify_blocks(&self) -> bool {
        self.entries.iter().enumerate().all(|(index, entry)| {
            self.get_block(index).try_unpack().is_some_and(|block| {
                block.list_records().is_sorted_by(|left, right| left.0 < right.0)
                    && block.compute_hash(0..block.record_count)
                        == *self.read_hash(entry.get_hash_offset())
            })
        })
    }
}
