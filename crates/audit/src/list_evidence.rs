//! What the ledger shows about the correctness of a reconciliation's lists.
//!
//! The new cursor claims that the application has seen every change before it. A wrong list would
//! make that false, so the cursor stays at its start unless the lists are plausible.

use std::collections::HashSet;

use freshledger_client::{Client, Error, SavedHeads};
use freshledger_protocol::{Identifier, LeafContent, ObjectKey, WriteBody};

use crate::{RangeReader, get_cursor_size, list_leaf_ranges};

/// The most leaves that are searched for a document which an unknown id may stand for: a few seconds.
const SEARCHED_LEAF_COUNT_MAX: u64 = 1 << 22;

/// Why a reconciliation's cursor has not advanced.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum IncompleteReconciliation {
    /// There was no cursor to start from, or some documents, groups or accounts are unread.
    #[error("not every change after the backup's cursor has been read")]
    UnreadChanges,
    /// The list was empty, as after a failed export.
    #[error("the list holds no document")]
    EmptyList,
    /// The list of groups and accounts was empty, as after a failed export.
    #[error("the list of principals holds no group or account")]
    EmptyPrincipalList,
    /// The list probably holds another column, or ids in another format.
    #[error("the ledger has no record of any of the {unknown_count} ids")]
    NoKnownDocument {
        /// The number of ids in the list.
        unknown_count: u64,
    },
    /// An unknown id may be a damaged form of an unlisted document, whose change would be skipped.
    #[error(
        "the ledger has no record of {unknown_count} of the ids, and the list lacks {:?}, \
         which was written both before and after the cursor",
        document.as_str()
    )]
    UnlistedDocument {
        /// The number of listed ids that the ledger has never seen.
        unknown_count: u64,
        /// The first such unlisted document.
        document: Identifier,
    },
    /// The credential may not read the log, which would rule out [`Self::UnlistedDocument`].
    #[error(
        "the ledger has no record of {unknown_count} of the ids, and the role checker cannot \
         search the log for their documents"
    )]
    UnreadableLog {
        /// The number of listed ids that the ledger has never seen.
        unknown_count: u64,
    },
    /// The cursor is too old to rule out [`Self::UnlistedDocument`].
    #[error(
        "the ledger has no record of {unknown_count} of the ids, and the {leaf_count} writes \
         after the cursor exceed the {SEARCHED_LEAF_COUNT_MAX} that are searched for their documents"
    )]
    UnsearchedWrites {
        /// The number of listed ids that the ledger has never seen.
        unknown_count: u64,
        /// The number of leaves after the cursor.
        leaf_count: u64,
    },
}

#[derive(Default)]
pub(crate) struct ListEvidence {
    pub(crate) is_assumed_complete: bool,
    pub(crate) has_empty_principal_list: bool,
    pub(crate) document_count: u64,
    pub(crate) unknown_count: u64,
    /// The listed documents that have a leaf after the cursor.
    pub(crate) written_documents: HashSet<ObjectKey>,
    /// The result of the search for an unlisted document, once it has ended.
    search_result: Option<Result<(), IncompleteReconciliation>>,
}

impl ListEvidence {
    /// Looks between `cursor` and `target` for an unlisted document that also has an earlier leaf,
    /// if nothing else decides [`Self::check_completeness`].
    pub(crate) async fn search_unlisted_document(
        &mut self,
        client: &Client,
        cursor: &SavedHeads,
        target: &SavedHeads,
    ) -> Result<(), Error> {
        if self.check_completeness() != Err(IncompleteReconciliation::UnreadChanges) {
            return Ok(());
        }
        let leaf_count = list_leaf_ranges(cursor, target).map(|(_, it)| it.end - it.start).sum();
        let mut result = match leaf_count == 0 || client.may_read_log() {
            true => self.check_search_length(leaf_count),
            false => {
                Err(IncompleteReconciliation::UnreadableLog { unknown_count: self.unknown_count })
            }
        };
        let mut reader = RangeReader::new(client);
        list_leaf_ranges(cursor, target).for_each(|(shard, range)| reader.add_range(shard, range));
        while result.is_ok()
            && let Some((shard, changes)) = reader.read_changes().await?
        {
            let cursor_size = get_cursor_size(cursor, shard);
            result = changes
                .into_iter()
                .try_for_each(|it| self.check_leaf(it.leaf.content, cursor_size));
        }
        self.search_result = Some(result);
        Ok(())
    }

    fn check_search_length(&self, leaf_count: u64) -> Result<(), IncompleteReconciliation> {
        let unknown_count = self.unknown_count;
        if leaf_count > SEARCHED_LEAF_COUNT_MAX {
            return Err(IncompleteReconciliation::UnsearchedWrites { unknown_count, leaf_count });
        }
        Ok(())
    }

    fn check_leaf(
        &self,
        leaf: LeafContent,
        cursor_size: u64,
    ) -> Result<(), IncompleteReconciliation> {
        if let LeafContent::Write { write, previous_leaf_index: Some(previous), .. } = leaf
            && let WriteBody::Document { document, .. } = write.body
            && previous < cursor_size
            && !self.written_documents.contains(&ObjectKey::for_document(&document))
        {
            let unknown_count = self.unknown_count;
            return Err(IncompleteReconciliation::UnlistedDocument { unknown_count, document });
        }
        Ok(())
    }

    pub(crate) fn check_completeness(&self) -> Result<(), IncompleteReconciliation> {
        let Self { document_count, unknown_count, .. } = *self;
        if self.is_assumed_complete {
            Ok(())
        } else if document_count == 0 {
            Err(IncompleteReconciliation::EmptyList)
        } else if self.has_empty_principal_list {
            Err(IncompleteReconciliation::EmptyPrincipalList)
        } else if unknown_count == document_count {
            Err(IncompleteReconciliation::NoKnownDocument { unknown_count })
        } else if unknown_count > 0 {
            self.search_result.clone().unwrap_or(Err(IncompleteReconciliation::UnreadChanges))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_id_keeps_the_cursor_unless_the_whole_log_was_searched() {
        let mut list = ListEvidence { document_count: 2, unknown_count: 1, ..Default::default() };
        assert_eq!(list.check_completeness(), Err(IncompleteReconciliation::UnreadChanges));
        for (leaf_count, is_complete) in [(1 << 22, true), ((1 << 22) + 1, false)] {
            list.search_result = Some(list.check_search_length(leaf_count));
            assert_eq!(list.check_completeness().is_ok(), is_complete);
        }
    }
}
