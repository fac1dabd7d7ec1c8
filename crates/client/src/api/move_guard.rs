//! Refuses a move out of or into a deleted folder, before each of its attempts (R8).
//!
//! An attempt's base is not after the read of its document, so the ledger rejects it if another move
//! precedes it. No write has a condition on another document, so a deletion between the reads and the
//! attempt's leaf goes unnoticed. `journal/final-deletions.md` has the design that closes that race.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{
    Assignment, Identifier, InputError, ObjectKey, ObjectStatus, Read, WriteBody,
};
use freshledger_verifier::PendingWrite;

use super::parents::{AncestorHeaders, find_move};
use super::write_conditions::ConditionResults;
use crate::Error;
use crate::call::CallContext;

/// Which moves a deleted ancestor prevents.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum DeletionPolicy {
    /// Every move of a document that has a deleted ancestor, or would get one.
    #[default]
    RefuseAll,
    /// Only a move that would revive its document. A move into a deleted folder deletes it.
    RefuseRevival,
    /// None. It needs an admin's credential, and is for the steps after a restore.
    Override,
}

/// Guards the moves of one shard's queue.
pub(super) struct MoveGuard {
    policy: DeletionPolicy,
    /// The documents that an earlier round of reads has shown as deleted.
    deleted_documents: BTreeSet<Identifier>,
    /// The error of each cell, by index, that a read has waited for in vain. No later read does.
    cell_errors: BTreeMap<usize, Error>,
}

enum MoveDecision {
    Permitted,
    Refused(Error),
    /// The chain ends in a deleted document, but may have left it before the deletion.
    Unconfirmed,
}

impl MoveGuard {
    pub(super) fn new(policy: DeletionPolicy) -> Self {
        Self { policy, deleted_documents: BTreeSet::new(), cell_errors: BTreeMap::new() }
    }

    /// Returns whether [`Self::remove_refused_moves`] has anything to read for `chunk`.
    pub(super) fn is_needed(&self, chunk: &[PendingWrite]) -> bool {
        self.policy != DeletionPolicy::Override
            && chunk.iter().any(|pending| find_guarded_move(pending.body()).is_some())
    }

    /// Keeps the writes of `chunk` that may be attempted now. All are for one shard. The result's
    /// `fresh_size` is the highest base for them. Each round of reads gets `build_context`'s deadline.
    pub(super) async fn remove_refused_moves<'a>(
        &mut self,
        build_context: impl Fn() -> CallContext<'a>,
        chunk: &mut Vec<PendingWrite>,
    ) -> ConditionResults {
        let mut errors = Vec::new();
        loop {
            let list_moves = || chunk.iter().filter_map(|it| find_guarded_move(it.body()));
            let ids = list_moves().flat_map(|(id, parent)| [Some(id), parent]).flatten();
            let (context, error_count) = (build_context(), self.cell_errors.len());
            let headers =
                context.read_whole_chains(ids.cloned().collect(), &self.cell_errors).await;
            let documents = list_moves().filter_map(|(id, _)| headers[id].as_ref().ok());
            let fresh_size = documents.map(|header| header.size()).min();
            let mut is_confirmed = true;
            chunk.retain(|pending| match self.decide_move(&headers, pending.body()) {
                MoveDecision::Permitted => true,
                MoveDecision::Unconfirmed => {
                    is_confirmed = false;
                    true
                }
                MoveDecision::Refused(error) => {
                    errors.push((pending.index(), error));
                    false
                }
            });
            self.record_headers(context, headers);
            // The other reads have aged while a failed one was awaited.
            if is_confirmed && self.cell_errors.len() == error_count {
                return ConditionResults { errors, fresh_size };
            }
        }
    }

    fn record_headers(&mut self, context: CallContext<'_>, headers: AncestorHeaders) {
        for (id, header) in headers {
            match header {
                Ok(header) if header.status() == ObjectStatus::Deleted => {
                    self.deleted_documents.insert(id);
                }
                Err(error @ Error::Unavailable(_))
                    if context.runtime.get_time() >= context.deadline =>
                {
                    let read = Read::Header { object: ObjectKey::for_document(&id) };
                    self.cell_errors.entry(context.find_cell_index(&read)).or_insert(error);
                }
                _ => {}
            }
        }
    }

    fn decide_move(&self, headers: &AncestorHeaders, body: &WriteBody) -> MoveDecision {
        let Some((document, parent)) = find_guarded_move(body) else {
            return MoveDecision::Permitted;
        };
        let find_root =
            |first: Option<_>| first.map_or(Ok(None), |it| find_deleted_root(headers, it));
        let (old_root, new_root) = match (find_root(Some(document)), find_root(parent)) {
            // The ledger rejects every write to a deleted document.
            (Ok(Some(root)), _) if root == document => return MoveDecision::Permitted,
            (Ok(old_root), Ok(new_root)) => (old_root, new_root),
            (Err(error), other) | (other, Err(error)) => {
                return MoveDecision::Refused(error.keep_more_severe(other.err()));
            }
        };
        let (field, subject, root) = match (old_root, new_root.zip(parent)) {
            (None, None) => return MoveDecision::Permitted,
            (_, Some(_)) if self.policy == DeletionPolicy::RefuseRevival => {
                return MoveDecision::Permitted;
            }
            (Some(root), _) => ("document", document, root),
            (None, Some((root, parent))) => ("parent", parent, root),
        };
        let cause = match root == subject {
            true => String::new(),
            // A chain is no snapshot. It proves the deletion only if its reads began after that.
            false if !self.deleted_documents.contains(root) => return MoveDecision::Unconfirmed,
            false => format!(" with its ancestor {:?}", root.as_str()),
        };
        let subject = subject.as_str();
        let reason = format!("nothing was written: {subject:?} is deleted{cause}, which is final");
        MoveDecision::Refused(InputError::new(field, reason).into())
    }
}

/// Returns the move in `body`, unless the same write deletes its document.
pub(super) fn find_guarded_move(body: &WriteBody) -> Option<(&Identifier, Option<&Identifier>)> {
    find_move(body).filter(|_| find_deleted_document(body).is_none())
}

/// Returns the document that `body` deletes.
pub(super) fn find_deleted_document(body: &WriteBody) -> Option<&Identifier> {
    let WriteBody::Document { document, .. } = body else { return None };
    let is_deletion = |it| matches!(it, Assignment::Status(ObjectStatus::Deleted));
    body.list_assignments().any(is_deletion).then_some(document)
}

/// Returns the deleted document in the chain of `first`. It has no parent, so it is the last.
fn find_deleted_root<'a>(
    headers: &'a AncestorHeaders,
    first: &'a Identifier,
) -> Result<Option<&'a Identifier>, Error> {
    let (mut id, mut visited) = (first, BTreeSet::new());
    while visited.insert(id) {
        let header = headers[id].as_ref().map_err(Error::clone)?;
        match header.parent() {
            Some(parent) => id = &parent.document,
            None => return Ok((header.status() == ObjectStatus::Deleted).then_some(id)),
        }
    }
    Ok(None)
}
