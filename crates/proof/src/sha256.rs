//! SHA-256 of messages that fill at most two blocks, as principals and nearly all tree nodes do.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

/// A SHA-256 digest.
pub type Hash = [u8; 32];

const BLOCK_BYTES: usize = 64;
/// Padding adds the byte 0x80 and a 64-bit length.
const PADDING_BYTES_MIN: usize = 9;

const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Returns the SHA-256 of `parts`. Up to two blocks skip the streaming interface.
#[inline(always)]
pub fn hash_concatenation<const N: usize>(parts: [&[u8]; N]) -> Hash {
    let total_length: usize = parts.iter().map(|part| part.len()).sum();
    let block_count = (total_length + PADDING_BYTES_MIN).div_ceil(BLOCK_BYTES);
    if block_count > 2 {
        return parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into();
    }
    let mut blocks = [[0; BLOCK_BYTES]; 2];
    let (bytes, mut length) = (blocks.as_flattened_mut(), 0);
    for part in parts {
        bytes[length..length + part.len()].copy_from_slice(part);
        length += part.len();
    }
    bytes[length] = 0x80;
    bytes[block_count * BLOCK_BYTES - 8..][..8].copy_from_slice(&(length as u64 * 8).to_be_bytes());
    let mut state = INITIAL_STATE;
    compress256(&mut state, &blocks[..block_count]);
    let mut hash = Hash::default();
    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
        *bytes = word.to_be_bytes();
    }
    hash
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concatenation_of_every_length_agrees_with_sha2() {
        let input: Vec<u8> = (0..=255).collect();
        for length in 0..input.len() {
            let (first, second) = input[..length].split_at(length / 3);
            let expected = Hash::from(Sha256::digest(&input[..length]));
            assert_eq!(hash_concatenation([first, second]), expected, "length {length}");
        }
    }
}
