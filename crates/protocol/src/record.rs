//! Keys and values of the state tree.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use freshledger_proof::state::{KEY_BYTES, Key};
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::{CredentialId, EntryPosition, Identifier, Principal, Role, ShardId};

/// The kind of an object: the first byte of its state keys.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum ObjectKind {
    /// A document and its ACL.
    Document,
    /// A group and its members.
    Group,
    /// An account. It has a record only once it was the target of a deletion.
    Account,
    /// A credential. Every shard holds a record for each revoked one.
    Credential,
    /// The shard's own epoch and voters.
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
        Self {
            kind,
            digest: Sha256::new().chain_update([kind as u8]).chain_update(id).finalize().into(),
        }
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
        Self::new(ObjectKind::Account, &account.compute_digest())
    }

    /// Returns the key of a credential.
    pub fn for_credential(credential: CredentialId) -> Self {
        Self::new(ObjectKind::Credential, &credential.0.to_le_bytes())
    }

    /// Returns the key of a shard's membership record.
    pub fn for_membership() -> Self {
        Self::new(ObjectKind::Membership, &[])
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
}

/// The leaf index of an object's last effective change, or `None` if it has had none.
pub type Version = Option<u64>;

/// The value at an object's header key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The object's status.
    pub status: ObjectStatus,
    /// Index of the object's newest leaf, whatever its outcome.
    pub last_leaf_index: u64,
    /// Index of the newest leaf that changed the object.
    pub version: Version,
}

/// The value of a document's grant or a group's membership.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The grantee or member.
    pub principal: Principal,
    /// The granted role; `None` for a group's member.
    pub role: Option<Role>,
    /// Index of the leaf since which the principal has been a member, or has had exactly `role`.
    /// `None` for a grant that a leaf of format version 1 wrote.
    pub added_index: Option<u64>,
}

impl Entry {
    /// Returns the value at [`EntryPosition::UNTRASH`] of a document that no leaf after
    /// `leaf_index` untrashed. Clients of version 1 ignore it, as a grant without a role.
    pub fn for_untrash(leaf_index: u64) -> Self {
        Self { principal: Principal::Anyone, role: None, added_index: Some(leaf_index) }
    }
}
