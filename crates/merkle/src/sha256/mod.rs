//! SHA-256 of messages that fill two blocks, as nearly all nodes of both trees do.

#[cfg(target_arch = "x86_64")]
mod avx512;

use std::ops::Range;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::Hash;

const BLOCK_BYTES: usize = 64;
/// Padding adds the byte 0x80 and a 64-bit length. Messages of these lengths fill two blocks.
pub(crate) const TWO_BLOCK_LENGTHS: Range<usize> = BLOCK_BYTES - 8..2 * BLOCK_BYTES - 8;
/// The number of messages that [`hash_messages`] takes at once.
pub(crate) const LANE_COUNT: usize = 16;

const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Two blocks, aligned so that each is one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Message([[u8; BLOCK_BYTES]; 2]);

impl Message {
    pub(crate) const ZERO: Self = Self([[0; BLOCK_BYTES]; 2]);

    #[inline(always)]
    pub(crate) fn as_bytes_mut(&mut self) -> &mut [u8] {
        self.0.as_flattened_mut()
    }

    /// Writes and pads `parts`, whose total length is in [`TWO_BLOCK_LENGTHS`], over zeros.
    #[inline(always)]
    pub(crate) fn write_parts<const N: usize>(&mut self, parts: [&[u8]; N]) {
        let mut length = 0;
        for part in parts {
            self.as_bytes_mut()[length..length + part.len()].copy_from_slice(part);
            length += part.len();
        }
        self.write_padding(length);
    }

    /// Pads the first `length` bytes. All later bytes must be zero.
    #[inline(always)]
    pub(crate) fn write_padding(&mut self, length: usize) {
        assert!(TWO_BLOCK_LENGTHS.contains(&length), "{length} bytes do not fill two blocks");
        let bytes = self.as_bytes_mut();
        bytes[length] = 0x80;
        bytes[TWO_BLOCK_LENGTHS.end..].copy_from_slice(&(length as u64 * 8).to_be_bytes());
    }

    #[inline(always)]
    fn compute_hash(&self) -> Hash {
        let mut state = INITIAL_STATE;
        compress256(&mut state, &self.0);
        let mut hash = Hash::default();
        for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
            *bytes = word.to_be_bytes();
        }
        hash
    }
}

/// Returns the SHA-256 of `parts`. Two blocks skip the streaming interface.
#[inline(always)]
pub(crate) fn hash_concatenation<const N: usize>(parts: [&[u8]; N]) -> Hash {
    if !TWO_BLOCK_LENGTHS.contains(&parts.iter().map(|part| part.len()).sum()) {
        return parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into();
    }
    let mut message = Message::ZERO;
    message.write_parts(parts);
    message.compute_hash()
}

/// Returns the hashes of the first `count` padded `messages`. Later elements are unspecified.
#[inline]
pub(crate) fn hash_messages(messages: &[&Message; LANE_COUNT], count: usize) -> [Hash; LANE_COUNT] {
    #[cfg(target_arch = "x86_64")]
    if count >= avx512::MESSAGE_COUNT_MIN
        && let Some(hashes) = avx512::try_hash_messages(messages)
    {
        return hashes;
    }
    let mut hashes = [Hash::default(); LANE_COUNT];
    for (hash, message) in hashes.iter_mut().zip(&messages[..count]) {
        *hash = message.compute_hash();
    }
    hashes
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_lane_agrees_with_sha2(
            inputs in vec(vec(any::<u8>(), TWO_BLOCK_LENGTHS), 0..=LANE_COUNT),
        ) {
            let mut messages = [Message::ZERO; LANE_COUNT];
            messages.iter_mut().zip(&inputs).for_each(|(message, input)| message.write_parts([input]));
            for (input, actual) in inputs.iter().zip(hash_messages(&messages.each_ref(), inputs.len())) {
                prop_assert_eq!(actual, Hash::from(Sha256::digest(input)));
            }
        }
    }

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
