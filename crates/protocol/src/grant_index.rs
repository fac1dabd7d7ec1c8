//! The grant index: on each document's own shard, an entry for each of its grantees.
//!
//! The leaf that changes a grant changes its entry. An entry only makes its document a candidate of a
//! listing, and no allow rests on it.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::state::Key;

use crate::{
    DecodeError, Entry, EntryPosition, Identifier, ObjectKey, ObjectKind, Principal, Role, ShardId,
    decode,
};

/// Set in the first byte of a digest of the index, so that the path of the shard's
/// [`IndexState`](crate::IndexState) has one sibling for the whole index.
const INDEX_BIT: u8 = 0x80;

/// The first 8 bytes of a grant's position: its section, and 56 bits of its principal's digest. A whole
/// digest would be half of an entry's size. The grants of one document with one prefix share an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct GranteePrefix([u8; 8]);

impl From<&EntryPosition> for GranteePrefix {
    fn from(position: &EntryPosition) -> Self {
        let mut bytes = [position.section; 8];
        bytes[1..].copy_from_slice(&position.digest[..7]);
        Self(bytes)
    }
}

impl GranteePrefix {
    /// Returns the prefix of the grants to `principal`.
    pub fn for_principal(principal: &Principal) -> Self {
        Self::from(&EntryPosition::for_principal(principal))
    }

    /// Returns the lowest and the highest position with this prefix.
    pub fn to_position_range(self) -> [EntryPosition; 2] {
        [0, u8::MAX].map(|filler| {
            let mut digest = [filler; 32];
            digest[..7].copy_from_slice(&self.0[1..]);
            EntryPosition { section: self.0[0], digest }
        })
    }

    /// Returns the object of a [`Read::Grants`](crate::Read::Grants) on `shard`.
    pub fn to_object(self, shard: ShardId) -> ObjectKey {
        let mut object = ObjectKey::for_shard(ObjectKind::Index, shard);
        object.digest[..8].copy_from_slice(&self.0);
        object.digest[0] |= INDEX_BIT;
        object
    }

    /// Returns the state key of the entry at `position`, which is equal on all shards.
    pub fn to_key(self, position: &EntryPosition) -> Key {
        self.to_object(ShardId(0)).to_entry_key(&EntryPosition { section: 0, ..*position })
    }

    pub(crate) fn from_object(object: &ObjectKey) -> Self {
        Self(*object.digest.first_chunk().expect("a digest has at least 8 bytes"))
    }
}

/// An entry of the grant index.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexedGrant {
    /// The document's id.
    pub document: Identifier,
    /// The highest role among the document's grants with the entry's [`GranteePrefix`], expired or not.
    pub role: Role,
}

impl IndexedGrant {
    /// Returns the stored value: the [`Entry`] of a group with the document's id, which is packed well.
    pub fn into_entry(self) -> Entry {
        let principal = Principal::Group(self.document);
        Entry { principal, role: Some(self.role), added_index: None, expires_at: None }
    }

    /// Decodes the encoding of [`Self::into_entry`].
    pub fn decode(value: &[u8]) -> Result<Self, DecodeError> {
        match decode(value)? {
            Entry { principal: Principal::Group(document), role: Some(role), .. } => {
                Ok(Self { document, role })
            }
            _ => Err(DecodeError::new("the entry is not one of the grant index")),
        }
    }
}
