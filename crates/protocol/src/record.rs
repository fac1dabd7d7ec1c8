//! Keys and values of the state tree.

use std::io;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::state::{KEY_BYTES, Key};
use freshledger_proof::{Hash, hash_concatenation};
use serde::Serialize;

use crate::schedule::{deserialize_trailer, serialize_trailer};
use crate::{Access, CredentialId, EntryPosition, Identifier, Principal, Role, ShardId, UnixTime};

/// The kind of an object: the first byte of its state keys.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum ObjectKind {
    /// A document and its ACL.
    Document,
    /// A group and its members.
    Group,
    /// An account. It has a record only once a write has named it.
    Account,
    /// A credential. Every shard holds a record for each revoked one.
    Credential,
    /// The shard's own epoch and voters, and the activations of its format.
    Membership,
    /// The shard's own [account filter](crate::account_filter).
    AccountFilter,
}

/// An object, as the common prefix of its state keys.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ObjectKey {
    /// The object's kind.
    pub kind: ObjectKind,
    /// SHA-256 of the kind byte and the object's id.
    pub digest: Hash,
}

impl ObjectKey {
    fn new(kind: ObjectKind, id: &[u8]) -> Self {
        Self { kind, digest: hash_concatenation([&[kind as u8], id]) }
    }

    /// Returns the key of a document.
    pub fn for_document(document: &Identifier) -> Self {
        Self::new(ObjectKind::Document, document.as_str().as_bytes())
    }

    /// Returns the key of a group, given its id without the `group:` prefix.
    pub fn for_group(group: &Identifier) -> Self {
        Self::new(ObjectKind::Group, group.as_str().as_bytes())
    }

    /// Returns the key of a user's or service's account.
    pub fn for_account(account: &Principal) -> Self {
        Self::for_principal_digest(&account.compute_digest())
    }

    /// Returns the key of the account whose principal has this `digest`.
    pub fn for_principal_digest(digest: &Hash) -> Self {
        Self::new(ObjectKind::Account, digest)
    }

    /// Returns the key of a credential.
    pub fn for_credential(credential: CredentialId) -> Self {
        Self::new(ObjectKind::Credential, &credential.0.to_le_bytes())
    }

    /// Returns the key of a shard's membership record.
    pub fn for_membership() -> Self {
        Self::new(ObjectKind::Membership, &[])
    }

    /// Returns the key of the object whose leaves activate a shard's format versions.
    pub fn for_format() -> Self {
        Self::new(ObjectKind::Membership, b"format")
    }

    /// Returns the key of a shard's account filter.
    pub fn for_account_filter() -> Self {
        static KEY: LazyLock<ObjectKey> =
            LazyLock::new(|| ObjectKey::new(ObjectKind::AccountFilter, &[]));
        *KEY
    }

    /// Returns a key on `shard` that precedes those of all its accounts.
    pub fn for_first_account(shard: ShardId) -> Self {
        let mut digest = Hash::default();
        *digest.last_chunk_mut().expect("a digest has at least 8 bytes") =
            u64::from(shard.0).to_le_bytes();
        Self { kind: ObjectKind::Account, digest }
    }

    /// Returns the shard of a document, group or account in a cluster of `shard_count` shards.
    pub fn compute_shard(&self, shard_count: u8) -> ShardId {
        // The last bytes, so that the leading bits, which shape the trie, stay uniform on a shard.
        let suffix = self.digest.last_chunk().expect("a digest has at least 8 bytes");
        ShardId((u64::from_le_bytes(*suffix) % u64::from(shard_count)) as u8)
    }

    /// Returns the state key of the object's [`Header`].
    pub fn to_header_key(&self) -> Key {
        self.to_entry_key(&EntryPosition::HEADER)
    }

    /// Returns the state key of the record at `position` inside the object.
    #[inline]
    pub fn to_entry_key(&self, position: &EntryPosition) -> Key {
        let mut key = [0; KEY_BYTES];
        key[0] = self.kind as u8;
        key[1..33].copy_from_slice(&self.digest);
        key[33] = position.section;
        key[34..].copy_from_slice(&position.digest);
        key
    }
}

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
/// A client of format version 1 or 2 cannot decode a header with a parent or a suspension, nor an
/// [`Entry`] with an expiry. So it never allows what one of them denies, whatever a node sends.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The object's status.
    pub status: ObjectStatus,
    /// Index of the object's newest leaf, whatever its outcome.
    pub last_leaf_index: u64,
    /// Index of the newest leaf that changed the object.
    pub version: Version,
    /// The parent of a document that is not deleted.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub parent: Option<Box<Parent>>,
}

impl Header {
    /// Returns whether a client of format version 1 or 2 cannot decode this.
    pub fn needs_version_3(&self) -> bool {
        self.parent.is_some() || self.status == ObjectStatus::Suspended
    }
}

/// The document from which another inherits roles and status.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parent {
    /// The parent's id.
    pub document: Identifier,
    /// Index of the leaf since which it has been the parent.
    pub added_index: u64,
}

/// The value of a document's grant or a group's membership.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The grantee or member.
    pub principal: Principal,
    /// The granted role; `None` for a group's member.
    pub role: Option<Role>,
    /// Index of the leaf since which the principal has been a member, or has had exactly `role`,
    /// with this expiry. `None` for a grant that a leaf of format version 1 wrote.
    pub added_index: Option<u64>,
    /// The time from which the entry gives no access.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub expires_at: Option<UnixTime>,
}

impl Entry {
    /// Returns whether the entry gives no access at `now`.
    pub fn is_expired_at(&self, now: UnixTime) -> bool {
        self.expires_at.is_some_and(|expires_at| expires_at <= now)
    }

    /// Returns the role and the expiry.
    pub fn to_access(&self) -> Access {
        Access { role: self.role, expires_at: self.expires_at }
    }
}

/// The value at [`EntryPosition::UNTRASH`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UntrashRecord {
    /// No later leaf has untrashed the document or cleared its parent.
    pub leaf_index: u64,
}

/// Makes clients of version 1 decode the record as a grant without a role, which they ignore.
const UNTRASH_PREFIX: [u8; 3] = [0, 0, 1];

impl BorshSerialize for UntrashRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(UNTRASH_PREFIX, self.leaf_index), writer)
    }
}

impl BorshDeserialize for UntrashRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match BorshDeserialize::deserialize_reader(reader)? {
            (UNTRASH_PREFIX, leaf_index) => Ok(Self { leaf_index }),
            _ => Err(io::Error::other("the untrash record has an unknown prefix")),
        }
    }
}
