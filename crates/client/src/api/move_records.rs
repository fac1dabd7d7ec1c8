//! Tracks the records that the moves of one shard's queue have written, so that none outlasts its move.
//!
//! A leftover departure record would make its ancestor's deletion depend on the moving document's cell.

use std::collections::{BTreeMap, BTreeSet};

use freshledger_protocol::{Edge, Identifier, ObjectKey};
use freshledger_verifier::PendingWrite;

use super::departures::{Departure, WrittenDeparture};
use super::write_bodies::find_guarded_move;
use super::write_pipeline::WritePipeline;
use crate::Error;
use crate::abandoned_departures::DepartureKey;
use crate::call::CallContext;
use crate::shard_growth::RECENT_BASE_AGE;

/// The abandoned records that one queue removes with its own.
const RETRIED_COUNT_MAX: usize = 256;

/// The records of all attempts of one move.
struct Move {
    document: Identifier,
    new_parent: Option<Identifier>,
    /// Each ancestor that may have a departure record, with its newest known `written_index`.
    ancestors: BTreeMap<Identifier, Option<u64>>,
}

/// When it is dropped, as in a canceled call, the client takes over the remaining records.
pub(super) struct MoveRecords<'a> {
    context: CallContext<'a>,
    /// The moves that have not been applied, by their indexes.
    moves: BTreeMap<usize, Move>,
    /// The records whose moves have been applied.
    obsolete_records: Vec<WrittenDeparture>,
    /// The records whose removal has begun and not succeeded.
    remaining_keys: Vec<DepartureKey>,
    is_used: bool,
}

impl<'a> MoveRecords<'a> {
    pub(super) fn new(context: CallContext<'a>) -> Self {
        let (moves, obsolete_records, remaining_keys) = Default::default();
        Self { context, moves, obsolete_records, remaining_keys, is_used: false }
    }

    /// Returns whether any move of the queue has needed a departure record.
    pub(super) fn is_used(&self) -> bool {
        self.is_used
    }

    /// Must precede the writing of `departures`, which belong to moves of `chunk`.
    pub(super) fn add_departures(
        &mut self,
        chunk: &[PendingWrite],
        departures: &BTreeMap<usize, Departure>,
    ) {
        for pending in chunk {
            let departure = departures.get(&pending.index());
            let Some((departure, (document, parent))) =
                departure.zip(find_guarded_move(pending.body()))
            else {
                continue;
            };
            let Move { ancestors, .. } =
                self.moves.entry(pending.index()).or_insert_with(|| Move {
                    document: document.clone(),
                    new_parent: parent.cloned(),
                    ancestors: BTreeMap::new(),
                });
            departure.list_ancestors().for_each(|it| _ = ancestors.entry(it.clone()).or_default());
            self.is_used = true;
        }
    }

    /// Takes [`DepartureResults::records`](super::departures::DepartureResults::records).
    pub(super) fn record_results(&mut self, records: Vec<(usize, Identifier, Option<u64>)>) {
        for (index, ancestor, written_index) in records {
            let ancestors = &mut self.moves.get_mut(&index).expect("the move was added").ancestors;
            let newest_index = ancestors.remove(&ancestor).flatten().max(written_index);
            ancestors.extend(newest_index.map(|it| (ancestor, Some(it))));
        }
    }

    pub(super) fn has_records(&self, index: usize) -> bool {
        self.moves.contains_key(&index)
    }

    /// States that the move with `index` was applied after all of its records.
    pub(super) fn record_application(&mut self, index: usize) {
        let Some(Move { document, ancestors, .. }) = self.moves.remove(&index) else { return };
        let records = ancestors.into_iter();
        self.obsolete_records
            .extend(records.filter_map(|(id, it)| Some((id, document.clone(), it?))));
    }

    pub(super) fn has_obsolete_records(&self) -> bool {
        !self.obsolete_records.is_empty()
    }

    pub(super) async fn prune_obsolete_records(&mut self, pruner: WritePipeline<'_>) {
        let result = pruner.prune_departures(&self.obsolete_records).await;
        let records = self.obsolete_records.drain(..).filter(|_| result.is_err());
        self.remaining_keys.extend(records.map(|(ancestor, document, _)| (ancestor, document)));
    }

    /// Queues the reverse records of the moves that were not applied. Returns whether that queue is due.
    pub(super) fn queue_failed_links(&self) -> bool {
        let mut queue = self.context.state.removed_edges.lock();
        let length = queue.edges.len();
        queue.edges.extend(self.moves.values().filter_map(|it| {
            Some((Edge::Child { child: it.document.clone(), parent: it.new_parent.clone()? }, None))
        }));
        queue.edges.len() > length && queue.is_full()
    }

    /// Removes the records of the moves that were not applied, and some that earlier calls have left.
    /// It does not wait for the cells of `cell_errors` again.
    pub(super) async fn remove_records(
        &mut self,
        pruner: WritePipeline<'_>,
        cell_errors: &BTreeMap<usize, Error>,
    ) {
        let (state, now) = (self.context.state, self.context.runtime.get_time());
        let find_cell = |id: &Identifier| {
            state.get_cell_index(ObjectKey::for_document(id).compute_shard(state.shard_count))
        };
        let has_error = |id: &Identifier| cell_errors.contains_key(&find_cell(id));
        let (skipped_keys, mut keys): (Vec<_>, Vec<_>) = self
            .take_move_keys()
            .partition(|(ancestor, document)| has_error(ancestor) || has_error(document));
        self.remaining_keys.extend(skipped_keys);
        let cells = self.list_answering_cells();
        let is_reachable = |id: &Identifier| cells.contains(&find_cell(id));
        keys.extend(state.abandoned_departures.lock().take_due_records(
            now,
            RETRIED_COUNT_MAX,
            is_reachable,
        ));
        if !keys.is_empty() {
            let length = self.remaining_keys.len();
            self.remaining_keys.extend_from_slice(&keys);
            let remaining_keys = pruner.remove_departures(keys).await;
            self.remaining_keys.splice(length.., remaining_keys);
        }
    }

    fn take_move_keys(&mut self) -> impl Iterator<Item = DepartureKey> + use<> {
        std::mem::take(&mut self.moves).into_values().flat_map(
            |Move { document, ancestors, .. }| {
                ancestors.into_keys().map(move |ancestor| (ancestor, document.clone()))
            },
        )
    }

    /// Lists the index of each cell that has recently certified a head.
    fn list_answering_cells(&self) -> BTreeSet<usize> {
        let (state, now) = (self.context.state, self.context.runtime.get_time());
        let shards = state.get_manifest().shards();
        let growth = &state.trust.lock().growth;
        let is_recent =
            |it: &_| growth.compute_head_age(*it, now).is_some_and(|it| it < RECENT_BASE_AGE);
        shards.iter().filter(is_recent).map(|shard| state.get_cell_index(shard)).collect()
    }
}

impl Drop for MoveRecords<'_> {
    fn drop(&mut self) {
        if self.is_used {
            let obsolete = std::mem::take(&mut self.obsolete_records).into_iter();
            let keys = self.take_move_keys().chain(std::mem::take(&mut self.remaining_keys));
            let keys = keys.chain(obsolete.map(|(ancestor, document, _)| (ancestor, document)));
            let now = self.context.runtime.get_time();
            self.context.state.abandoned_departures.lock().add_records(keys, now);
        }
    }
}
