//! Replays a shard's reverse and departure records, by the rules of `docs/reference/write-rules.md`.

use std::collections::HashMap;

use freshledger_protocol::{
    Edge, EntryPosition, FormatVersion, Identifier, IndexWrite, ObjectKey, ObjectStatus, Outcome,
    Principal, Rejection, ShardId, encode,
};

use super::hashing::StateRecord;
use super::object_log::{ObjectLog, WriteLeaf};
use crate::model::{Kind, ObjectId};
use crate::namespace::Namespace;

const DEPARTURE_PAUSE_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct IndexReplay {
    /// Whether the shard's first leaf has format version 5.
    pub(super) has_initial_index: bool,
    /// The lowest base of an addition or a move, the backfill's id, and whether it is complete.
    state: Option<(u64, [u8; 16], bool)>,
    /// The `written_index` of each edge's reverse record, by member and group.
    reverse_records: HashMap<(Principal, Identifier), u64>,
}

impl IndexReplay {
    pub(super) fn apply_first_leaf(&mut self, version: FormatVersion) {
        self.has_initial_index = version >= FormatVersion::V5;
        self.state = self.has_initial_index.then_some((0, [0; 16], true));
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
        let get_key = |edge: &Edge| (edge.member.clone(), edge.group.clone());
        let rejection = match write {
            IndexWrite::ConfirmAbsent(edge) => {
                let group = namespace.find_object(Kind::Group, &edge.group)?;
                let slot = namespace.find_slot(group, &edge.member);
                return Some(objects.entry(group).or_default().confirm_absence(leaf, slot));
            }
            IndexWrite::ConfirmParent(id) => {
                return Some(objects.entry(find_document(id)?).or_default().confirm_parent(leaf));
            }
            IndexWrite::AddReverse { edges, is_permanent, .. } => {
                for edge in edges {
                    let index = self.reverse_records.entry(get_key(edge)).or_default();
                    *index = if *is_permanent { u64::MAX } else { leaf.index.max(*index) };
                }
                None
            }
            IndexWrite::PruneReverse { edges, .. } => {
                for (edge, index) in edges {
                    if self.reverse_records.get(&get_key(edge)).is_some_and(|it| it <= index) {
                        self.reverse_records.remove(&get_key(edge));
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
                let current = self.state.filter(|(_, current_id, _)| *current_id == id);
                self.state = current.or(Some((leaf.index + 1, id, false)));
                None
            }
            IndexWrite::Complete { id, .. } => match &mut self.state {
                Some((_, current_id, is_complete)) if current_id == id => {
                    *is_complete = true;
                    None
                }
                _ => Some(Rejection::VersionMismatch),
            },
        };
        Some((rejection.map_or(Outcome::Unchanged, Outcome::Rejected), None))
    }

    pub(super) fn encode_records(&self, shard: ShardId) -> Vec<StateRecord> {
        let mut records =
            Vec::from_iter(self.reverse_records.iter().map(|((member, group), index)| {
                let object = ObjectKey::for_memberships(member);
                encode_reverse_record(object, EntryPosition::FIRST_REVERSE, group, *index)
            }));
        if let Some(state) = self.state {
            let marker = encode(&(ObjectKey::for_index_marker(shard), [0_u8; 33]));
            records.push((marker, encode(&(ObjectStatus::Active, 0_u64, 0_u8))));
            records.push((encode(&(7_u8, [0_u8; 65])), encode(&state)));
        }
        records
    }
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

/// Encodes a reverse or a departure record, in the section that starts at `first`.
pub(super) fn encode_reverse_record(
    object: ObjectKey,
    first: EntryPosition,
    target: &Identifier,
    written_index: u64,
) -> StateRecord {
    let value = (Principal::Group(target.clone()), 0_u8, Some(written_index));
    (encode(&(object, first.with_target(target))), encode(&value))
}
