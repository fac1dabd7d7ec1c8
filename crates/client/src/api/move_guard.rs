//! Before each attempt of a move, refuses one out of or into a deleted folder (R8), and gives it the
//! restriction that it keeps.
//!
//! An attempt's base is not after the read of its document, so the ledger rejects it if another move or
//! restriction precedes it. Its [departure records](super::departures) exclude a deletion after the reads.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{
    Edge, Identifier, InputError, ObjectKey, ObjectStatus, Parent, ShardId,
};
use freshledger_verifier::PendingWrite;

use super::chain_reads::{AncestorHeaders, ChainReader, KnownChains};
use super::deletion_filter::DeletionFilter;
use super::departures::Departure;
use super::write_bodies::find_guarded_move;
use crate::call::CallContext;
use crate::shard_growth::RECENT_BASE_AGE;
use crate::{DeletionPolicy, Error, Unavailable};

/// Guards the moves of one shard's queue.
pub(super) struct MoveGuard<'k> {
    policy: DeletionPolicy,
    /// For the first round of reads only. The queue's writes may change the chains.
    known_chains: Option<&'k KnownChains>,
    /// The documents that an earlier round of reads has shown as deleted.
    deleted_documents: BTreeSet<Identifier>,
}

/// The result of [`MoveGuard::guard_moves`].
#[derive(Default)]
pub(super) struct GuardedMoves {
    /// The error of each write that was removed from the chunk, by its index.
    pub(super) errors: BTreeMap<usize, Error>,
    /// The highest base for the other moves.
    pub(super) size: Option<u64>,
    /// The records that they need, by their indexes.
    pub(super) departures: BTreeMap<usize, Departure>,
    /// The links to the parents that they leave, by their indexes.
    pub(super) left_links: BTreeMap<usize, Edge>,
    /// The moves that the ledger will reject for their `if_version`. They need no records.
    pub(super) mismatched_indexes: BTreeSet<usize>,
}

impl GuardedMoves {
    /// Adds the permitted move `pending`, whose document is among `headers`.
    fn add_move(
        &mut self,
        pending: &mut PendingWrite,
        headers: &AncestorHeaders,
        departure: Option<Departure>,
        temporarily_restricted: &BTreeSet<Identifier>,
    ) {
        let (child, new_parent) = find_guarded_move(pending.body()).expect("the write is a move");
        let read = headers[child].as_ref().expect("a permitted move has read its document");
        self.size = self.size.into_iter().chain([read.size()]).min();
        if let Some(Parent { document, .. }) =
            read.parent().filter(|it| new_parent != Some(&it.document))
        {
            let link = Edge::Child { child: child.clone(), parent: document.clone() };
            self.left_links.insert(pending.index(), link);
        }
        if pending.has_outdated_version(read.header()) {
            self.mismatched_indexes.insert(pending.index());
        } else {
            self.departures.extend(departure.map(|it| (pending.index(), it)));
        }
        let header = read.header().filter(|_| !temporarily_restricted.contains(child));
        pending.keep_restriction(header);
    }
}

enum MoveDecision {
    /// It holds the records that the move needs.
    Permitted(Option<Departure>),
    Refused(Error),
    /// The chain ends in a deleted document, but may have left it before the deletion.
    Unconfirmed,
}

impl<'k> MoveGuard<'k> {
    pub(super) fn new(policy: DeletionPolicy, known_chains: Option<&'k KnownChains>) -> Self {
        Self { policy, known_chains, deleted_documents: BTreeSet::new() }
    }

    /// Returns whether [`Self::guard_moves`] has anything to read for `chunk`.
    pub(super) fn is_needed(&self, chunk: &[PendingWrite]) -> bool {
        chunk.iter().any(|pending| self.find_move(pending).is_some())
    }

    /// Returns the document and the new parent of `pending`, if it is a move that needs a read.
    fn find_move<'p>(
        &self,
        pending: &'p PendingWrite,
    ) -> Option<(&'p Identifier, Option<&'p Identifier>)> {
        find_guarded_move(pending.body())
            .filter(|_| self.policy != DeletionPolicy::Override || pending.keeps_restriction())
    }

    /// Keeps the writes of `chunk` that may be attempted now. All are for one shard. Each round of reads
    /// gets `build_context`'s deadline, and omits the cells of `cell_errors`.
    pub(super) async fn guard_moves<'a>(
        &mut self,
        build_context: impl Fn() -> CallContext<'a>,
        chunk: &mut Vec<PendingWrite>,
        cell_errors: &mut BTreeMap<usize, Error>,
    ) -> GuardedMoves {
        let mut errors = BTreeMap::new();
        loop {
            let moves = Vec::from_iter(chunk.iter().filter_map(|it| self.find_move(it)));
            let (context, error_count) = (build_context(), cell_errors.len());
            let deletion_filter = DeletionFilter::new(context.state);
            let headers = self.read_chains(context, &moves, cell_errors).await;
            let plain_moves = chunk.iter().filter(|it| it.keeps_restriction());
            let documents = plain_moves.filter_map(|it| it.body().find_document()).collect();
            let temporarily_restricted =
                build_context().find_temporary_restrictions(documents, &headers).await;
            let (mut is_confirmed, mut moves) = (true, GuardedMoves::default());
            chunk.retain_mut(|pending| {
                let Some((document, parent)) = self.find_move(pending) else { return true };
                match self.decide_move(&headers, document, parent, deletion_filter) {
                    MoveDecision::Permitted(departure) => {
                        moves.add_move(pending, &headers, departure, &temporarily_restricted);
                    }
                    MoveDecision::Unconfirmed => is_confirmed = false,
                    MoveDecision::Refused(error) => {
                        errors.insert(pending.index(), error);
                        return false;
                    }
                }
                true
            });
            for (id, header) in headers {
                match header {
                    Ok(header) if header.status() == ObjectStatus::Deleted => {
                        self.deleted_documents.insert(id);
                    }
                    Ok(_) => {}
                    Err(error) => {
                        let shard =
                            ObjectKey::for_document(&id).compute_shard(context.state.shard_count);
                        context.record_cell_error(cell_errors, shard, &error);
                    }
                }
            }
            // The other reads have aged while a failed one was awaited.
            if is_confirmed && cell_errors.len() == error_count {
                return GuardedMoves { errors, ..moves };
            }
        }
    }

    /// Forgets the known chains, because the queue is about to write.
    pub(super) fn drop_known_chains(&mut self) {
        self.known_chains = None;
    }

    /// Reads the chains that [`Self::decide_move`] needs for `moves`, each a document and its new parent.
    async fn read_chains(
        &mut self,
        context: CallContext<'_>,
        moves: &[(&Identifier, Option<&Identifier>)],
        cell_errors: &BTreeMap<usize, Error>,
    ) -> AncestorHeaders {
        let is_recent =
            |it: &&KnownChains| context.runtime.get_time() < it.started_at + RECENT_BASE_AGE;
        let known_headers = self.known_chains.take().filter(is_recent).map(|it| &it.headers);
        let mut reader = ChainReader::new(context)
            .with_cell_errors(cell_errors)
            .with_known_headers(known_headers);
        if self.policy == DeletionPolicy::Override {
            return reader
                .read_documents(moves.iter().map(|(id, _)| (*id).clone()).collect())
                .await;
        }
        let may_delete = self.policy == DeletionPolicy::RefuseRevival;
        let ids = moves.iter().flat_map(|&(id, parent)| [Some(id), parent.filter(|_| !may_delete)]);
        let mut headers = reader.read_chains(ids.flatten().cloned().collect()).await;
        if may_delete {
            let moves = moves.iter().filter(|(id, _)| !is_top_level(&headers, id));
            let parents = moves.filter_map(|(_, parent)| parent.cloned()).collect();
            headers.append(&mut reader.read_chains(parents).await);
        }
        headers
    }

    fn decide_move(
        &self,
        headers: &AncestorHeaders,
        document: &Identifier,
        parent: Option<&Identifier>,
        deletion_filter: DeletionFilter,
    ) -> MoveDecision {
        if self.policy == DeletionPolicy::Override {
            let error = headers[document].as_ref().err().cloned();
            return error.map_or(MoveDecision::Permitted(None), MoveDecision::Refused);
        }
        let may_delete = self.policy == DeletionPolicy::RefuseRevival;
        if may_delete && is_top_level(headers, document) {
            return MoveDecision::Permitted(None);
        }
        let find_root =
            |first: Option<_>| first.map_or(Ok(None), |it| find_deleted_root(headers, it));
        let (old_root, new_root) = match (find_root(Some(document)), find_root(parent)) {
            // The ledger rejects every write to a deleted document.
            (Ok(Some(root)), _) if root == document => return MoveDecision::Permitted(None),
            (Ok(old_root), Ok(new_root)) => (old_root, new_root),
            (Err(error), other) | (other, Err(error)) => {
                return MoveDecision::Refused(error.keep_more_severe(other.err()));
            }
        };
        // A chain is no snapshot. It proves the deletion only if its reads began after that.
        let is_proven = |root, subject| root == subject || self.deleted_documents.contains(root);
        let (field, subject, root) = match (old_root, new_root.zip(parent)) {
            (None, new_root) if new_root.is_none() || may_delete => {
                return MoveDecision::Permitted(Departure::new(
                    headers, document, parent, may_delete,
                ));
            }
            // The new parent stays deleted, so the move revives nothing.
            (_, Some((root, parent))) if may_delete => {
                return match is_proven(root, parent) {
                    true => MoveDecision::Permitted(None),
                    false => MoveDecision::Unconfirmed,
                };
            }
            (Some(root), _) => ("document", document, root),
            (None, Some((root, parent))) => ("parent", parent, root),
            (None, None) => unreachable!("a move between live chains is permitted"),
        };
        let cause = match root == subject {
            true => String::new(),
            false if !is_proven(root, subject) => return MoveDecision::Unconfirmed,
            false if deletion_filter.is_active() => {
                return MoveDecision::Refused(Unavailable::UnconfirmedDeletion.into());
            }
            false => format!(" with its ancestor {:?}", root.as_str()),
        };
        let subject = subject.as_str();
        let reason = format!("nothing was written: {subject:?} is deleted{cause}, which is final");
        MoveDecision::Refused(InputError::new(field, reason).into())
    }
}

impl CallContext<'_> {
    /// Adds the cell of `shard` to `cell_errors` if `error` ended a wait for it at the deadline.
    pub(super) fn record_cell_error(
        self,
        cell_errors: &mut BTreeMap<usize, Error>,
        shard: ShardId,
        error: &Error,
    ) {
        if matches!(error, Error::Unavailable(_)) && self.runtime.get_time() >= self.deadline {
            cell_errors.entry(self.state.get_cell_index(shard)).or_insert_with(|| error.clone());
        }
    }
}

/// Returns whether `document` was read, and has no parent. No move can then revive it.
fn is_top_level(headers: &AncestorHeaders, document: &Identifier) -> bool {
    headers[document].as_ref().is_ok_and(|header| header.parent().is_none())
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
