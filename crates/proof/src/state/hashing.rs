//! The hash definition of the state tree.

use super::{Key, Prefix};
use crate::Hash;
use crate::sha256::hash_concatenation;

/// The root of a tree without records.
pub const EMPTY_ROOT: Hash = [0; 32];

// RFC 6962 uses 0x00 and 0x01, so no state node has the hash of a log node.
const LEAF_TAG: u8 = 0x02;
const BRANCH_TAG: u8 = 0x03;

/// Returns the hash of the record with `key` and `value`.
#[inline]
pub fn hash_leaf(key: &Key, value: &[u8]) -> Hash {
    hash_concatenation([&[LEAF_TAG], key, value])
}

/// The hash commits to `prefix`, so one branch proves that every key outside it is absent.
#[inline]
pub fn hash_branch(prefix: &Prefix, [left, right]: &[Hash; 2]) -> Hash {
    let bit_count = prefix.bit_count().to_le_bytes();
    hash_concatenation([&[BRANCH_TAG], &bit_count, prefix.as_bytes(), left, right])
}
