//! The hash definition of the state tree.

use super::{KEY_BYTES, Key, Prefix};
use crate::Hash;
use crate::sha256::{compute_padded_length, hash_concatenation, hash_padded, write_padding};

/// The root of a tree without records.
pub const EMPTY_ROOT: Hash = [0; 32];

// RFC 6962 uses 0x00 and 0x01, so no state node has the hash of a log node.
/// Precedes the key and the value in the message of [`hash_leaf`].
pub const LEAF_TAG: u8 = 0x02;
const BRANCH_TAG: u8 = 0x03;

/// Returns the hash of the record with `key` and `value`.
#[inline]
pub fn hash_leaf(key: &Key, value: &[u8]) -> Hash {
    hash_concatenation([&[LEAF_TAG], key, value])
}

/// The hash commits to `prefix`, so one branch proves that every key outside it is absent.
#[inline]
pub fn hash_branch(prefix: &Prefix, children: &[Hash; 2]) -> Hash {
    hash_branch_of_key(prefix.first_key(), prefix.bit_count(), children)
}

/// Returns [`hash_branch`] for the prefix of the first `bit_count` bits of `key`.
#[inline]
pub fn hash_branch_of_key(key: &Key, bit_count: u16, children: &[Hash; 2]) -> Hash {
    hash_padded(write_branch_message(key, bit_count, children, &mut [0; _]))
}

/// Returns the padded message of [`hash_branch_of_key`] in `message`, whose bytes must be zero.
#[inline(always)]
pub fn write_branch_message<'a>(
    key: &Key,
    bit_count: u16,
    children: &[Hash; 2],
    message: &'a mut [u8; 192],
) -> &'a [u8] {
    const PREFIX_OFFSET: usize = 3;
    let prefix_end = PREFIX_OFFSET + usize::from(bit_count.div_ceil(8)).min(KEY_BYTES);
    let length = prefix_end + size_of_val(children);
    // Each copy has a constant length. Later ones overwrite the key's bytes after the prefix.
    message[0] = BRANCH_TAG;
    message[1..PREFIX_OFFSET].copy_from_slice(&bit_count.to_le_bytes());
    message[PREFIX_OFFSET..][..KEY_BYTES].copy_from_slice(key);
    message[prefix_end - 1] &= u8::MAX << (bit_count.wrapping_neg() % 8);
    message[prefix_end..length].copy_from_slice(children.as_flattened());
    message[length..][..KEY_BYTES - size_of_val(children)].fill(0);
    let padded = &mut message[..compute_padded_length(length)];
    write_padding(padded, length);
    padded
}
