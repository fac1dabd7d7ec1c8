//! The reverse and departure records of the true history, and the invariants that they keep.

use std::collections::BTreeSet;

use freshledger_protocol::{
    Edge, FormatVersion, Identifier, IndexScope, IndexWrite, ObjectKey, ObjectStatus, Outcome,
    Principal, Rejection, ShardId, WriteBody,
};

use super::history::ShardHistory;
use super::reference::Object;
use super::true_leaf::{LoggedWrite, TrueLeaf};
use super::{Observer, Timestamp};
use crate::violation::check_property;
use crate::{Counter, Violation};

/// The documented time for which a document rejects departure records.
const DEPARTURE_PAUSE_MS: u64 = 1_000;

impl ShardHistory {
    /// Lists the index writes that were not rejected, with their leaves' indexes.
    fn iter_index_writes(&self) -> impl DoubleEndedIterator<Item = (u64, &IndexWrite)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match &leaf.logged {
            Some(LoggedWrite { write, effect: Some(_), .. }) => match &write.body {
                WriteBody::Index(write) => Some((index as u64, &**write)),
                _ => None,
            },
            _ => None,
        })
    }

    /// Lists the size after each begin whose id differs from the previous one's. A shard whose first leaf
    /// has version 5 begins at size 0.
    fn iter_begin_sizes(&self) -> impl Iterator<Item = u64> {
        let mut current_id = None;
        let begins = self.iter_index_writes().filter_map(move |(index, write)| match write {
            IndexWrite::Begin { id, .. } if current_id.replace(id) != Some(id) => Some(index + 1),
            _ => None,
        });
        let has_version_5 = |leaf: &TrueLeaf| leaf.format_version >= FormatVersion::V5;
        let first = self.leaves.first().filter(|leaf| has_version_5(leaf)).map(|_| 0);
        first.into_iter().chain(begins)
    }

    /// Returns the lowest base of an addition or a move, or `None` if the shard has no index.
    fn find_base_size_min(&self) -> Option<u64> {
        self.iter_begin_sizes().last()
    }

    fn has_reverse_record(&self, edge: &Edge) -> bool {
        let written_index =
            self.iter_index_writes().fold(None, |record, (index, write)| match write {
                IndexWrite::AddReverse { edges, is_permanent, .. } if edges.contains(edge) => {
                    record.max(Some(if *is_permanent { u64::MAX } else { index }))
                }
                IndexWrite::PruneReverse { edges, .. } => record.filter(|written_index| {
                    !edges
                        .iter()
                        .any(|(other, index_max)| other == edge && written_index <= index_max)
                }),
                _ => record,
            });
        written_index.is_some()
    }

    fn has_departures(&self, document: &Identifier) -> bool {
        let mut records = Vec::new();
        for (index, write) in self.iter_index_writes() {
            match write {
                IndexWrite::Depart { ancestor, documents, .. } if ancestor == document => {
                    records.extend(documents.iter().map(|moving| (moving, index)));
                }
                IndexWrite::PruneDepartures { ancestor, documents } if ancestor == document => {
                    records.retain(|(moving, written_index)| {
                        !documents.iter().any(|it| it.0 == **moving && *written_index <= it.1)
                    });
                }
                _ => {}
            }
        }
        !records.is_empty()
    }

    /// Returns whether the document `key` rejects a departure record at `timestamp_ms`.
    fn is_paused(&self, key: &ObjectKey, timestamp_ms: u64) -> bool {
        let pause = self.leaves.iter().enumerate().rfind(|(_, leaf)| {
            leaf.logged.as_ref().is_some_and(|it| {
                it.outcome == Outcome::Rejected(Rejection::HasDepartures)
                    && it.write.body.compute_object_key() == *key
            })
        });
        pause.is_some_and(|(index, leaf)| {
            let get_parent = |size| &self.find_object(key, size).parent;
            (index as u64..=self.size()).all(|size| get_parent(size) == get_parent(index as u64))
                && leaf.timestamp_ms.abs_diff(timestamp_ms) < DEPARTURE_PAUSE_MS
        })
    }

    /// Returns the reason to reject `write` in the next leaf, which has `timestamp_ms`.
    pub(super) fn find_index_rejection(
        &self,
        write: &IndexWrite,
        timestamp_ms: u64,
    ) -> Option<Rejection> {
        let key = write.compute_object_key();
        let object = self.find_object(&key, self.size());
        match write {
            IndexWrite::Depart { .. }
            | IndexWrite::ConfirmParent(_)
            | IndexWrite::ConfirmAbsent(_)
                if object.status == ObjectStatus::Deleted =>
            {
                Some(Rejection::DocumentDeleted)
            }
            IndexWrite::ConfirmAbsent(edge) => has_edge(object, edge).then_some(Rejection::Present),
            IndexWrite::Depart { parent, .. } if object.parent != *parent => {
                Some(Rejection::ParentChanged)
            }
            IndexWrite::Depart { .. } => {
                self.is_paused(&key, timestamp_ms).then_some(Rejection::Contended)
            }
            IndexWrite::Complete { id, .. } => {
                let last_begin =
                    self.iter_index_writes().rev().find_map(|(_, write)| match write {
                        IndexWrite::Begin { id, .. } => Some(id),
                        _ => None,
                    });
                (last_begin != Some(id)).then_some(Rejection::VersionMismatch)
            }
            _ => None,
        }
    }

    /// Returns the reason for which records reject the next write, which would turn `old` into `new`.
    pub(super) fn find_hierarchy_rejection(
        &self,
        body: &WriteBody,
        base_size: u64,
        [old, new]: [&Object; 2],
    ) -> Option<Rejection> {
        let is_deletion = new.status == ObjectStatus::Deleted;
        let (needs_records, document) = match body {
            WriteBody::Group { .. } => (list_added_members(old, new).next().is_some(), None),
            WriteBody::Document { document, .. } => {
                let is_move = !is_deletion && old.parent != new.parent;
                (is_move, (is_move || is_deletion).then_some(document))
            }
            _ => (false, None),
        };
        if needs_records && self.find_base_size_min() > Some(base_size) {
            return Some(Rejection::StaleBase);
        }
        document.filter(|it| self.has_departures(it)).map(|_| Rejection::HasDepartures)
    }
}

/// Returns whether `object`, which is the group or the child of `edge`, has it.
fn has_edge(object: &Object, edge: &Edge) -> bool {
    match edge {
        Edge::Member { member, .. } => object.get_entry(member).is_some(),
        Edge::Child { parent, .. } => object.parent.as_ref() == Some(parent),
    }
}

fn find_link(document: &Identifier, object: &Object) -> Option<Edge> {
    Some(Edge::Child { child: document.clone(), parent: object.parent.clone()? })
}

fn is_in_scope(edge: &Edge, scope: IndexScope) -> bool {
    scope == IndexScope::All || matches!(edge, Edge::Member { .. })
}

fn list_added_members<'a>(old: &'a Object, new: &'a Object) -> impl Iterator<Item = &'a Principal> {
    let entries = new.entries.iter().filter(|(position, it)| old.entries.get(position) != Some(it));
    entries.map(|(_, entry)| &entry.principal)
}

impl Observer {
    fn get_history(&self, key: &ObjectKey) -> &ShardHistory {
        &self.shards[key.compute_shard(self.shards.len() as u8).index()]
    }

    fn get_newest_object(&self, key: ObjectKey) -> &Object {
        let history = self.get_history(&key);
        history.find_object(&key, history.size())
    }

    /// Returns whether every shard requires reverse and departure records.
    pub(crate) fn has_index(&self) -> bool {
        self.first_format_version >= FormatVersion::V5
            || self.shards.iter().all(|history| history.find_base_size_min().is_some())
    }

    /// Returns whether the newest chain from `first` reaches a deleted document.
    fn reaches_deletion(&self, first: Option<&Identifier>) -> bool {
        let get_document = |id| self.get_newest_object(ObjectKey::for_document(id));
        let (mut next, mut visited) = (first, BTreeSet::new());
        while let Some(document) = next.filter(|id| visited.insert(*id)).map(get_document) {
            if document.status == ObjectStatus::Deleted {
                return true;
            }
            next = document.parent.as_ref();
        }
        false
    }

    fn check_edge(&self, edge: &Edge) -> Result<(), Violation> {
        let object = self.get_newest_object(edge.compute_object_key());
        let history = &self.shards[edge.compute_reverse_shard(self.shards.len() as u8).index()];
        check_property!(
            Superset,
            !has_edge(object, edge) || history.has_reverse_record(edge),
            "{edge:?} exists without its reverse record"
        );
        Ok(())
    }

    /// Returns whether `edge` has existed since before its shard's index, and no backfill has ended.
    fn awaits_backfill(&self, edge: &Edge) -> bool {
        let key = edge.compute_object_key();
        let history = self.get_history(&key);
        let begin_size = history.iter_begin_sizes().next().unwrap_or(history.size());
        let mut writes = self.shards.iter().flat_map(ShardHistory::iter_index_writes);
        (begin_size..=history.size()).all(|size| has_edge(history.find_object(&key, size), edge))
            && !writes.any(|(_, write)| matches!(write, IndexWrite::Complete { scope, .. } if is_in_scope(edge, *scope)))
    }

    /// Checks the records after the newest leaf of `shard`, unless a recovery has lost any leaves.
    pub(super) fn check_hierarchy(&mut self, shard: ShardId) -> Result<(), Violation> {
        let history = &self.shards[shard.index()];
        let Some(LoggedWrite { write, outcome, effect }) =
            history.leaves.last().and_then(|leaf| leaf.logged.as_ref())
        else {
            return Ok(());
        };
        find_counter(&write.body, *outcome).inspect(|it| self.statistics.add_count(*it, 1));
        let is_exempt = self.shards.iter().any(|history| history.loss.is_some())
            || history.find_base_size_min().is_none();
        let Some(effect) = effect.as_ref().filter(|_| !is_exempt) else { return Ok(()) };
        let (old, new) =
            (history.find_object(&effect.object_key, history.size() - 1), &effect.object);
        match &write.body {
            WriteBody::Group { group, .. } => list_added_members(old, new).try_for_each(|member| {
                self.check_edge(&Edge::Member { group: group.clone(), member: member.clone() })
            }),
            WriteBody::Document { document, .. } if old.parent != new.parent => {
                check_property!(
                    FinalDeletion,
                    !self.reaches_deletion(old.parent.as_ref())
                        || self.reaches_deletion(Some(document)),
                    "{write:?} has revived its document"
                );
                check_property!(
                    FinalDeletion,
                    self.reaches_deletion(old.parent.as_ref())
                        || !self.reaches_deletion(new.parent.as_ref()),
                    "{write:?} has put a live document into a deleted folder"
                );
                find_link(document, new).map_or(Ok(()), |edge| self.check_edge(&edge))
            }
            WriteBody::Index(write) => match &**write {
                IndexWrite::PruneReverse { edges, .. } => {
                    let edges = edges.iter().map(|(edge, _)| edge);
                    edges
                        .filter(|it| !self.awaits_backfill(it))
                        .try_for_each(|it| self.check_edge(it))
                }
                IndexWrite::Complete { scope, .. } => {
                    let mut edges =
                        self.list_edges().into_iter().filter(|it| is_in_scope(it, *scope));
                    edges.try_for_each(|it| self.check_edge(&it))
                }
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// Lists every edge that any leaf has written.
    fn list_edges(&self) -> BTreeSet<Edge> {
        let logged = self.shards.iter().flat_map(|it| &it.leaves).flat_map(|leaf| &leaf.logged);
        let mut edges = BTreeSet::new();
        for LoggedWrite { write, effect, .. } in logged {
            if let (WriteBody::Document { document, .. }, Some(effect)) = (&write.body, effect) {
                edges.extend(find_link(document, &effect.object));
            } else if let (WriteBody::Group { group, .. }, Some(effect)) = (&write.body, effect) {
                let members = effect.object.entries.values().map(|entry| entry.principal.clone());
                edges.extend(members.map(|member| Edge::Member { group: group.clone(), member }));
            }
        }
        edges
    }

    /// Checks that `edge`, which a call that began at `started_at` refused, can have formed a cycle or
    /// have joined one.
    pub(crate) fn check_refused_edge(
        &mut self,
        started_at: Timestamp,
        edge: &Edge,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::RefusedSubgroup, 1);
        let mut edges = self.list_edges();
        edges.retain(|edge| {
            let mut states =
                self.iter_states(edge.compute_object_key(), started_at, Timestamp::NEVER);
            matches!(edge, Edge::Member { .. }) && states.any(|(state, ..)| has_edge(state, edge))
        });
        edges.insert(edge.clone());
        // Only a cycle survives the repeated removal of the edges whose member has no members.
        let mut edge_count = 0;
        while std::mem::replace(&mut edge_count, edges.len()) != edges.len() {
            let parents = BTreeSet::from_iter(
                edges.iter().map(|it| Principal::Group(it.get_target().clone())),
            );
            edges.retain(
                |edge| matches!(edge, Edge::Member { member, .. } if parents.contains(member)),
            );
        }
        check_property!(Linearizability, !edges.is_empty(), "the valid {edge:?} was refused");
        Ok(())
    }
}

fn find_counter(body: &WriteBody, outcome: Outcome) -> Option<Counter> {
    match (body, outcome) {
        (_, Outcome::Rejected(Rejection::HasDepartures)) => Some(Counter::WriteBehindDeparture),
        (WriteBody::Index(write), _) => match (&**write, outcome) {
            (IndexWrite::Depart { .. }, Outcome::Rejected(_)) => Some(Counter::RejectedDeparture),
            (IndexWrite::Depart { .. }, _) => Some(Counter::Departure),
            (IndexWrite::PruneReverse { .. }, _) => Some(Counter::ReversePrune),
            (IndexWrite::Complete { .. }, _) => Some(Counter::CompletedIndex),
            _ => None,
        },
        _ => None,
    }
}
