//! The account filter of release 0.3.0: each shard's record of the accounts that may be deleted.
//!
//! A client of that release takes an account for active if the complete filter of its document's shard
//! does not mark it. Current clients read the account's header. The rules remain for stored leaves, and
//! for a cluster that still serves that release. A shard's first leaf of format version 4 makes its
//! filter incomplete for good, and its first of version 5 removes the filter.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use freshledger_proof::state::{Key, Query};

use crate::{DecodeError, EntryPosition, ObjectKey, decode};

const FINGERPRINT_BYTES: usize = 3;
const BUCKET_SECTION: u8 = 1;

/// How far the activation of a shard's filter has come.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum FilterStage {
    /// The shard has no filter, and ignores marks.
    #[default]
    Absent,
    /// The shard stores marks.
    Marking,
    /// Every shard stores marks, and this one deletes an account only with a permit.
    Required,
    /// Every shard requires permits, and this one has a mark for each deleted account of the cluster.
    Complete,
}

impl FilterStage {
    /// Returns the state key of the stage.
    pub fn compute_key() -> Key {
        ObjectKey::for_account_filter().to_header_key()
    }

    /// Decodes the `value` at [`Self::compute_key`], if there is one.
    pub fn from_record(value: Option<&[u8]>) -> Result<Self, DecodeError> {
        value.map_or(Ok(Self::Absent), decode)
    }
}

/// 24 bits of an account's digest. Accounts that share them are marked together.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Fingerprint(pub [u8; FINGERPRINT_BYTES]);

impl Fingerprint {
    /// Returns the fingerprint of `account`.
    pub fn for_account(account: &ObjectKey) -> Self {
        Self(*account.digest.first_chunk().expect("a digest is longer than a fingerprint"))
    }

    /// Returns the fingerprint with the low 24 bits of `number`.
    pub fn from_number(number: u32) -> Self {
        Self(*number.to_be_bytes().last_chunk().expect("a fingerprint is shorter than a u32"))
    }

    /// Returns the big-endian value of this fingerprint.
    pub fn to_number(self) -> u32 {
        let [high, middle, low] = self.0;
        u32::from_be_bytes([0, high, middle, low])
    }

    /// Returns the state key of the bucket that ends with this fingerprint.
    pub fn to_key(self) -> Key {
        build_filter_key(BUCKET_SECTION, &self.0)
    }

    /// Returns the query whose only result is the bucket of this fingerprint, if the shard has any.
    pub fn to_bucket_query(self) -> Query {
        Query { first: self.to_key(), last: Self([u8::MAX; _]).to_key(), limit: 1 }
    }
}

/// Returns the state key with `prefix` in `section` of the filter.
pub fn build_filter_key(section: u8, prefix: &[u8]) -> Key {
    let mut digest = Hash::default();
    digest[..prefix.len()].copy_from_slice(prefix);
    ObjectKey::for_account_filter().to_entry_key(&EntryPosition { section, digest })
}
