//! The bytes of a state proof. Every node has exactly one accepted encoding.

use super::prefix::{KEY_BITS, combine_keys, get_mask};
use super::{KEY_MIN, Key, Prefix};

/// Why a state proof is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The proof ends before the traversal does.
    #[error("state proof is truncated")]
    Truncated,
    /// Bytes or set flags remain after the traversal.
    #[error("state proof has trailing data")]
    TrailingData,
    /// A branch's prefix leaves no key bit to branch on.
    #[error("state proof has a branch prefix of {bit_count} bits, limit is {}", KEY_BITS - 1)]
    PrefixTooLong {
        /// The length of the prefix.
        bit_count: u16,
    },
    /// A node is not in its only permitted encoding.
    #[error("state proof has a non-canonical node encoding")]
    NonCanonical,
    /// The proof does not hash to the expected root.
    #[error("state proof does not match the state root")]
    RootMismatch,
}

/// Returns bits `start..end` of `key` at their own indexes, with all other bits zero.
#[inline]
pub fn select_bits(key: &Key, start: u16, end: u16) -> Key {
    let bits = combine_keys(key, get_mask(end), |key, mask| key & mask);
    combine_keys(&bits, get_mask(start), |bits, mask| bits & !mask)
}

/// A part of a proof that a transport may be able to shorten. Only the queries delimit it otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofPart {
    /// The hash of a subtree in which no key begins with a zero byte.
    Hash {
        /// The offset of the hash.
        offset: usize,
    },
    /// The hash of a subtree near the root. A proof lists either these or the former kind.
    UpperHash {
        /// The offset of the hash.
        offset: usize,
        /// A one, and then the bits of the subtree's position.
        position: u32,
    },
    /// A record's value.
    Value {
        /// The offset of the value's length.
        offset: usize,
        /// Whether the end of the record's key precedes it, because no query predicts that key.
        has_literal_key: bool,
    },
}

/// The start of an expanded node.
pub(super) enum NodeHeader<'a> {
    Branch { bit_count: u16 },
    Leaf { value: &'a [u8] },
}

pub(super) struct ProofReader<'a> {
    input: &'a [u8],
    /// The unread flags of the current flag byte, next flag lowest.
    flags: u8,
    flag_count: u8,
}

impl<'a> ProofReader<'a> {
    pub(super) fn new(input: &'a [u8]) -> Self {
        Self { input, flags: 0, flag_count: 0 }
    }

    #[inline]
    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8], ProofError> {
        self.input.split_off(..length).ok_or(ProofError::Truncated)
    }

    #[inline]
    pub(super) fn read_array<const N: usize>(&mut self) -> Result<&'a [u8; N], ProofError> {
        self.read_bytes(N)?.first_chunk().ok_or(ProofError::Truncated)
    }

    #[inline]
    fn read_flag(&mut self) -> Result<bool, ProofError> {
        if self.flag_count == 0 {
            [self.flags] = *self.read_array()?;
            self.flag_count = 8;
        }
        let flag = self.flags & 1 == 1;
        self.flags >>= 1;
        self.flag_count -= 1;
        Ok(flag)
    }

    /// Reads the node whose position is the first `depth` bits of `key`, and stores the rest of its
    /// prefix or key in the following bits.
    #[inline]
    pub(super) fn read_node(
        &mut self,
        depth: u16,
        key: &mut Key,
        predicted: &Key,
    ) -> Result<NodeHeader<'a>, ProofError> {
        let is_plain_branch = !self.read_flag()?;
        if !is_plain_branch && self.read_flag()? {
            self.read_extension(depth, KEY_BITS, key, predicted)?;
            let value_length = u16::from_le_bytes(*self.read_array()?);
            return Ok(NodeHeader::Leaf { value: self.read_bytes(usize::from(value_length))? });
        }
        let bit_count =
            if is_plain_branch { depth } else { u16::from_le_bytes(*self.read_array()?) };
        if bit_count >= KEY_BITS {
            return Err(ProofError::PrefixTooLong { bit_count });
        }
        if !is_plain_branch {
            if bit_count <= depth {
                return Err(ProofError::NonCanonical);
            }
            self.read_extension(depth, bit_count, key, predicted)?;
        }
        Ok(NodeHeader::Branch { bit_count })
    }

    /// Reads bits `depth..bit_count` of `key`.
    fn read_extension(
        &mut self,
        depth: u16,
        bit_count: u16,
        key: &mut Key,
        predicted: &Key,
    ) -> Result<(), ProofError> {
        let mut extension = select_bits(predicted, depth, bit_count);
        if self.read_flag()? {
            let [length] = *self.read_array()?;
            let bytes = self.read_bytes(usize::from(length))?;
            let mut literal = KEY_MIN;
            let target = literal[usize::from(depth / 8)..].get_mut(..bytes.len());
            target.ok_or(ProofError::NonCanonical)?.copy_from_slice(bytes);
            if bytes.last() == Some(&0)
                || literal == extension
                || literal != select_bits(&literal, depth, bit_count)
            {
                return Err(ProofError::NonCanonical);
            }
            extension = literal;
        }
        let position = Prefix::new(key, depth);
        *key = combine_keys(position.first_key(), &extension, |known, extension| known | extension);
        Ok(())
    }

    pub(super) fn finish(self) -> Result<(), ProofError> {
        if self.input.is_empty() && self.flags == 0 {
            Ok(())
        } else {
            Err(ProofError::TrailingData)
        }
    }
}
