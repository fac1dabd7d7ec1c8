//! The version of the replicated rules and formats.

use borsh::{BorshDeserialize, BorshSerialize};

/// Selects the peer messages of a cell and the rules that decide a leaf. It never decreases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// Rejects a late widening write only after a write to the same key.
    pub const V1: Self = Self(1);
    /// Also rejects it after any narrowing of its object. Grants and untrashes record their index.
    pub const V2: Self = Self(2);
    /// Adds peer messages, a write's send time, the [principal index](crate::principal_index), the
    /// [account filter](crate::account_filter), parents, expiring entries, suspensions and actors.
    pub const V3: Self = Self(3);
    /// The first step of an activation: the rules of [`Self::V3`], without programs of release 0.3.0.
    /// Those announce this number to their peers, but refuse a frame or a WAL that has activated it.
    pub const V4: Self = Self(4);
    /// A leaf of this version proves that every shard has certified a leaf of [`Self::V4`] or later, or
    /// never had an earlier version. So no correct node serves a program of release 0.3.0.
    pub const V5: Self = Self(5);
    /// Adds the [restriction of a document without a parent](crate::DocumentChange::ClearRestrictedParent).
    pub const V6: Self = Self(6);
    /// The versions that an activation gives to every shard, one after the other.
    pub const ACTIVATION_STEPS: [Self; 3] = [Self::V4, Self::V5, Self::V6];
    /// The version of a node with an older or empty WAL. Only stored leaves have earlier ones.
    pub const OLDEST_ACTIVE: Self = Self::V3;
    /// The newest version that this program supports. It supports all earlier ones too.
    pub const NEWEST: Self = Self::V6;

    /// Returns whether this program implements the version.
    pub fn is_supported(self) -> bool {
        (Self::V1..=Self::NEWEST).contains(&self)
    }
}

/// The version of an empty log.
impl Default for FormatVersion {
    fn default() -> Self {
        Self::V1
    }
}
