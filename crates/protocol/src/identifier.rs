//! Opaque identifiers of documents, groups and accounts.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use unicode_normalization::UnicodeNormalization;

use crate::limits::IDENTIFIER_BYTES_MAX;
use crate::{InputError, is_invisible, is_normalized};

/// A case-sensitive id: 1 to 256 bytes of UTF-8 without control characters.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize)]
pub struct Identifier(String);

impl Identifier {
    /// Validates `text`. An error names `field`.
    pub fn parse(field: &'static str, text: impl Into<String>) -> Result<Self, InputError> {
        let text = text.into();
        if text.is_empty() {
            let reason = format!("the id is empty; expected 1 to {IDENTIFIER_BYTES_MAX} bytes");
            return Err(InputError::new(field, reason));
        }
        InputError::check_limit(field, text.len(), "bytes", IDENTIFIER_BYTES_MAX)?;
        // Without an early exit, this loop is vectorized.
        let is_printable_ascii =
            text.bytes().fold(true, |all, byte| all & matches!(byte, b' '..=b'~'));
        if !is_printable_ascii
            && let Some((offset, character)) = text.char_indices().find(|(_, c)| c.is_control())
        {
            let code_point = u32::from(character);
            let reason = format!("control character U+{code_point:04X} at byte {offset} of the id");
            return Err(InputError::new(field, reason));
        }
        Ok(Self(text))
    }

    /// Parses `group:ID`, and returns the id.
    pub fn parse_group(text: &str) -> Result<Self, InputError> {
        match text.strip_prefix("group:") {
            Some(id) => Self::parse("group", id),
            None => Err(InputError::new("group", "expected group:ID")),
        }
    }

    /// Returns the id as a reader sees it: without outer whitespace and invisible characters, with
    /// ordinary spaces, and in Unicode NFC. Returns `None` if that is the same id, or no valid one.
    pub fn remove_stray_characters(&self) -> Option<Self> {
        let text = self.as_str();
        if text.trim() == text && !text.contains(is_invisible) && is_normalized(text) {
            return None;
        }
        let characters = text.chars().map(|it| if it.is_whitespace() { ' ' } else { it });
        let visible: String = characters.filter(|it| !is_invisible(*it)).nfc().collect();
        Self::parse("identifier", visible.trim()).ok()
    }

    /// Returns the id's text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl BorshDeserialize for Identifier {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // Borsh's own `String` would allocate and zero up to 1 MiB before it finds the input too short.
        let length = u32::deserialize_reader(reader)? as usize;
        InputError::check_limit("identifier", length, "bytes", IDENTIFIER_BYTES_MAX)
            .map_err(io::Error::other)?;
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        let text = String::from_utf8(bytes).map_err(io::Error::other)?;
        Self::parse("identifier", text).map_err(io::Error::other)
    }
}

impl fmt::Display for Identifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
