//! What the ledger shows about the correctness of a reconciliation's lists.
//!
//! The new cursor claims that the application has seen every change before it. A wrong list would
//! make that false, so the cursor stays at its start unless the lists are plausible.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use freshledger_client::{Client, Error, SavedHeads};
use freshledger_protocol::{Assignment, Identifier, ObjectKey, ObjectStatus, ShardId, WriteBody};

use crate::{Change, RangeReader, list_leaf_ranges};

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
         which has changed after the cursor, or whose ancestor has",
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
    /// The log is too long to rule out [`Self::UnlistedDocument`].
    #[error(
        "the ledger has no record of {unknown_count} of the ids, and the {leaf_count} writes \
         that may concern them exceed the {SEARCHED_LEAF_COUNT_MAX} that are searched"
    )]
    UnsearchedWrites {
        /// The number of listed ids that the ledger has never seen.
        unknown_count: u64,
        /// The number of leaves after the cursor, and before it if a listed document has changed.
        leaf_count: u64,
    },
}

#[derive(Default)]
pub(crate) struct ListEvidence {
    pub(crate) is_assumed_complete: bool,
    pub(crate) has_empty_principal_list: bool,
    pub(crate) document_count: u64,
    pub(crate) unknown_count: u64,
    /// The listed documents that have changed after the cursor in any way, or whose ancestor has.
    pub(crate) changed_documents: HashSet<ObjectKey>,
    /// The result of the search for an unlisted document, once it has ended.
    search_result: Option<Result<(), IncompleteReconciliation>>,
}

impl ListEvidence {
    /// Stores the result of [`Self::check_unknown_ids`], if nothing else decides [`Self::check_completeness`].
    pub(crate) async fn search_unlisted_document(
        &mut self,
        client: &Client,
        cursor: &SavedHeads,
        target: &SavedHeads,
    ) -> Result<(), Error> {
        if self.check_completeness() != Err(IncompleteReconciliation::UnreadChanges) {
            return Ok(());
        }
        self.search_result = Some(self.check_unknown_ids(client, cursor, target).await?);
        Ok(())
    }

    /// If an id is unknown, searches the log for an unlisted document that has changed.
    ///
    /// It has its own change after `cursor`, or an ancestor has. If no such ancestor is unlisted, the
    /// path to it enters the list at one of `changed_documents`, by a move before `cursor`.
    pub(crate) async fn check_unknown_ids(
        &self,
        client: &Client,
        cursor: &SavedHeads,
        target: &SavedHeads,
    ) -> Result<Result<(), IncompleteReconciliation>, Error> {
        let unknown_count = self.unknown_count;
        let later = Vec::from_iter(list_leaf_ranges(cursor, target));
        if self.is_assumed_complete || unknown_count == 0 || later.is_empty() {
            return Ok(Ok(()));
        }
        if !client.may_read_log() {
            return Ok(Err(IncompleteReconciliation::UnreadableLog { unknown_count }));
        }
        let heads = cursor.heads().iter().filter(|_| !self.changed_documents.is_empty());
        let earlier = Vec::from_iter(heads.map(|head| (head.shard, 0..head.size)));
        let leaf_count = later.iter().chain(&earlier).map(|(_, it)| it.end - it.start).sum();
        if let Err(error) = self.check_search_length(leaf_count) {
            return Ok(Err(error));
        }
        let document = match self.find_unlisted_change(build_reader(client, later)).await? {
            None => self.find_unlisted_child(build_reader(client, earlier)).await?,
            document => document,
        };
        Ok(document.map_or(Ok(()), |document| {
            Err(IncompleteReconciliation::UnlistedDocument { unknown_count, document })
        }))
    }

    fn is_changed(&self, document: &Identifier) -> bool {
        self.changed_documents.contains(&ObjectKey::for_document(document))
    }

    /// Returns an unlisted document that a leaf of `reader`, after the cursor, has changed.
    async fn find_unlisted_change(
        &self,
        mut reader: RangeReader,
    ) -> Result<Option<Identifier>, Error> {
        while let Some((_, changes)) = reader.read_changes().await? {
            let changes = changes.iter().filter(|change| !is_first_deletion(change));
            let mut writes = changes.filter_map(find_document_write);
            if let Some((document, _)) = writes.find(|(it, _)| !self.is_changed(it)) {
                return Ok(Some(document.clone()));
            }
        }
        Ok(None)
    }

    /// Returns an unlisted document whose parent is a changed one after the leaves of `reader`.
    async fn find_unlisted_child(
        &self,
        mut reader: RangeReader,
    ) -> Result<Option<Identifier>, Error> {
        let mut children = BTreeSet::new();
        while let Some((_, changes)) = reader.read_changes().await? {
            for (document, body) in changes.iter().filter_map(find_document_write) {
                for assignment in body.list_assignments() {
                    match assignment {
                        Assignment::Parent(Some(parent), _)
                            if self.is_changed(&parent.document) && !self.is_changed(document) =>
                        {
                            children.insert(document.clone())
                        }
                        Assignment::Parent(..) | Assignment::Status(ObjectStatus::Deleted) => {
                            children.remove(document)
                        }
                        _ => continue,
                    };
                }
            }
        }
        Ok(children.pop_first())
    }

    fn check_search_length(&self, leaf_count: u64) -> Result<(), IncompleteReconciliation> {
        let unknown_count = self.unknown_count;
        if leaf_count > SEARCHED_LEAF_COUNT_MAX {
            return Err(IncompleteReconciliation::UnsearchedWrites { unknown_count, leaf_count });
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

fn build_reader(client: &Client, ranges: Vec<(ShardId, Range<u64>)>) -> RangeReader {
    let mut reader = RangeReader::new(client);
    ranges.into_iter().for_each(|(shard, range)| reader.add_range(shard, range));
    reader
}

/// Returns whether `change` deletes an object that had no record. No cursor hides a deletion.
fn is_first_deletion(change: &Change) -> bool {
    let mut assignments =
        change.get_effective_write().into_iter().flat_map(WriteBody::list_assignments);
    change.leaf.previous_leaf_index().is_none()
        && assignments.any(|it| matches!(it, Assignment::Status(ObjectStatus::Deleted)))
}

/// Returns the document that `change` has changed, and the write.
fn find_document_write(change: &Change) -> Option<(&Identifier, &WriteBody)> {
    let body @ WriteBody::Document { document, .. } = change.get_effective_write()? else {
        return None;
    };
    Some((document, body))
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
