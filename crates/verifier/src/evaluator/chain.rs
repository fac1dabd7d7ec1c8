//! A document with its ancestors, as far as a check has read them.

use freshledger_protocol::limits::ANCESTORS_MAX;
use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus};
use smallvec::{SmallVec, smallvec};

use super::Witness;
use crate::{BrokenVariant, DenialReason, ReadResult};

/// What follows the last document of a [`Chain`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ChainEnd {
    /// It has no parent.
    Root,
    /// Its parent was not read yet.
    Unread(ObjectKey),
    /// Its parent is in the chain already, or is one too many.
    Invalid(DenialReason),
}

/// The checked object and its known ancestors. The index of each is its *depth*.
pub struct Chain<'a, Proof> {
    documents: SmallVec<[&'a ReadResult<Proof>; 4]>,
    /// What follows the last document.
    pub end: ChainEnd,
}

impl<'a, Proof> Chain<'a, Proof> {
    /// Follows the parents of `subject` through the results that `find_document` returns.
    pub fn new(
        subject: &'a ReadResult<Proof>,
        find_document: impl Fn(ObjectKey) -> Option<&'a ReadResult<Proof>>,
    ) -> Self {
        let mut chain = Self { documents: smallvec![subject], end: ChainEnd::Root };
        while chain.end == ChainEnd::Root
            && let Some(&parent) = chain.documents.last().and_then(|last| last.parent_key())
        {
            if chain.list_documents().any(|document| *document.read().object() == parent) {
                chain.end = ChainEnd::Invalid(DenialReason::ParentCycle);
            } else if chain.documents.len() > ANCESTORS_MAX {
                chain.end = ChainEnd::Invalid(DenialReason::ChainTooLong);
            } else if let Some(document) = find_document(parent) {
                chain.documents.push(document);
            } else {
                chain.end = ChainEnd::Unread(parent);
            }
        }
        if BrokenVariant::IgnoredCycle.is_enabled() && chain.find_denial().is_some() {
            chain.end = ChainEnd::Root;
        }
        chain
    }

    /// Returns the checked object.
    pub fn get_subject(&self) -> &'a ReadResult<Proof> {
        self.documents[0]
    }

    /// Lists the checked object, and then its ancestors.
    pub fn list_documents(&self) -> impl Iterator<Item = &'a ReadResult<Proof>> + Clone {
        self.documents.iter().copied()
    }

    /// Returns the id of the ancestor at `depth`, or `None` for the checked object.
    pub(crate) fn find_ancestor_id(&self, depth: usize) -> Option<&'a Identifier> {
        Some(&self.documents[depth.checked_sub(1)?].parent()?.document)
    }

    /// Returns why the chain denies all access, whatever its statuses and grants.
    pub(super) fn find_denial(&self) -> Option<DenialReason> {
        if let ChainEnd::Invalid(reason) = self.end { Some(reason) } else { None }
    }

    /// Returns the status that the document inherits, and the depth of the nearest one that has it.
    pub(crate) fn find_status(&self) -> (ObjectStatus, usize) {
        let find_depth = |status| {
            Some((status, self.list_documents().position(|document| document.status() == status)?))
        };
        find_depth(ObjectStatus::Deleted)
            .or_else(|| find_depth(ObjectStatus::Trashed))
            .filter(|(_, depth)| *depth == 0 || !BrokenVariant::UninheritedStatus.is_enabled())
            .unwrap_or_default()
    }

    /// Returns the nearest document with an expiry that its own result cannot judge.
    pub(super) fn find_untimed_document(&self) -> Option<ObjectKey> {
        Some(*self.list_documents().find(|document| document.lacks_time())?.read().object())
    }

    /// Lists what must have held at one instant for an inherited status or an invalid chain. An
    /// application may erase a document that a check reports as deleted.
    pub(crate) fn list_status_witnesses(&self) -> impl Iterator<Item = Witness<'a, Proof>> + Clone {
        let (link_count, status) = match (self.end, self.find_status().1) {
            (ChainEnd::Invalid(_), _) => (usize::MAX, None),
            (_, depth) => (depth, Some(Witness::for_record(self.documents[depth]))),
        };
        self.list_documents().take(link_count).map(Witness::for_link).chain(status)
    }
}
