//! Variable-length integers, and lists of hashes that refer to a dictionary.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use freshledger_protocol::DecodeError;

const CONTINUATION_BIT: u8 = 0x80;
/// Only this many leading hashes of a list can be references, which bounds its decoded size.
const REFERENCE_COUNT_MAX: usize = u64::BITS as usize;

/// Appends values to its bytes.
pub struct Writer(pub Vec<u8>);

impl Writer {
    pub(super) fn write_value(&mut self, value: &impl BorshSerialize) {
        value.serialize(&mut self.0).expect("writing to a Vec cannot fail");
    }

    /// Writes `value` as unsigned LEB128.
    pub fn write_varint(&mut self, value: impl Into<u128>) {
        let mut value = value.into();
        while value >= CONTINUATION_BIT.into() {
            self.0.push(value as u8 | CONTINUATION_BIT);
            value >>= 7;
        }
        self.0.push(value as u8);
    }

    pub(super) fn write_optional_varint(&mut self, value: Option<u64>) {
        self.write_varint(value.map_or(0, |value| u128::from(value) + 1));
    }

    pub(super) fn write_sized_bytes(&mut self, bytes: &[u8]) {
        self.write_varint(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    pub(super) fn write_hashes(&mut self, hashes: &[Hash], dictionary: &[Hash]) {
        let (mut reference_mask, mut indexes) = (0u64, Vec::new());
        for (bit_index, hash) in hashes.iter().take(REFERENCE_COUNT_MAX).enumerate() {
            if let Some(index) = dictionary.iter().position(|entry| entry == hash) {
                reference_mask |= 1 << bit_index;
                indexes.push(index as u64);
            }
        }
        self.write_varint(hashes.len() as u64);
        self.write_varint(reference_mask);
        let mut indexes = indexes.into_iter();
        for hash in hashes {
            match reference_mask & 1 {
                0 => self.0.extend_from_slice(hash),
                _ => self.write_varint(indexes.next().expect("each set bit has an index")),
            }
            reference_mask >>= 1;
        }
    }
}

/// Takes values from the front of its bytes.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Reads a value in its canonical encoding.
    pub fn read_value<T: BorshDeserialize>(&mut self) -> Result<T, DecodeError> {
        T::deserialize(&mut self.0).map_err(DecodeError::new)
    }

    /// Reads the shortest unsigned LEB128 encoding of a `T`.
    #[inline(always)]
    /// Reads an unsigned LEB128 value.
    pub fn read_varint<T: TryFrom<u128>>(&mut self) -> Result<T, DecodeError> {
        let (value, rest) = match *self.0 {
            [low @ ..CONTINUATION_BIT, ref rest @ ..] => (low.into(), rest),
            [low, high @ 1..CONTINUATION_BIT, ref rest @ ..] => {
                (u128::from(high) << 7 | u128::from(low & !CONTINUATION_BIT), rest)
            }
            _ => (self.read_long_varint()?, self.0),
        };
        self.0 = rest;
        T::try_from(value).map_err(|_| DecodeError::new("varint is out of range"))
    }

    #[inline]
    fn read_long_varint(&mut self) -> Result<u128, DecodeError> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte =
                *self.0.split_off_first().ok_or_else(|| DecodeError::new("varint is truncated"))?;
            value |= u128::from(byte & !CONTINUATION_BIT) << shift;
            if byte == 0 && shift > 0 {
                break;
            }
            if byte < CONTINUATION_BIT {
                return Ok(value);
            }
        }
        Err(DecodeError::new("varint is overlong"))
    }

    pub(super) fn read_optional_varint(&mut self) -> Result<Option<u64>, DecodeError> {
        let value = self.read_varint::<u128>()?.checked_sub(1);
        value.map(u64::try_from).transpose().map_err(DecodeError::new)
    }

    pub(super) fn read_bytes(&mut self, length: u64) -> Result<&'a [u8], DecodeError> {
        let length = usize::try_from(length).map_err(DecodeError::new)?;
        self.0.split_off(..length).ok_or_else(|| DecodeError::new("length exceeds the frame"))
    }

    pub(super) fn read_sized_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_varint()?;
        self.read_bytes(length)
    }

    pub(super) fn read_hashes(&mut self, dictionary: &[Hash]) -> Result<Vec<Hash>, DecodeError> {
        let (count, mut reference_mask): (usize, u64) = (self.read_varint()?, self.read_varint()?);
        let mut hashes = Vec::with_capacity(count.min(REFERENCE_COUNT_MAX));
        for _ in 0..count {
            hashes.push(match reference_mask & 1 {
                0 => self.read_value()?,
                _ => *(dictionary.get(self.read_varint::<usize>()?))
                    .ok_or_else(|| DecodeError::new("hash index exceeds the dictionary"))?,
            });
            reference_mask >>= 1;
        }
        if reference_mask != 0 {
            return Err(DecodeError::new("reference_mask has a bit beyond the last hash"));
        }
        Ok(hashes)
    }
}
