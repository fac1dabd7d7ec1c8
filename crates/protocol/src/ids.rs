//! Numeric and random identifiers.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::{Hash, log};
use serde::{Deserialize, Serialize};

macro_rules! define_numeric_id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_numeric_id! {
    /// A shard, numbered from 0.
    ShardId(u8)
}
define_numeric_id! {
    /// A node, numbered from 1. An id belongs to one key forever: a replacement gets a new id.
    NodeId(u32)
}
define_numeric_id! {
    /// A credential, as recorded in the leaves that it wrote.
    CredentialId(u32)
}
define_numeric_id! {
    /// One membership of a cell, numbered from 1. Each replacement of a member begins the next.
    Epoch(u64)
}

impl Epoch {
    /// Returns the epoch that follows this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl ShardId {
    /// Returns the shard's number as a slice index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// Identifies a cluster: the SHA-256 digest of its root public key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClusterId(pub Hash);

/// Identifies a write, so that a retry is applied at most once.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RequestId(pub [u8; 16]);

/// A client's random challenge, created after every call that its request serves began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Nonce(pub [u8; 32]);

impl Nonce {
    /// Returns the nonce's leaf hash in a round's nonce tree.
    pub fn hash_leaf(&self) -> Hash {
        log::hash_leaf(&self.0)
    }
}

/// A set of shards: bit `n` stands for shard `n`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ShardMask(pub u64);

impl ShardMask {
    /// The set without shards.
    pub const EMPTY: Self = Self(0);

    /// Returns whether `shard` is in the set. A shard above 63 never is.
    pub fn contains(self, shard: ShardId) -> bool {
        self.0.checked_shr(shard.0.into()).is_some_and(|bits| bits & 1 == 1)
    }

    /// Adds `shard`, which must be below 64.
    pub fn insert(&mut self, shard: ShardId) {
        *self = *self | shard.into();
    }

    /// Removes `shard`, which must be below 64.
    pub fn remove(&mut self, shard: ShardId) {
        *self = *self - shard.into();
    }

    /// Returns whether the set holds no shard.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the number of shards in the set.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Iterates over the shards in ascending order.
    pub fn iter(self) -> impl Iterator<Item = ShardId> {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let shard = (bits != 0).then(|| ShardId(bits.trailing_zeros() as u8))?;
            bits &= bits - 1;
            Some(shard)
        })
    }
}

impl From<ShardId> for ShardMask {
    fn from(shard: ShardId) -> Self {
        Self(1u64.checked_shl(shard.0.into()).expect("shard must be below 64"))
    }
}

impl FromIterator<ShardId> for ShardMask {
    fn from_iter<I: IntoIterator<Item = ShardId>>(shards: I) -> Self {
        shards.into_iter().fold(Self::EMPTY, |mask, shard| mask | shard.into())
    }
}

impl BitOr for ShardMask {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for ShardMask {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ShardMask {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl CredentialId {
    /// The id that the members record for their own resets. No credential has it.
    pub const RECOVERY: Self = Self(0);
}
