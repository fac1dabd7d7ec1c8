//! The hash definition of the state tree.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use super::{Key, Prefix};
use crate::Hash;

/// The root of a tree without records.
pub const EMPTY_ROOT: Hash = [0; 32];

// RFC 6962 uses 0x00 and 0x01, so no state node has the hash of a log node.
const LEAF_TAG: u8 = 0x02;
const BRANCH_TAG: u8 = 0x03;

const BLOCK_BYTES: usize = 64;
/// Padding adds the byte 0x80 and a 64-bit length. Messages of these lengths fill two blocks.
const TWO_BLOCK_LENGTHS: std::ops::Range<usize> = BLOCK_BYTES - 8..2 * BLOCK_BYTES - 8;

pub(super) fn hash_leaf(key: &Key, value: &[u8]) -> Hash {
    hash_concatenation([&[LEAF_TAG], key, value])
}

/// The hash commits to `prefix`, so one branch proves that every key outside it is absent.
pub(super) fn hash_branch(prefix: &Prefix, [left, right]: &[Hash; 2]) -> Hash {
    let bit_count = prefix.bit_count().to_le_bytes();
    hash_concatenation([&[BRANCH_TAG], &bit_count, prefix.as_bytes(), left, right])
}

/// SHA-256 of `parts`. Nearly every node is two blocks, which skip the streaming interface.
#[inline(always)]
fn hash_concatenation<const N: usize>(parts: [&[u8]; N]) -> Hash {
    let length = parts.iter().map(|part| part.len()).sum();
    if !TWO_BLOCK_LENGTHS.contains(&length) {
        return parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into();
    }
    let mut blocks = [[0; BLOCK_BYTES]; 2];
    let bytes = blocks.as_flattened_mut();
    let mut offset = 0;
    for part in parts {
        bytes[offset..offset + part.len()].copy_from_slice(part);
        offset += part.len();
    }
    bytes[length] = 0x80;
    bytes[TWO_BLOCK_LENGTHS.end..].copy_from_slice(&(length as u64 * 8).to_be_bytes());

    // SHA-256's initial hash value.
    let mut state = [
        0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
        0x5be0cd19,
    ];
    compress256(&mut state, &blocks);
    let mut hash = EMPTY_ROOT;
    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
        *bytes = word.to_be_bytes();
    }
    hash
}
