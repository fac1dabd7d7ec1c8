//! Proves that records from different reads all held at one instant.
//!
//! Each shard is linearizable: its leaves take effect one at a time, and a read returns a head that
//! was current at some instant between the sending of its nonce and its delivery. Call that the
//! read's instant. It lies within the call. Parallel reads have different instants in an unknown
//! order, even under one nonce and one certificate.
//!
//! A proven record held without interruption in the interval from its start leaf to its read's
//! instant. The start leaf is
//!
//! - for a grant or a membership, its `added_index`;
//! - for a document's link in a chain, which is its parent or the lack of one, and its active status,
//!   the later of the parent's `added_index` and the last leaf that untrashed it or cleared its parent;
//! - otherwise the object's version. An object without a version has never changed.
//!
//! An account that a complete filter does not mark was active until that read's instant, so its
//! interval has no start either. Nor has that of the signers' time.
//!
//! A leaf of format version 1 records neither a grant's index nor an untrash. Its grants start at
//! the version. Its untrashes precede every grant with an index, because the format version never
//! decreases along a log.
//!
//! A record's interval starts before another read's instant if its start leaf is
//!
//! - below a head that the client had accepted before it sent that read's nonce, or
//! - below a quorum size that it had received by then, as [`crate::attested_sizes`] proves, or
//! - on that read's shard, and below that read's head.
//!
//! A mark is also a result at every other head whose filter has the same hash. The account's interval
//! then lasts until that read's instant too, which follows the start of each record of that read.
//!
//! If this is true of every ordered pair in a set of records, then the latest start precedes the
//! earliest of the reads' instants. All the records held at that instant.
//!
//! Otherwise, repeat each read whose instant may precede a start. The client has by then accepted a
//! head above every start leaf, so the set passes unless a repeated read returns a new start leaf.

use freshledger_protocol::{Entry, Read};

use crate::{BrokenVariant, ProvenRead};

/// The time from a start leaf to the instant of a read.
#[derive(Clone, Copy)]
pub(crate) struct Interval<'a> {
    /// `None` if the interval starts before the first leaf.
    pub(crate) start_index: Option<u64>,
    record: &'a ProvenRead,
}

impl<'a> Interval<'a> {
    /// Returns the interval of the membership that `record` proves, or else of its object's version.
    pub(crate) fn for_record(record: &'a ProvenRead) -> Self {
        let start_index = match (record.read(), record.entries()) {
            (Read::Entry { .. }, [entry]) => entry.added_index.or(record.version()),
            (Read::Header { .. }, _) if BrokenVariant::IgnoredResumption.is_enabled() => None,
            _ => record.version(),
        };
        Self { start_index, record }
    }

    /// Returns the part of [`Self::for_link`] in which `document` had `grant`.
    pub(crate) fn for_grant(document: &'a ProvenRead, grant: &Entry) -> Self {
        let link = Self::for_link(document);
        Self { start_index: grant.added_index.or(document.version()).max(link.start_index), ..link }
    }

    /// Returns an interval in which `document` had its present parent or none, and was active if it
    /// is now.
    pub(crate) fn for_link(document: &'a ProvenRead) -> Self {
        // No untrash of format version 1 follows an entry with an index, or the version.
        let bound_old_untrash = || {
            if document.parent().is_some() {
                return None;
            }
            let indexes = document.entries().iter().filter_map(|entry| entry.added_index);
            indexes.min().or(document.version())
        };
        let untrash_index = (document.untrash_index().or_else(bound_old_untrash))
            .filter(|_| !BrokenVariant::IgnoredUntrash.is_enabled());
        let parent = document.parent().filter(|_| !BrokenVariant::IgnoredMove.is_enabled());
        Self { start_index: untrash_index.max(parent.map(|it| it.added_index)), record: document }
    }

    /// Returns whether this interval is proven to start before the instant of `read`.
    fn starts_before(&self, read: &ProvenRead) -> bool {
        let shard = self.record.shard();
        self.start_index.is_none_or(|start_index| match shard == read.shard() {
            true => start_index < read.size(),
            false => {
                read.is_mark_at_head_of(self.record)
                    || read.request_start().follows_leaf(shard, start_index)
            }
        })
    }
}

/// Lists the reads of those `intervals` that may end before another one starts. If there is none,
/// all `intervals` contain one instant.
pub(crate) fn list_reads_to_repeat<'a>(
    intervals: impl Iterator<Item = Interval<'a>> + Clone,
) -> impl Iterator<Item = &'a Read> {
    let others = intervals.clone();
    intervals
        .filter(move |interval| !others.clone().all(|other| other.starts_before(interval.record)))
        .map(|interval| interval.record.read())
}
