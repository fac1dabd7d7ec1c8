//! Bit prefixes of keys. Bit 0 is the most significant bit of byte 0.

use std::cmp::Ordering;

use super::{KEY_BYTES, KEY_MIN, Key};

/// The length of every key in bits.
pub const KEY_BITS: u16 = KEY_BYTES as u16 * 8;

/// Returns bit `index` of `key`, which is also the index of the child that holds `key`.
#[inline]
pub fn get_bit(key: &Key, index: u16) -> usize {
    usize::from(key[usize::from(index / 8)] >> (7 - index % 8) & 1)
}

/// Sets bit `index` of `key` to `side`.
#[inline]
pub(super) fn set_bit(key: &mut Key, index: u16, side: usize) {
    let (byte, shift) = (&mut key[usize::from(index / 8)], 7 - index % 8);
    *byte = *byte & !(1 << shift) | (side as u8) << shift;
}

/// Returns the byte offset and both values of the first big-endian word in which the keys differ.
#[inline]
fn find_different_word(left: &Key, right: &Key) -> Option<(usize, u64, u64)> {
    // The last word overlaps the one before it, because KEY_BYTES is not a multiple of 8.
    for offset in [0, 8, 16, 24, 32, 40, 48, 56, KEY_BYTES - 8] {
        let read_word = |key: &Key| u64::from_be_bytes(*key[offset..].first_chunk().unwrap());
        if read_word(left) != read_word(right) {
            return Some((offset, read_word(left), read_word(right)));
        }
    }
    None
}

/// Returns the number of leading bits that `left` and `right` share.
#[inline]
pub fn count_common_bits(left: &Key, right: &Key) -> u16 {
    find_different_word(left, right).map_or(KEY_BITS, |(offset, left, right)| {
        offset as u16 * 8 + (left ^ right).leading_zeros() as u16
    })
}

/// Compares keys. Most differ in their first word, which this decides without calling `memcmp`.
#[inline]
pub fn compare_keys(left: &Key, right: &Key) -> Ordering {
    find_different_word(left, right).map_or(Ordering::Equal, |(_, left, right)| left.cmp(&right))
}

/// Applies `operator` to each pair of bytes. Unlike `array::from_fn`, this loop is vectorized.
#[inline(always)]
pub(super) fn combine_keys(left: &Key, right: &Key, operator: impl Fn(u8, u8) -> u8) -> Key {
    let mut result = KEY_MIN;
    for index in 0..KEY_BYTES {
        result[index] = operator(left[index], right[index]);
    }
    result
}

/// Returns a key whose first `bit_count` bits are ones and whose other bits are zeros.
#[inline]
pub fn get_mask(bit_count: u16) -> &'static Key {
    /// Row `n` holds `KEY_BYTES` bytes of ones, a byte of `n` leading ones, and then zeros.
    static MASKS: [[u8; 2 * KEY_BYTES]; 8] = {
        let mut masks = [[0; 2 * KEY_BYTES]; 8];
        let mut index = 0;
        while index < 8 * KEY_BYTES {
            masks[index % 8][index / 8] = 0xff;
            masks[index % 8][KEY_BYTES] = !(0xff >> (index % 8));
            index += 1;
        }
        masks
    };
    let row = &MASKS[usize::from(bit_count % 8)];
    row[KEY_BYTES - usize::from(bit_count / 8)..].first_chunk().expect("a row holds two keys")
}

/// The leading bits that all keys of a subtree share. Prefixes sort in the trie's pre-order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
// A descent usually reads `bit_count` alone, so it comes first, next to a branch's children.
#[repr(C)]
pub struct Prefix {
    bit_count: u16,
    /// Zero from bit `bit_count` on.
    bits: Key,
}

impl Prefix {
    /// Returns the first `bit_count` bits of `key`, or all of them if `bit_count` is larger.
    #[inline]
    pub fn new(key: &Key, bit_count: u16) -> Self {
        let bit_count = bit_count.min(KEY_BITS);
        Self { bit_count, bits: combine_keys(key, get_mask(bit_count), |key, mask| key & mask) }
    }

    /// Returns the longest prefix of both `left` and `right`.
    pub fn from_common_bits(left: &Key, right: &Key) -> Self {
        Self::new(left, count_common_bits(left, right))
    }

    /// The length in bits.
    #[inline]
    pub fn bit_count(&self) -> u16 {
        self.bit_count
    }

    /// The bits, padded with zeros to a whole number of bytes.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bits[..usize::from(self.bit_count.div_ceil(8))]
    }

    /// The lowest key with this prefix.
    #[inline]
    pub fn first_key(&self) -> &Key {
        &self.bits
    }

    /// The highest key with this prefix.
    pub fn last_key(&self) -> Key {
        combine_keys(&self.bits, get_mask(self.bit_count), |bits, mask| bits | !mask)
    }

    /// Returns whether `key` is below, among or above the keys with this prefix.
    #[inline]
    pub fn locate_key(&self, key: &Key) -> Ordering {
        let common_bit_count = count_common_bits(&self.bits, key);
        if common_bit_count >= self.bit_count {
            Ordering::Equal
        } else if get_bit(key, common_bit_count) == 0 {
            Ordering::Less
        } else {
            Ordering::Greater
        }
    }

    /// Returns whether a key in the non-empty range `first..=last` has this prefix.
    pub fn intersects_range(&self, first: &Key, last: &Key) -> bool {
        self.locate_key(first).is_le() && self.locate_key(last).is_ge()
    }

    /// Returns this prefix followed by the bit `side`.
    #[inline]
    pub fn append_bit(&self, side: usize) -> Self {
        let mut bits = self.bits;
        set_bit(&mut bits, self.bit_count, side);
        Self { bit_count: self.bit_count + 1, bits }
    }
}

impl Ord for Prefix {
    fn cmp(&self, other: &Self) -> Ordering {
        (&self.bits, self.bit_count).cmp(&(&other.bits, other.bit_count))
    }
}

impl PartialOrd for Prefix {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
