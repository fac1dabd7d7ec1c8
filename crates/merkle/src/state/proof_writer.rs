//! The encoder of state proofs.

use freshledger_proof::state::prefix::{KEY_BITS, count_common_bits, get_mask};
use freshledger_proof::state::proof_codec::select_bits;
use freshledger_proof::state::{Key, ProofPart};

use crate::Hash;

/// Returns `bytes` without its trailing zero bytes.
#[inline]
pub(crate) fn trim_trailing_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
}

/// The longest position of a [`ProofPart::UpperHash`]: an object's kind, and 11 bits of its digest.
const UPPER_BIT_COUNT_MAX: u16 = 8 + 11;

/// The hashes that a proof lists among its parts, so that its connection can omit repeated ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ListedHashes {
    /// Each [`ProofPart::Hash`]. They change seldom, and so repeat even on a connection with few reads.
    #[default]
    OutsideDocuments,
    /// Each [`ProofPart::UpperHash`]. They repeat if a connection reads about as often as the tree changes.
    NearRoot,
}

/// Encodes a proof.
///
/// In each method, `depth` is the length of the node's position, which the verifier knows.
pub(crate) struct ProofWriter {
    bytes: Vec<u8>,
    parts: Vec<ProofPart>,
    listed_hashes: ListedHashes,
    flag_byte_index: usize,
    /// The next flag's bit in the current flag byte, or 0 if that byte is full.
    flag_mask: u8,
}

impl ProofWriter {
    /// Creates an empty proof that can hold `capacity` bytes.
    pub(crate) fn with_capacity(capacity: usize, listed_hashes: ListedHashes) -> Self {
        let parts = Vec::with_capacity(capacity / size_of::<Hash>());
        let bytes = Vec::with_capacity(capacity);
        Self { bytes, parts, listed_hashes, flag_byte_index: 0, flag_mask: 0 }
    }

    #[inline]
    fn write_flag(&mut self, flag: bool) {
        if self.flag_mask == 0 {
            self.flag_byte_index = self.bytes.len();
            self.bytes.push(0);
            self.flag_mask = 1;
        }
        if flag {
            self.bytes[self.flag_byte_index] |= self.flag_mask;
        }
        self.flag_mask <<= 1;
    }

    /// Writes the `hash` of a subtree without an active query: child `side` of the branch whose
    /// prefix is the first `bit_count` bits of `key`.
    #[inline]
    pub(crate) fn write_hash(&mut self, hash: &Hash, key: &Key, bit_count: u16, side: usize) {
        let offset = self.bytes.len();
        if self.listed_hashes == ListedHashes::OutsideDocuments {
            if key[0] & get_mask(bit_count)[0] != 0 || (bit_count < 8 && side == 1) {
                self.parts.push(ProofPart::Hash { offset });
            }
        } else if bit_count < UPPER_BIT_COUNT_MAX {
            let prefix = u32::from_be_bytes([1, key[0], key[1], key[2]]) >> (24 - bit_count);
            self.parts.push(ProofPart::UpperHash { offset, position: prefix << 1 | side as u32 });
        }
        self.bytes.extend_from_slice(hash);
    }

    /// Writes the branch whose prefix is the first `bit_count` bits of `key`.
    #[inline]
    pub(crate) fn write_branch(&mut self, depth: u16, key: &Key, bit_count: u16, predicted: &Key) {
        if bit_count == depth {
            return self.write_flag(false);
        }
        self.write_flag(true);
        self.write_flag(false);
        self.bytes.extend_from_slice(&bit_count.to_le_bytes());
        self.write_extension(depth, bit_count, key, predicted);
    }

    /// Writes the record with `key` and `value`.
    pub(crate) fn write_leaf(&mut self, depth: u16, key: &Key, value: &[u8], predicted: &Key) {
        self.write_flag(true);
        self.write_flag(true);
        let has_literal_key = self.write_extension(depth, KEY_BITS, key, predicted);
        self.parts.push(ProofPart::Value { offset: self.bytes.len(), has_literal_key });
        self.bytes.extend_from_slice(&(value.len() as u16).to_le_bytes());
        self.bytes.extend_from_slice(value);
    }

    /// Returns whether it wrote any bits of `key`.
    fn write_extension(&mut self, depth: u16, bit_count: u16, key: &Key, predicted: &Key) -> bool {
        if count_common_bits(key, predicted) >= bit_count {
            self.write_flag(false);
            return false;
        }
        let extension = select_bits(key, depth, bit_count);
        let is_literal = extension != select_bits(predicted, depth, bit_count);
        self.write_flag(is_literal);
        if is_literal {
            let literal = trim_trailing_zeros(&extension[usize::from(depth / 8)..]);
            self.bytes.push(literal.len() as u8);
            self.bytes.extend_from_slice(literal);
        }
        is_literal
    }

    /// Returns the encoded proof and its parts.
    pub(crate) fn finish(self) -> (Vec<u8>, Vec<ProofPart>) {
        (self.bytes, self.parts)
    }
}
