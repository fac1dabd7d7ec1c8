//! Keys and values of the state tree.

use std::io;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::state::{KEY_BYTES, Key};
use freshledger_proof::{Hash, hash_concatenation};

use crate::encoding::{deserialize_trailer, serialize_trailer};
use crate::{CredentialId, EntryPosition, Identifier, Principal, Role, ShardId, UnixTime};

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
    /// The [reverse records](crate::ReverseRecord) of an account, under that account's digest.
    Memberships,
    /// The shard's own [`IndexState`](crate::IndexState) and [grant index](crate::GranteePrefix).
    Index,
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
        Self::for_shard(ObjectKind::Account, shard)
    }

    /// Returns the key of a header that `shard` has if it has an [`IndexState`](crate::IndexState).
    /// Unlike that record, a node of any release can prove its absence.
    pub fn for_index_marker(shard: ShardId) -> Self {
        Self::for_shard(ObjectKind::Membership, shard)
    }

    /// Returns the key of the object that holds the reverse records of `member`.
    pub fn for_memberships(member: &Principal) -> Self {
        match member {
            Principal::Group(group) => Self::for_group(group),
            account => Self { kind: ObjectKind::Memberships, ..Self::for_account(account) },
        }
    }

    /// Returns the lowest key of `kind` on `shard`.
    pub fn for_shard(kind: ObjectKind, shard: ShardId) -> Self {
        let mut digest = Hash::default();
        *digest.last_chunk_mut().expect("a digest has at least 8 bytes") =
            u64::from(shard.0).to_le_bytes();
        Self { kind, digest }
    }

    /// Returns the shard of a document, group or account in a cluster of `shard_count` shards.
    pub fn compute_shard(&self, shard_count: u8) -> ShardId {
        // The last bytes, so that the leading bits, which shape the trie, stay uniform on a shard.
        let suffix = self.digest.last_chunk().expect("a digest has at least 8 bytes");
        ShardId((u64::from_le_bytes(*suffix) % u64::from(shard_count)) as u8)
    }

    /// Returns the state key of the object's [`Header`](crate::Header).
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

/// Whether an account is denied a document and its descendants. Its position is
/// [`EntryPosition::for_block`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    /// The user or service.
    pub principal: Principal,
    /// `false` after an unblock.
    pub is_blocked: bool,
    /// Index of the leaf since which `is_blocked` has had its value.
    pub changed_index: u64,
}

/// The value at [`EntryPosition::UNTRASH`], in a document without a
/// [`HeaderExtension`](crate::HeaderExtension).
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

/// What a grant or a membership gives its principal.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Access {
    /// The granted role; `None` for a group's member.
    pub role: Option<Role>,
    /// The time from which it gives nothing.
    pub expires_at: Option<UnixTime>,
}

impl Access {
    /// Returns whether this gives more than `other` at any time. Each of two may exceed the other.
    pub fn exceeds(self, other: Self) -> bool {
        let get_end = |access: Self| access.expires_at.unwrap_or(UnixTime(u64::MAX));
        self.role > other.role || get_end(self) > get_end(other)
    }
}
