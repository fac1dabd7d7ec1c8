//! The canonical encoding (Borsh) of every hashed, signed, stored and transmitted structure.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(String);

impl DecodeError {
    /// Returns the error for `reason`.
    #[cold]
    pub fn new(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

impl From<std::io::Error> for DecodeError {
    fn from(error: std::io::Error) -> Self {
        Self::new(error)
    }
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let length = borsh::object_length(value).expect("every length fits in a u32");
    let mut bytes = Vec::with_capacity(length);
    value.serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes
}

/// Decodes exactly one `T` from `bytes`; trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(DecodeError::new)
}

/// Encodes the last field of a frame, which takes no byte if it is `None`.
pub fn serialize_trailer<T: BorshSerialize>(
    trailer: &Option<T>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    trailer.iter().try_for_each(|value| value.serialize(writer))
}

/// The inverse of [`serialize_trailer`].
pub fn deserialize_trailer<T: BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    let mut first_byte = [0];
    if reader.read(&mut first_byte)? == 0 {
        return Ok(None);
    }
    T::deserialize_reader(&mut io::Read::chain(&first_byte[..], reader)).map(Some)
}
