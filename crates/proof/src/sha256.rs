//! SHA-256 of messages that fill at most two blocks, as principals and nearly all tree nodes do.

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

/// A SHA-256 digest.
pub type Hash = [u8; 32];

const BLOCK_BYTES: usize = 64;
/// Padding adds the byte 0x80 and a 64-bit length.
const PADDING_BYTES_MIN: usize = 9;

/// The state before the first block.
pub const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Returns the SHA-256 of `parts`. Up to two blocks skip the streaming interface.
#[inline(always)]
pub fn hash_concatenation<const N: usize>(parts: [&[u8]; N]) -> Hash {
    let total_length: usize = parts.iter().map(|part| part.len()).sum();
    let padded_length = compute_padded_length(total_length);
    if padded_length > 2 * BLOCK_BYTES {
        return parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into();
    }
    let (mut bytes, mut length) = ([0; 2 * BLOCK_BYTES], 0);
    for part in parts {
        bytes[length..length + part.len()].copy_from_slice(part);
        length += part.len();
    }
    write_padding(&mut bytes[..padded_length], length);
    hash_padded(&bytes[..padded_length])
}

/// Returns the length of a message of `length` bytes with its padding.
#[inline]
pub fn compute_padded_length(length: usize) -> usize {
    (length + PADDING_BYTES_MIN).next_multiple_of(BLOCK_BYTES)
}

/// Pads the message `buffer[start..]` for [`hash_padded`].
#[inline]
pub fn append_padding(buffer: &mut Vec<u8>, start: usize) {
    let length = buffer.len() - start;
    // A copy of constant length needs no call.
    buffer.extend_from_slice(&[0; BLOCK_BYTES + PADDING_BYTES_MIN]);
    buffer.truncate(start + compute_padded_length(length));
    write_padding(&mut buffer[start..], length);
}

/// Writes the padding of the first `length` bytes of `padded`, whose other bytes are zero.
#[inline(always)]
pub fn write_padding(padded: &mut [u8], length: usize) {
    padded[length] = 0x80;
    *padded.last_chunk_mut().expect("a block holds a length") = (length as u64 * 8).to_be_bytes();
}

/// Returns the SHA-256 of a message that [`append_padding`] has padded.
///
/// The CPU overlaps consecutive calls, unless a message was written just before its call. So a loop
/// over finished messages takes a third less time than one that also builds them.
#[inline]
pub fn hash_padded(padded: &[u8]) -> Hash {
    let mut state = INITIAL_STATE;
    compress256(&mut state, padded.as_chunks().0);
    let mut hash = Hash::default();
    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
        *bytes = word.to_be_bytes();
    }
    hash
}
