//! Writes and prunes the departure records that order a move against the deletions in its chains (R8).
//!
//! A document with such a record is neither deleted nor moved. So until a move is applied or aborted,
//! either both of its chains stay free of deletions, or they lead to the same ancestor. The move then
//! neither revives nor deletes its document.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshledger_protocol::limits::{DEPARTURE_PAUSE_MS, WRITE_CHANGES_MAX};
use freshledger_protocol::{Identifier, IndexWrite, ObjectKey, Read, Rejection};
use futures_util::future::join_all;
use itertools::Itertools;

use super::chain_reads::AncestorHeaders;
use super::write_pipeline::WritePipeline;
use crate::Error;
use crate::abandoned_departures::DepartureKey;

/// A rejection renews the pause in which a document takes no records. A write that is reissued this
/// often is therefore not starved by new moves, however many records it must clear.
const CLEARING_DURATION_MAX: Duration = Duration::from_millis(DEPARTURE_PAUSE_MS / 4);

/// A document, and the parent that a move has read in its header.
type Link = (Identifier, Option<Identifier>);

/// The records that one move needs.
pub(super) struct Departure {
    document: Identifier,
    ancestors: Vec<Link>,
}

/// The ancestor, the moving document and the `written_index` of a record.
pub(super) type WrittenDeparture = (Identifier, Identifier, u64);

/// The results of [`WritePipeline::write_departures`], by the index of each move.
#[derive(Default)]
pub(super) struct DepartureResults {
    /// Each move's index and ancestor, with the record's `written_index` unless the ancestor rejected
    /// it. A record with an unknown outcome is not listed.
    pub(super) records: Vec<(usize, Identifier, Option<u64>)>,
    /// The moves whose chains have changed, or are about to.
    pub(super) outdated_indexes: BTreeSet<usize>,
    pub(super) errors: BTreeMap<usize, Error>,
}

impl Departure {
    /// Returns the records for moving `document` into `parent`, or `None` if that needs none. `headers`
    /// must hold both chains, and the old one must have no deleted document. If the move `may_delete` its
    /// document, the new chain gets records only if that takes fewer.
    pub(super) fn new<'a>(
        headers: &'a AncestorHeaders,
        document: &'a Identifier,
        parent: Option<&'a Identifier>,
        may_delete: bool,
    ) -> Option<Self> {
        let get_parent = |id: &Identifier| -> Option<&'a Identifier> {
            Some(&headers[id].as_ref().ok()?.parent()?.document)
        };
        // A chain ends before the moving document or a repeated one, so that a move can end a cycle.
        let list_chain = |first: Option<&'a Identifier>| {
            let mut visited = BTreeSet::from([document]);
            let chain = std::iter::successors(first, |id| get_parent(id));
            Vec::from_iter(chain.take_while(|id| visited.insert(*id)))
        };
        let (old_chain, new_chain) = (list_chain(get_parent(document)), list_chain(parent));
        let below_common_ancestor = old_chain.iter().enumerate().find_map(|(old_index, id)| {
            let new_index = new_chain.iter().position(|other| other == id)?;
            Some([&old_chain[..old_index], &new_chain[..new_index]].concat())
        });
        let whole_chains = if may_delete { old_chain } else { [old_chain, new_chain].concat() };
        let ids = below_common_ancestor.filter(|ids| ids.len() < whole_chains.len());
        let ids = ids.unwrap_or(whole_chains).into_iter();
        let ancestors = Vec::from_iter(ids.map(|id| (id.clone(), get_parent(id).cloned())));
        (!ancestors.is_empty()).then(|| Self { document: document.clone(), ancestors })
    }

    pub(super) fn list_ancestors(&self) -> impl Iterator<Item = &Identifier> {
        self.ancestors.iter().map(|(ancestor, _)| ancestor)
    }
}

impl WritePipeline<'_> {
    /// Writes the records of `departures`, with one write for each ancestor. The moves' base must be
    /// chosen already.
    pub(super) async fn write_departures(
        self,
        departures: &BTreeMap<usize, Departure>,
        cell_errors: &mut BTreeMap<usize, Error>,
    ) -> DepartureResults {
        let mut moves = BTreeMap::<_, Vec<_>>::new();
        for (index, Departure { document, ancestors }) in departures {
            ancestors
                .iter()
                .for_each(|link| moves.entry(link).or_default().push((*index, document)));
        }
        let lists = Vec::from_iter(moves.iter().flat_map(|(link, moves)| {
            moves.chunks(WRITE_CHANGES_MAX).map(move |moves| (*link, moves))
        }));
        let writes = lists.iter().map(|((ancestor, parent), moves)| IndexWrite::Depart {
            ancestor: ancestor.clone(),
            parent: parent.clone(),
            documents: moves.iter().map(|&(_, document)| document.clone()).collect(),
        });
        let writes = self.send_index_writes(writes);
        let mut results = DepartureResults::default();
        for (result, ((ancestor, _), moves)) in writes.await.into_iter().zip(lists) {
            if let Err(error) = &result {
                let shard =
                    ObjectKey::for_document(ancestor).compute_shard(self.context.state.shard_count);
                self.context.record_cell_error(cell_errors, shard, error);
            }
            for &(index, _) in moves {
                if let Ok(_) | Err(Error::Rejected(_)) = &result {
                    let written_index = result.as_ref().ok().map(|receipt| receipt.leaf_index);
                    results.records.push((index, ancestor.clone(), written_index));
                }
                match &result {
                    Ok(_) => {}
                    // That proves nothing about the moving document, which may have left the ancestor.
                    Err(Error::Rejected(
                        Rejection::DocumentDeleted
                        | Rejection::ParentChanged
                        | Rejection::Contended,
                    )) => _ = results.outdated_indexes.insert(index),
                    Err(error) => _ = results.errors.insert(index, error.clone()),
                }
            }
        }
        results
    }

    /// Removes `records`. Each was written before a leaf that counts as a write to its document's parent.
    pub(super) async fn prune_departures(self, records: &[WrittenDeparture]) -> Result<(), Error> {
        let mut documents = BTreeMap::<_, Vec<_>>::new();
        for (ancestor, document, written_index) in records.iter().cloned() {
            documents.entry(ancestor).or_default().push((document, written_index));
        }
        let writes = documents.iter().flat_map(|(ancestor, documents)| {
            documents.chunks(WRITE_CHANGES_MAX).map(|documents| IndexWrite::PruneDepartures {
                ancestor: ancestor.clone(),
                documents: documents.to_vec(),
            })
        });
        self.send_all_index_writes(writes.collect()).await
    }

    /// Aborts the moves that rely on `records`, and prunes those. Returns any error with the records
    /// that may remain.
    async fn abort_moves(
        self,
        records: Vec<WrittenDeparture>,
    ) -> Result<(), (Error, Vec<WrittenDeparture>)> {
        let documents =
            BTreeSet::from_iter(records.iter().map(|(_, document, _)| document.clone()));
        let writes = documents.iter().cloned().map(IndexWrite::ConfirmParent);
        let results = self.send_index_writes(writes).await.into_iter().zip(&documents);
        let errors = BTreeMap::from_iter(results.filter_map(|(result, document)| {
            let error =
                result.err().filter(|it| *it != Error::Rejected(Rejection::DocumentDeleted));
            Some((document, error?))
        }));
        let (mut remaining, confirmed): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|(_, document, _)| errors.contains_key(document));
        let prune_error = self.prune_departures(&confirmed).await.err();
        if prune_error.is_some() {
            remaining.extend(confirmed);
        }
        let error = errors.into_values().chain(prune_error).max_by_key(Error::get_severity);
        error.map_or(Ok(()), |error| Err((error, remaining)))
    }

    /// Removes the records with `keys`, whenever they were written. Returns those that may remain.
    pub(super) async fn remove_departures(self, keys: Vec<DepartureKey>) -> Vec<DepartureKey> {
        let shard_count = self.context.state.shard_count;
        let compute_shard =
            |id: &Identifier| ObjectKey::for_document(id).compute_shard(shard_count);
        let shards = keys.iter().map(|(ancestor, _)| compute_shard(ancestor)).unique();
        let sizes = shards.map(|shard| async move {
            Some((shard, self.context.get_base_size(shard, Duration::ZERO).await.ok()?.0))
        });
        let sizes =
            BTreeMap::from_iter(join_all(Vec::from_iter(sizes)).await.into_iter().flatten());
        let (mut remaining, mut records) = (Vec::new(), Vec::new());
        for (ancestor, document) in keys {
            match sizes.get(&compute_shard(&ancestor)) {
                Some(size) => {
                    records.extend(size.checked_sub(1).map(|it| (ancestor, document, it)))
                }
                None => remaining.push((ancestor, document)),
            }
        }
        if let Err((_, records)) = self.abort_moves(records).await {
            remaining
                .extend(records.into_iter().map(|(ancestor, document, _)| (ancestor, document)));
        }
        remaining
    }

    /// Aborts the moves that have a record on `ancestor`, and prunes those records. If the write that they
    /// have rejected `is_repeatable`, this may return early.
    pub(super) async fn clear_departures(
        self,
        ancestor: &Identifier,
        is_repeatable: bool,
    ) -> Result<(), Error> {
        let reissue_at = self.context.runtime.get_time() + CLEARING_DURATION_MAX;
        let mut next_read = Some(Read::for_departures(ancestor, WRITE_CHANGES_MAX as u32));
        while let Some(read @ Read::Reverse { object, limit, .. }) = next_read {
            let page = self.context.read_one(read).await?;
            let records = page.reverse_records().iter();
            let records = records.map(|it| (ancestor.clone(), it.target.clone(), it.written_index));
            self.abort_moves(records.collect()).await.map_err(|(error, _)| error)?;
            let is_due = is_repeatable && self.context.runtime.get_time() >= reissue_at;
            let start = page.find_next_start().filter(|_| !is_due);
            next_read = start.map(|start| Read::Reverse { object, start, limit });
        }
        Ok(())
    }
}
