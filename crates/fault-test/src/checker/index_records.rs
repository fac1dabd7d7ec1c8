//! Replays a shard's reverse and departure records, by the rules of `docs/reference/write-rules.md`.

use std::collections::{BTreeMap, HashMap};

use freshledger_protocol::{
    Edge, EntryPosition, FormatVersion, IndexScope, IndexWrite, ObjectKey, ObjectStatus, Outcome,
    Rejection, ShardId, encode,
};

use super::hashing::{StateRecord, encode_reverse_record};
use super::object_log::{ObjectLog, WriteLeaf};
use crate::model::{Kind, ObjectId};
use crate::namespace::Namespace;

const DEPARTURE_PAUSE_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct IndexReplay {
    /// Whether the shard's first leaf has format version 5.
    pub(super) has_initial_index: bool,
    /// The lowest base of an addition or a move, the backfill's id, and whether the indexes of
    /// memberships, grants and children are complete.
    state: Option<(u64, [u8; 16], [bool; 3])>,
    /// The `written_index` of each edge's reverse record.
    reverse_records: BTreeMap<Edge, u64>,
}

impl IndexReplay {
    pub(super) fn apply_first_leaf(&mut self, version: FormatVersion) {
        self.has_initial_index = version >= FormatVersion::V5;
        self.state = self.has_initial_index.then_some((0, [0; 16], [true; 3]));
    }

    pub(super) fn get_base_size_min(&self) -> u64 {
        self.state.map_or(0, |(base_size_min, ..)| base_size_min)
    }

    /// Applies `write`, which `leaf` holds. Returns the outcome and the previous leaf that the rules
    /// demand, or `None` if its object is outside `namespace`.
    pub(super) fn apply_write(
        &mut self,
        namespace: Namespace,
        objects: &mut HashMap<ObjectId, ObjectLog>,
        write: &IndexWrite,
        leaf: &WriteLeaf,
    ) -> Option<(Outcome, Option<u64>)> {
        let find_document = |id| namespace.find_object(Kind::Document, id);
        let rejection = match write {
            IndexWrite::ConfirmAbsent(edge) => {
                return confirm_absence(namespace, objects, edge, leaf);
            }
            IndexWrite::ConfirmParent(id) => {
                return Some(
                    objects.entry(find_document(id)?).or_default().confirm_parent(leaf, None),
                );
            }
            IndexWrite::IndexGrants { documents, .. } => {
                for (id, prefixes) in documents {
                    let object = find_document(id)?;
                    objects.entry(object).or_default().index_grants(namespace, object, prefixes);
                }
                None
            }
            IndexWrite::AddReverse { edges, is_permanent, .. } => {
                for edge in edges {
                    let index = self.reverse_records.entry(edge.clone()).or_default();
                    *index = if *is_permanent { u64::MAX } else { leaf.index.max(*index) };
                }
                None
            }
            IndexWrite::PruneReverse { edges, .. } => {
                for (edge, index) in edges {
                    if self.reverse_records.get(edge).is_some_and(|it| it <= index) {
                        self.reverse_records.remove(edge);
                    }
                }
                None
            }
            IndexWrite::Depart { ancestor, parent, documents } => {
                let log = objects.entry(find_document(ancestor)?).or_default();
                let parent = parent.as_ref().and_then(find_document).map(|it| it.index);
                let rejection = find_depart_rejection(log, parent, leaf.timestamp_ms);
                let documents = documents.iter().filter(|_| rejection.is_none());
                log.departures.extend(documents.map(|id| (id.clone(), leaf.index)));
                rejection
            }
            IndexWrite::PruneDepartures { ancestor, documents } => {
                let departures =
                    &mut objects.entry(find_document(ancestor)?).or_default().departures;
                departures
                    .retain(|id, index| !documents.iter().any(|it| it.0 == *id && *index <= it.1));
                None
            }
            &IndexWrite::Begin { id, .. } => {
                self.begin_backfill(id, leaf.index);
                None
            }
            &IndexWrite::Complete { id, scope, .. } => self.complete_backfill(id, scope),
        };
        Some((rejection.map_or(Outcome::Unchanged, Outcome::Rejected), None))
    }

    fn begin_backfill(&mut self, id: [u8; 16], leaf_index: u64) {
        let current = self.state.filter(|(_, current_id, _)| *current_id == id);
        let has_all_grants = self.state.is_some_and(|(.., flags)| flags[1]);
        self.state = current.or(Some((leaf_index + 1, id, [false, has_all_grants, false])));
    }

    fn complete_backfill(&mut self, id: [u8; 16], scope: IndexScope) -> Option<Rejection> {
        let Some((.., flags)) = self.state.as_mut().filter(|(_, current_id, _)| *current_id == id)
        else {
            return Some(Rejection::VersionMismatch);
        };
        flags[..if scope == IndexScope::All { 3 } else { 1 }].fill(true);
        None
    }

    pub(super) fn encode_records(&self, shard: ShardId) -> Vec<StateRecord> {
        let mut records =
            Vec::from_iter(self.reverse_records.iter().map(|(edge, index)| match edge {
                Edge::Member { group, member } => {
                    let object = ObjectKey::for_memberships(member);
                    encode_reverse_record(object, EntryPosition::FIRST_REVERSE, group, *index)
                }
                Edge::Child { child, parent } => {
                    let object = ObjectKey::for_document(parent);
                    encode_reverse_record(object, EntryPosition::FIRST_CHILD, child, *index)
                }
            }));
        if let Some(state) = self.state {
            let marker = encode(&(ObjectKey::for_index_marker(shard), [0_u8; 33]));
            records.push((marker, encode(&(ObjectStatus::Active, 0_u64, 0_u8))));
            records.push((encode(&(7_u8, [0_u8; 65])), encode(&state)));
        }
        records
    }
}

fn confirm_absence(
    namespace: Namespace,
    objects: &mut HashMap<ObjectId, ObjectLog>,
    edge: &Edge,
    leaf: &WriteLeaf,
) -> Option<(Outcome, Option<u64>)> {
    Some(match edge {
        Edge::Member { group, member } => {
            let group = namespace.find_object(Kind::Group, group)?;
            let slot = namespace.find_slot(group, member);
            objects.entry(group).or_default().confirm_absence(leaf, slot)
        }
        Edge::Child { child, parent } => {
            let [child, parent] =
                [child, parent].map(|id| namespace.find_object(Kind::Document, id));
            objects.entry(child?).or_default().confirm_parent(leaf, Some(parent?.index))
        }
    })
}

fn find_depart_rejection(
    log: &ObjectLog,
    parent: Option<u8>,
    timestamp_ms: u64,
) -> Option<Rejection> {
    let state = log.get_state();
    let is_paused =
        log.paused_at_ms.is_some_and(|it| it.abs_diff(timestamp_ms) < DEPARTURE_PAUSE_MS);
    (state.status == ObjectStatus::Deleted)
        .then_some(Rejection::DocumentDeleted)
        .or((state.parent != parent).then_some(Rejection::ParentChanged))
        .or(is_paused.then_some(Rejection::Contended))
}
