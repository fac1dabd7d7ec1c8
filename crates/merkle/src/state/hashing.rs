//! The hash definition of the state tree.

use sha2::{Digest, Sha256};

use super::{Key, Prefix};
use crate::Hash;

/// The root of a tree without records.
pub const EMPTY_ROOT: Hash = [0; 32];

// RFC 6962 uses 0x00 and 0x01, so no state node has the hash of a log node.
const LEAF_TAG: u8 = 0x02;
const BRANCH_TAG: u8 = 0x03;

pub(super) fn hash_leaf(key: &Key, value: &[u8]) -> Hash {
    Sha256::new().chain_update([LEAF_TAG]).chain_update(key).chain_update(value).finalize().into()
}

/// The hash commits to `prefix`, so one branch proves that every key outside it is absent.
pub(super) fn hash_branch(prefix: &Prefix, child_hashes: &[Hash; 2]) -> Hash {
    Sha256::new()
        .chain_update([BRANCH_TAG])
        .chain_update(prefix.bit_count().to_le_bytes())
        .chain_update(prefix.as_bytes())
        .chain_update(child_hashes.as_flattened())
        .finalize()
        .into()
}
