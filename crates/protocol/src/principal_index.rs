//! The principal index: a shard's changed groups and accounts, in order of version.
//!
//! It is stored as a group without an id, so a [`Read::List`] proves every change after a cursor.
//! `docs/reference/formats.md` describes its rules.

use crate::{Entry, EntryPosition, Header, ObjectKey, ObjectKind, ObjectStatus, Principal, Read};

/// The index's key on every shard. No id is known to have this digest. Among the groups, the index
/// adds no hash to the proofs of documents and accounts.
pub const OBJECT: ObjectKey = ObjectKey { kind: ObjectKind::Group, digest: [0xff; 32] };

/// Returns the position of the entry for the object whose version is `version`.
pub fn compute_position(version: u64) -> EntryPosition {
    let mut position = EntryPosition::FIRST;
    position.digest[..size_of::<u64>()].copy_from_slice(&version.to_be_bytes());
    position
}

/// Returns the read of the first `limit` entries whose version is at least `first_version`.
pub fn build_read(first_version: u64, limit: u32) -> Read {
    Read::List { object: OBJECT, start: compute_position(first_version), limit }
}

/// Returns the header of an index that holds every object whose version is at least `first_version`.
pub fn build_header(first_version: u64) -> Header {
    Header {
        status: ObjectStatus::Active,
        last_leaf_index: first_version,
        version: None,
        parent: None,
        extension: None,
    }
}

/// Returns the `first_version` that [`build_header`] stored in `header`.
pub fn get_first_version(header: &Header) -> u64 {
    header.last_leaf_index
}

/// Returns the entry of an object. Without `principal`, only the leaf at `version` names the object.
pub fn build_entry(version: u64, principal: Option<Principal>) -> Entry {
    let principal = principal.unwrap_or(Principal::Anyone);
    Entry { principal, role: None, added_index: Some(version), expires_at: None }
}

/// Returns the arguments of [`build_entry`], or `None` if `entry` has no version.
pub fn parse_entry(entry: Entry) -> Option<(u64, Option<Principal>)> {
    Some((entry.added_index?, Some(entry.principal).filter(|it| *it != Principal::Anyone)))
}
