//! The stored forms of a page. `docs/reference/storage-formats.md` defines the bytes.

use super::{Entry, HASH_BYTES, PageBuilder, ResidentPage, Span};
use crate::Hash;
use crate::state::block::replace_suffix;
use crate::state::hashing::hash_branch_of_key;
use crate::state::prefix::{KEY_BITS, count_common_bits};
use crate::state::proof_writer::trim_trailing_zeros;
use crate::state::{KEY_BYTES, KEY_MAX, KEY_MIN, Key, PageSummary, Prefix};

/// The size of an encoded page.
pub const PAGE_BYTES: usize = 4096;

/// A packed page starts with its checksum and its block count.
pub(super) const PAGE_HEADER_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 4;
/// The lengths and counts at the start of a block.
pub(super) const BLOCK_HEADER_BYTES: usize = 8;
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

/// Returns the number of prefix bytes that `item` shares with the previous item, and the remaining
/// bytes without trailing zeros.
#[inline]
pub(super) fn compress_prefix(item: &[u8], entry: Entry) -> (usize, &[u8]) {
    let range = usize::from(entry.common_bit_count / 8)..usize::from(entry.bit_count.div_ceil(8));
    let bytes = &item[range.start..];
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

impl ResidentPage {
    /// Appends exactly [`PAGE_BYTES`] to `output`. The page must fit in `format`.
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
        output.push(self.item_count);
        for (index, entry) in self.list_entries(0..self.item_count.into()).enumerate() {
            let (shared_length, suffix) =
                compress_prefix(&self.bytes[entry.offset.into()..], entry);
            let payload = self.get_payload(index);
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
        output.push(self.count_records(self.get_root()) as u8);
        let mut previous_key = None;
        self.visit_range(self.get_root(), &KEY_MIN, &KEY_MAX, usize::MAX, |key, value| {
            let shared_length =
                previous_key.replace(*key).map_or(0, |other| count_common_bits(key, &other) / 8);
            let suffix = trim_trailing_zeros(&key[usize::from(shared_length)..]);
            output.extend_from_slice(&[shared_length as u8, suffix.len() as u8]);
            output.extend_from_slice(&(value.len() as u16).to_le_bytes());
            output.extend_from_slice(suffix);
            output.extend_from_slice(value);
        });
    }

    /// Returns whether the records of each block have the block's hash.
    pub(in crate::state) fn verify_blocks(&self) -> bool {
        self.list_entries(0..self.item_count.into()).enumerate().all(|(index, entry)| {
            self.get_block(index).try_unpack().is_some_and(|block| {
                block.list_records().is_sorted_by(|left, right| left.0 < right.0)
                    && block.compute_hash(0..block.record_count)
                        == *self.read_hash(entry.get_hash_offset())
            })
        })
    }
}

/// A decoded subtree whose parent is not complete yet.
struct OpenSubtree {
    span: Span,
    hash: Hash,
    /// The number of key bits that it shares with the previous subtree.
    common_bit_count: u16,
}

/// Decodes a packed page, and hashes the branches between its blocks. Returns `None` if `encoded`
/// is malformed or fails its checksum.
pub(in crate::state) fn decode_blocks(
    encoded: &[u8; PAGE_BYTES],
) -> Option<(ResidentPage, PageSummary)> {
    let (checksum, mut input) = encoded.split_first_chunk()?;
    if u32::from_le_bytes(*checksum) != crc32fast::hash(input) {
        return None;
    }
    let (mut builder, mut stack) = (PageBuilder::new(), Vec::with_capacity(16));
    let (mut key, mut previous_prefix) = (KEY_MIN, None::<Prefix>);
    for _ in 0..*input.split_off_first()? {
        let header = input.split_off(..BLOCK_HEADER_BYTES)?;
        let bit_count = u16::from_le_bytes([header[4], header[5]]);
        replace_suffix(&mut key, header[0], input.split_off(..usize::from(header[1]))?)?;
        let hash = *input.split_off(..HASH_BYTES)?.first_chunk()?;
        let payload = input.split_off(..usize::from(u16::from_le_bytes([header[2], header[3]])))?;
        let (prefix, mut common_bit_count) = (Prefix::new(&key, bit_count), 0);
        let is_ordered = previous_prefix.replace(prefix).is_none_or(|previous| {
            common_bit_count = count_common_bits(previous.first_key(), prefix.first_key());
            common_bit_count < previous.bit_count().min(bit_count) && previous < prefix
        });
        let item_bytes = prefix.as_bytes().len() + 2 * HASH_BYTES + payload.len();
        if !is_ordered || bit_count > KEY_BITS || item_bytes < KEY_BYTES {
            return None;
        }
        link_subtrees(&mut builder, &mut stack, common_bit_count);
        let span = builder.push_item(&prefix, &hash, |output| {
            output.extend_from_slice(payload);
            [header[6], header[7]]
        });
        stack.push(OpenSubtree { span, hash, common_bit_count });
    }
    link_subtrees(&mut builder, &mut stack, 0);
    stack.pop().map(|root| builder.pop_page(root.span, &root.hash))
}

/// Links the topmost subtrees of `stack` that share at least `bit_count_min` bits.
fn link_subtrees(builder: &mut PageBuilder, stack: &mut Vec<OpenSubtree>, bit_count_min: u16) {
    while let [.., left, right] = &mut stack[..]
        && right.common_bit_count >= bit_count_min
    {
        let (key, bit_count) = (builder.get_key(&left.span), right.common_bit_count);
        left.hash = hash_branch_of_key(key, bit_count, &[left.hash, right.hash]);
        left.span = builder.link_spans([left.span, right.span], bit_count, &left.hash);
        stack.pop();
    }
}

/// Returns the records of a plain page, or `None` if `encoded` is malformed.
pub(in crate::state) fn decode_records(encoded: &[u8; PAGE_BYTES]) -> Option<Vec<(Key, &[u8])>> {
    let ((&record_count, mut input), mut key) = (encoded.split_first()?, KEY_MIN);
    let decode_record = |_| {
        let header = input.split_off(..RECORD_HEADER_BYTES)?;
        replace_suffix(&mut key, header[0], input.split_off(..usize::from(header[1]))?)?;
        let length = u16::from_le_bytes([header[2], header[3]]);
        Some((key, input.split_off(..usize::from(length))?))
    };
    (0..record_count).map(decode_record).collect()
}
