//! A fact on which a decision rests, with the leaf since which it has held without interruption.
//!
//! That start leaf is
//!
//! - for a grant or a membership, its `added_index`;
//! - for a document's link in a chain, which is its parent or the lack of one, its restriction and its
//!   active status, the header's `link_index`;
//! - for a block or its absence, the record's `changed_index`, if there is a record;
//! - otherwise the object's version. An object without a version has never changed.
//!
//! The signers' time has no start. Nor has an unset `has_blocks`, which is never cleared.
//!
//! Before format version 5, a link starts at the later of the parent's `added_index` and the untrash
//! record, which only a [`Read::Access`] covers. A leaf of version 1 records neither a grant's index
//! nor an untrash. Its grants start at the version. Its untrashes precede every grant with an index,
//! because the format version never decreases along a log.

use freshledger_protocol::{ObjectKind, Read};

use super::records::PathEntry;
use crate::{BrokenVariant, ReadResult};

pub(crate) struct Witness<'a, Proof> {
    /// The start leaf on the shard of `record`, or `None` if the fact has always held.
    pub(crate) start_index: Option<u64>,
    pub(crate) record: &'a ReadResult<Proof>,
}

impl<'a, Proof> Witness<'a, Proof> {
    /// Returns the fact that the object of `record` has its present version.
    pub(crate) fn for_version(record: &'a ReadResult<Proof>) -> Self {
        Self { start_index: record.version(), record }
    }

    /// Returns the fact that `document` has its present parent, whatever its status is.
    pub(crate) fn for_parent(document: &'a ReadResult<Proof>) -> Self {
        Self { start_index: document.parent().map(|parent| parent.added_index), record: document }
    }

    pub(super) fn for_account(record: &'a ReadResult<Proof>) -> Self {
        let version = record.version().filter(|_| !BrokenVariant::IgnoredResumption.is_enabled());
        Self { start_index: version, record }
    }

    pub(super) fn for_entry(PathEntry { record, entry }: PathEntry<'a, Proof>) -> Self {
        let is_ignored = BrokenVariant::IgnoredEdgeStart.is_enabled()
            && entry.role.is_none()
            && !entry.principal.is_account();
        Self { start_index: entry.added_index.or(record.version()).filter(|_| !is_ignored), record }
    }

    pub(super) fn for_block(record: &'a ReadResult<Proof>) -> Self {
        let block = record.block().filter(|_| !BrokenVariant::IgnoredUnblockStart.is_enabled());
        Self { start_index: block.map(|block| block.changed_index), record }
    }

    /// Returns the fact that `document` has its present parent or none, is restricted as it is now, and
    /// is active if it is now.
    pub(crate) fn for_link(document: &'a ReadResult<Proof>) -> Self {
        let move_index = document.parent().map(|parent| parent.added_index);
        let untrash_index = match (document.get_extension(), document.read()) {
            _ if document.read().object().kind == ObjectKind::Group => None,
            // With a parent, `move_index` equals it.
            (Some(extension), _) => extension.link_index.filter(|_| move_index.is_none()),
            // No untrash of format version 1 follows an entry with an index, or the version.
            (None, Read::Access { .. }) => document.get_untrash_index().or_else(|| {
                document
                    .get_first_added_index()
                    .or(document.version())
                    .filter(|_| move_index.is_none())
            }),
            (None, _) => document.version(),
        };
        let untrash_index = untrash_index.filter(|_| !BrokenVariant::IgnoredUntrash.is_enabled());
        let move_index = move_index.filter(|_| !BrokenVariant::IgnoredMove.is_enabled());
        Self { start_index: untrash_index.max(move_index), record: document }
    }
}
