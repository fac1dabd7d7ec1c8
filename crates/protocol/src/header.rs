//! The record that holds an object's status, version and parent.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::Identifier;
use crate::encoding::{deserialize_trailer, serialize_trailer};

/// Is added to the status of a header with a [`HeaderExtension`].
pub const EXTENSION_BIT: u8 = 4;
// The flags that follow such a header's version, unless all are unset.
const BLOCKS_FLAG: u8 = 1;
const SUBGROUPS_FLAG: u8 = 2;
const RESTRICTED_FLAG: u8 = 4;
const LINK_INDEX_FLAG: u8 = 8;
/// The flag of such a header that announces a parent.
pub const PARENT_FLAG: u8 = 16;

/// The life-cycle state of an object. An object without a header is active.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "lowercase")]
pub enum ObjectStatus {
    /// In use.
    #[default]
    Active,
    /// A document in the trash; its ACL is kept.
    Trashed,
    /// A deleted document or account, or a revoked credential. Final.
    Deleted,
    /// An account that has no access until it is resumed.
    Suspended,
}

/// The leaf index of an object's last effective change, or `None` if it has had none.
pub type Version = Option<u64>;

/// The value at an object's header key.
///
/// A client cannot decode a header with a field of a later format version, nor an
/// [`Entry`](crate::Entry) with one. So it never allows what one of them denies, whatever a node sends.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Header {
    /// The object's status.
    pub status: ObjectStatus,
    /// Index of the object's newest leaf, whatever its outcome.
    pub last_leaf_index: u64,
    /// Index of the newest leaf that changed the object.
    pub version: Version,
    /// The parent of a document that is not deleted.
    pub parent: Option<Box<Parent>>,
    /// Is set by the first leaf of format version 5 of a document or a group.
    pub extension: Option<HeaderExtension>,
}

/// The document from which another inherits roles and status.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parent {
    /// The parent's id.
    pub document: Identifier,
    /// Index of a leaf since which it has been the parent. It equals any
    /// [`link_index`](HeaderExtension::link_index).
    pub added_index: u64,
}

/// The fields that format version 5 adds to a [`Header`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HeaderExtension {
    /// No later leaf has untrashed the document, or changed its parent or `is_restricted`. It
    /// replaces the [untrash record](crate::UntrashRecord).
    pub link_index: Option<u64>,
    /// Whether the document has ever had a [`BlockRecord`](crate::BlockRecord).
    pub has_blocks: bool,
    /// Whether the group has ever had a group as a member.
    pub has_subgroups: bool,
    /// Whether the document inherits only the status and the blocks of its parent, and no grants.
    pub is_restricted: bool,
}

impl Header {
    /// Returns whether a client of format version 1 or 2 cannot decode this.
    pub fn needs_version_3(&self) -> bool {
        self.parent.is_some() || self.status == ObjectStatus::Suspended || self.extension.is_some()
    }

    /// See [`HeaderExtension::has_blocks`].
    pub fn has_blocks(&self) -> bool {
        self.extension.is_some_and(|extension| extension.has_blocks)
    }

    /// See [`HeaderExtension::has_subgroups`].
    pub fn has_subgroups(&self) -> bool {
        self.extension.is_some_and(|extension| extension.has_subgroups)
    }

    /// See [`HeaderExtension::is_restricted`].
    pub fn is_restricted(&self) -> bool {
        self.extension.is_some_and(|extension| extension.is_restricted)
    }
}

impl HeaderExtension {
    /// Returns the flags of a header with this extension.
    pub fn to_flags(self, has_parent: bool) -> u8 {
        let flags = [
            (self.has_blocks, BLOCKS_FLAG),
            (self.has_subgroups, SUBGROUPS_FLAG),
            (self.is_restricted, RESTRICTED_FLAG),
            (self.link_index.is_some(), LINK_INDEX_FLAG),
            (has_parent, PARENT_FLAG),
        ];
        flags.into_iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| flag).sum()
    }

    /// Inverts [`Self::to_flags`]. Calls `read_link_index` and then `read_parent`, if `flags` name them.
    pub fn from_flags<Input, Error: From<io::Error>>(
        flags: u8,
        input: &mut Input,
        read_link_index: impl FnOnce(&mut Input) -> Result<u64, Error>,
        read_parent: impl FnOnce(&mut Input) -> Result<Identifier, Error>,
    ) -> Result<(Self, Option<Box<Parent>>), Error> {
        let is_set = |flag| flags & flag != 0;
        let extension = Self {
            link_index: is_set(LINK_INDEX_FLAG).then(|| read_link_index(input)).transpose()?,
            has_blocks: is_set(BLOCKS_FLAG),
            has_subgroups: is_set(SUBGROUPS_FLAG),
            is_restricted: is_set(RESTRICTED_FLAG),
        };
        let parent = match extension.link_index.filter(|_| is_set(PARENT_FLAG)) {
            Some(added_index) => {
                Some(Box::new(Parent { document: read_parent(input)?, added_index }))
            }
            None => None,
        };
        match extension.to_flags(parent.is_some()) == flags {
            true => Ok((extension, parent)),
            false => {
                Err(io::Error::other(format!("the header's flags {flags} are invalid")).into())
            }
        }
    }
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let tag = self.status as u8 | self.extension.map_or(0, |_| EXTENSION_BIT);
        BorshSerialize::serialize(&(tag, self.last_leaf_index, self.version), writer)?;
        let Some(extension) = self.extension else {
            return serialize_trailer(&self.parent, writer);
        };
        let flags = extension.to_flags(self.parent.is_some());
        serialize_trailer(&(flags != 0).then_some(flags), writer)?;
        serialize_trailer(&extension.link_index, writer)?;
        serialize_trailer(&self.parent.as_ref().map(|parent| &parent.document), writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (tag, last_leaf_index, version): (u8, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let status = ObjectStatus::try_from_slice(&[tag & !EXTENSION_BIT])?;
        let (extension, parent) = if tag & EXTENSION_BIT == 0 {
            (None, deserialize_trailer(reader)?)
        } else {
            let flags = deserialize_trailer::<std::num::NonZeroU8>(reader)?.map_or(0, u8::from);
            let (extension, parent) = HeaderExtension::from_flags(
                flags,
                reader,
                u64::deserialize_reader,
                Identifier::deserialize_reader,
            )?;
            (Some(extension), parent)
        };
        Ok(Self { status, last_leaf_index, version, parent, extension })
    }
}
