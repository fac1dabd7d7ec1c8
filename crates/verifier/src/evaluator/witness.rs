//! A fact on which a decision rests, with the leaf since which it has held without interruption.
//!
//! That start leaf is
//!
//! - for a grant or a membership, its `added_index`;
//! - for a document's link in a chain, which is its parent or the lack of one, and its active status,
//!   the later of the parent's `added_index` and the last leaf that untrashed it or cleared its parent;
//! - otherwise the object's version. An object without a version has never changed.
//!
//! The signers' time has no start.
//!
//! A leaf of format version 1 records neither a grant's index nor an untrash. Its grants start at
//! the version. Its untrashes precede every grant with an index, because the format version never
//! decreases along a log.

use freshledger_protocol::{Entry, Read};

use crate::{BrokenVariant, ReadResult};

pub(crate) struct Witness<'a, Proof> {
    /// The start leaf on the shard of `record`, or `None` if the fact has always held.
    pub(crate) start_index: Option<u64>,
    pub(crate) record: &'a ReadResult<Proof>,
}

// A derived implementation would require `Proof: Clone`.
impl<Proof> Clone for Witness<'_, Proof> {
    fn clone(&self) -> Self {
        Self { ..*self }
    }
}

impl<'a, Proof> Witness<'a, Proof> {
    /// Returns the fact of the membership in `record`, or else of its object's version.
    pub(super) fn for_record(record: &'a ReadResult<Proof>) -> Self {
        let start_index = match (record.read(), record.entries()) {
            (Read::Entry { .. }, [entry]) => entry.added_index.or(record.version()),
            (Read::Header { .. }, _) if BrokenVariant::IgnoredResumption.is_enabled() => None,
            _ => record.version(),
        };
        Self { start_index, record }
    }

    /// Returns the fact of [`Self::for_link`] together with `grant`.
    pub(super) fn for_grant(document: &'a ReadResult<Proof>, grant: &Entry) -> Self {
        let link = Self::for_link(document);
        Self { start_index: grant.added_index.or(document.version()).max(link.start_index), ..link }
    }

    /// Returns the fact that `document` has its present parent or none, and is active if it is now.
    pub(super) fn for_link(document: &'a ReadResult<Proof>) -> Self {
        // No untrash of format version 1 follows an entry with an index, or the version.
        let bound_old_untrash = || match document.parent() {
            Some(_) => None,
            None => document.get_first_added_index().or(document.version()),
        };
        let untrash_index = (document.get_untrash_index().or_else(bound_old_untrash))
            .filter(|_| !BrokenVariant::IgnoredUntrash.is_enabled());
        let parent = document.parent().filter(|_| !BrokenVariant::IgnoredMove.is_enabled());
        Self { start_index: untrash_index.max(parent.map(|it| it.added_index)), record: document }
    }
}
