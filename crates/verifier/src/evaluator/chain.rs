//! A document with its ancestors, as far as a check has read them.

use freshledger_protocol::limits::{ANCESTORS_MAX, OLD_ANCESTORS_MAX};
use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Read, Role};
use smallvec::{SmallVec, smallvec};

use super::Query;
use super::records::Records;
use crate::{BrokenVariant, DenialReason, INHERITED_STATUSES, ReadResult};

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
            let is_new_format = chain.list_documents().any(|it| it.get_extension().is_some());
            let ancestor_count_max = if is_new_format { ANCESTORS_MAX } else { OLD_ANCESTORS_MAX };
            if chain.list_documents().any(|document| *document.read().object() == parent) {
                chain.end = ChainEnd::Invalid(DenialReason::ParentCycle);
            } else if chain.documents.len() > ancestor_count_max {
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

    /// Like [`Self::new`]. It takes the header of each document from its [`Read::Access`] if possible.
    pub(super) fn from_records(
        records: &Records<'a, '_, Proof>,
        subject: &'a ReadResult<Proof>,
    ) -> Self {
        // A deletion drops the blocks, so a later read of one proves nothing but that deletion.
        let apply_deletion = |document: &'a ReadResult<Proof>| {
            let read = records.query.build_block_read(document);
            read.and_then(|read| records.find_result(&read))
                .filter(|block| block.status() == ObjectStatus::Deleted)
                .filter(|_| !BrokenVariant::AbsentBlockOfDeletedDocument.is_enabled())
                .unwrap_or(document)
        };
        let find_access = |object| records.find_result(&records.query.build_access_read(object));
        let subject = find_access(*subject.read().object())
            .filter(|_| records.query.is_for_document())
            .unwrap_or(subject);
        Self::new(apply_deletion(subject), |object| {
            let document =
                find_access(object).or_else(|| records.find_result(&Read::Header { object }));
            document.map(apply_deletion)
        })
    }

    /// Returns the checked object.
    pub fn get_subject(&self) -> &'a ReadResult<Proof> {
        self.documents[0]
    }

    /// Lists the checked object, and then its ancestors.
    pub fn list_documents(&self) -> impl Iterator<Item = &'a ReadResult<Proof>> + Clone {
        self.documents.iter().copied()
    }

    /// Lists the documents whose grants count: up to and including the first restricted one.
    pub(super) fn list_granting_documents(&self) -> impl Iterator<Item = &'a ReadResult<Proof>> {
        self.list_documents().take(self.find_restriction().map_or(usize::MAX, |depth| depth + 1))
    }

    fn find_restriction(&self) -> Option<usize> {
        (self.list_documents().position(|it| it.get_extension().is_some_and(|it| it.is_restricted)))
            .filter(|_| !BrokenVariant::IgnoredRestriction.is_enabled())
    }

    /// Returns the read of an unread parent: only its header, if its grants cannot change `role`.
    pub(super) fn find_missing_read(&self, query: &Query, role: Option<Role>) -> Option<Read> {
        let ChainEnd::Unread(object) = self.end else { return None };
        let is_sufficient = query.goals.sufficient_role.is_some() && role.is_some();
        // Before format version 5, a header starts at its version, so two busy ones could starve a check.
        let is_new_format = self.list_documents().any(|it| it.get_extension().is_some());
        Some(match is_new_format && (is_sufficient || self.find_restriction().is_some()) {
            true => Read::Header { object },
            false => query.build_access_read(object),
        })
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
        (INHERITED_STATUSES.into_iter().find_map(find_depth))
            .filter(|(_, depth)| *depth == 0 || !BrokenVariant::UninheritedStatus.is_enabled())
            .unwrap_or_default()
    }
}
