//! A document with its ancestors, as far as a check has read them.

use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus};

use crate::interval::Interval;
use crate::{BrokenVariant, DenialReason, ProvenRead};

/// What follows the last document of a [`Chain`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChainEnd {
    /// It has no parent.
    Root,
    /// Its parent was not read yet.
    Unread(ObjectKey),
    /// Its parent is in the chain already, or is one too many.
    Invalid(DenialReason),
}

#[derive(Clone)]
pub(crate) struct Chain<'a> {
    pub(crate) document: &'a ProvenRead,
    /// Nearest first. The ancestor at index `n` has the depth `n + 1`.
    ancestors: Vec<&'a ProvenRead>,
    pub(crate) end: ChainEnd,
}

impl<'a> Chain<'a> {
    /// Follows the parents of `document` through the reads that `find_read` returns.
    pub(crate) fn new(
        document: &'a ProvenRead,
        find_read: impl Fn(&ObjectKey) -> Option<&'a ProvenRead>,
    ) -> Self {
        let mut chain = Self { document, ancestors: Vec::new(), end: ChainEnd::Root };
        while chain.end == ChainEnd::Root
            && let Some(&parent) = chain.get_document(chain.ancestors.len()).parent_key()
        {
            if chain.list_documents().any(|read| *read.read().object() == parent) {
                chain.end = ChainEnd::Invalid(DenialReason::ParentCycle);
            } else if chain.ancestors.len() == ANCESTORS_MAX {
                chain.end = ChainEnd::Invalid(DenialReason::ChainTooLong);
            } else if let Some(read) = find_read(&parent) {
                chain.ancestors.push(read);
            } else {
                chain.end = ChainEnd::Unread(parent);
            }
        }
        if BrokenVariant::IgnoredCycle.is_enabled() && matches!(chain.end, ChainEnd::Invalid(_)) {
            chain.end = ChainEnd::Root;
        }
        chain
    }

    /// Lists the document, and then its ancestors.
    pub(crate) fn list_documents(&self) -> impl Iterator<Item = &'a ProvenRead> + Clone {
        [self.document].into_iter().chain(self.ancestors.iter().copied())
    }

    pub(crate) fn get_document(&self, depth: usize) -> &'a ProvenRead {
        depth.checked_sub(1).map_or(self.document, |index| self.ancestors[index])
    }

    /// Returns the id of the ancestor at `depth`, or `None` for the document itself.
    pub(crate) fn find_ancestor_id(&self, depth: usize) -> Option<&'a Identifier> {
        Some(&self.get_document(depth.checked_sub(1)?).parent()?.document)
    }

    /// Returns the status that the document inherits, and the depth of the nearest one that has it.
    pub(crate) fn find_status(&self) -> (ObjectStatus, usize) {
        let find_depth = |status| {
            Some((status, self.list_documents().position(|read| read.status() == status)?))
        };
        find_depth(ObjectStatus::Deleted)
            .or_else(|| find_depth(ObjectStatus::Trashed))
            .filter(|(_, depth)| *depth == 0 || !BrokenVariant::UninheritedStatus.is_enabled())
            .unwrap_or_default()
    }

    /// Lists what must have held at one instant for an inherited status or an invalid chain. An
    /// application may erase a document that a check reports as deleted.
    pub(crate) fn list_status_intervals(&self) -> impl Iterator<Item = Interval<'a>> + Clone {
        let (link_count, status) = match (self.end, self.find_status().1) {
            (ChainEnd::Invalid(_), _) => (usize::MAX, None),
            (_, depth) => (depth, Some(Interval::for_record(self.get_document(depth)))),
        };
        self.list_documents().take(link_count).map(Interval::for_link).chain(status)
    }
}
