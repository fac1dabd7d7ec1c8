//! Writes and prunes the departure records that keep a move from reviving its document (R8).
//!
//! A document with such a record is neither deleted nor moved. So until a move is applied or aborted,
//! either its old chain stays free of deletions, or both of its chains lead to the same ancestor.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{Identifier, IndexWrite, ObjectKey, Read, Rejection};

use super::chain_reads::AncestorHeaders;
use super::write_pipeline::WritePipeline;
use crate::Error;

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
    pub(super) records: BTreeMap<usize, Vec<WrittenDeparture>>,
    /// The moves whose chains have changed, or are about to.
    pub(super) outdated_indexes: BTreeSet<usize>,
    pub(super) errors: BTreeMap<usize, Error>,
}

impl Departure {
    /// Returns the records for moving `document` into `parent`, or `None` if that needs none. `headers`
    /// must hold both chains, and the old one must have no deleted document.
    pub(super) fn new<'a>(
        headers: &'a AncestorHeaders,
        document: &'a Identifier,
        parent: Option<&'a Identifier>,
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
        let ids = below_common_ancestor.filter(|ids| ids.len() < old_chain.len());
        let ids = ids.unwrap_or(old_chain).into_iter();
        let ancestors = Vec::from_iter(ids.map(|id| (id.clone(), get_parent(id).cloned())));
        (!ancestors.is_empty()).then(|| Self { document: document.clone(), ancestors })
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
            for &(index, document) in moves {
                match &result {
                    Ok(receipt) => {
                        let record = (ancestor.clone(), document.clone(), receipt.leaf_index);
                        results.records.entry(index).or_default().push(record);
                    }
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
    pub(super) async fn prune_departures(
        self,
        records: Vec<WrittenDeparture>,
    ) -> Result<(), Error> {
        let mut documents = BTreeMap::<_, Vec<_>>::new();
        for (ancestor, document, written_index) in records {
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

    /// Aborts the moves that have a record on `ancestor`, and prunes those records.
    pub(super) async fn clear_departures(self, ancestor: &Identifier) -> Result<(), Error> {
        let mut next_read = Some(Read::for_departures(ancestor, WRITE_CHANGES_MAX as u32));
        while let Some(read @ Read::Reverse { object, limit, .. }) = next_read {
            let page = self.context.read_one(read).await?;
            next_read = page.find_next_start().map(|start| Read::Reverse { object, start, limit });
            let records = page.reverse_records();
            let writes = records.iter().map(|it| IndexWrite::ConfirmParent(it.target.clone()));
            let results = self.send_index_writes(writes);
            let (mut confirmed, mut failure) = (Vec::new(), None);
            for (result, record) in results.await.into_iter().zip(records) {
                match result {
                    Ok(_) | Err(Error::Rejected(Rejection::DocumentDeleted)) => confirmed.push((
                        ancestor.clone(),
                        record.target.clone(),
                        record.written_index,
                    )),
                    Err(error) => failure = Some(error.keep_more_severe(failure)),
                }
            }
            self.prune_departures(confirmed).await?;
            failure.map_or(Ok(()), Err)?;
        }
        Ok(())
    }
}
