//! Links: the hash of a token, and the rule for the token's length.

use std::cmp::Ordering;
use std::hash::Hasher;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use sha2::{Digest, Sha256};

use crate::limits::LINK_TOKEN_BYTES_MIN;
use crate::{Identifier, InputError};

const LINK_DOMAIN: &[u8] = b"freshledger/v1/link\0";

/// The hash of a link's token. Only the hash is encoded and compared.
///
/// The hash is unsalted and stays in the log, so every reader can search for a short token. Nodes
/// never see a token, so the client enforces its length.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LinkHash {
    hash: Hash,
    #[borsh(skip)]
    token_length: TokenLength,
    #[borsh(skip)]
    has_stray_characters: bool,
}

/// How a token's length compares with [`LINK_TOKEN_BYTES_MIN`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum TokenLength {
    #[default]
    Unknown,
    TooShort,
    Sufficient,
}

impl LinkHash {
    /// Hashes `token`.
    pub fn from_token(token: &Identifier) -> Self {
        let has_stray_characters = token.remove_stray_characters().is_some();
        let token = token.as_str();
        let hash = Sha256::new_with_prefix(LINK_DOMAIN).chain_update(token).finalize().into();
        let is_short = token.len() < LINK_TOKEN_BYTES_MIN;
        let token_length = if is_short { TokenLength::TooShort } else { TokenLength::Sufficient };
        Self { hash, token_length, has_stray_characters }
    }

    /// Wraps a `hash` whose token is not known, as in a listing. It cannot receive a new grant.
    pub fn from_listed(hash: Hash) -> Self {
        Self { hash, token_length: TokenLength::Unknown, has_stray_characters: false }
    }

    /// States that this link passed [`Self::validate_new_grant`] before the caller encoded it.
    #[must_use]
    pub fn assume_validated(self) -> Self {
        Self { token_length: TokenLength::Sufficient, ..self }
    }

    /// Returns the hash.
    pub fn as_bytes(&self) -> &Hash {
        &self.hash
    }

    /// Returns whether the link was given by its hash, and not by its token.
    pub fn is_listed(&self) -> bool {
        self.token_length == TokenLength::Unknown
    }

    /// Returns whether the link was given by a token that [`Identifier::remove_stray_characters`] changes.
    pub fn has_stray_characters(&self) -> bool {
        self.has_stray_characters
    }

    /// Fails unless the link was given by a token of at least [`LINK_TOKEN_BYTES_MIN`] bytes.
    pub fn validate_new_grant(&self) -> Result<(), InputError> {
        let advice = match self.token_length {
            TokenLength::Sufficient => return Ok(()),
            TokenLength::TooShort => "generate one with `openssl rand -hex 16`",
            TokenLength::Unknown => "give the token instead of its listed hash",
        };
        let reason = format!(
            "a new link grant needs a token of at least {LINK_TOKEN_BYTES_MIN} bytes; {advice}"
        );
        Err(InputError::new("principal", reason))
    }
}

impl PartialEq for LinkHash {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for LinkHash {}

impl PartialOrd for LinkHash {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for LinkHash {
    fn cmp(&self, other: &Self) -> Ordering {
        self.hash.cmp(&other.hash)
    }
}

impl std::hash::Hash for LinkHash {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.hash.hash(state);
    }
}
