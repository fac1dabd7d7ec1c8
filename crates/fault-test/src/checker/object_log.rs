//! The state machine of one object, by `docs/guide/permissions.md`, and its records, by
//! `docs/reference/formats.md`.

use std::collections::HashMap;

use borsh::BorshSerialize;
use freshledger_protocol::{
    DocumentChange, EntryPosition, ObjectKey, ObjectStatus, Outcome, Rejection, ShardId, Write,
    WriteBody, encode,
};

use super::hashing::StateRecord;
use super::send_time::SendSizes;
use crate::model::{Change, Kind, ObjectId, ObjectState, SLOT_COUNT, WriteCall};
use crate::namespace::Namespace;

pub(super) const STALE_BASE: Outcome = Outcome::Rejected(Rejection::StaleBase);
const LIFETIME_MS_MAX: u64 = 8_192;

#[derive(Default)]
pub(super) struct ObjectLog {
    /// Each leaf that changed the object, with the state after it.
    pub(super) changes: Vec<(u64, ObjectState)>,
    pub(super) last_leaf_index: Option<u64>,
    /// For each slot, and then for the status and the parent, the log size after the newest write that named it.
    written_sizes: [u64; SLOT_COUNT as usize + 2],
    /// The log size after the newest narrowing.
    pub(super) narrowed_size: u64,
    /// The index of each revocation, removal, trash and move.
    removal_indexes: Vec<u64>,
    /// The index of the newest leaf that lowered a role or made an entry expire earlier.
    lowering_index: Option<u64>,
    /// The hints of the newest move that was not rejected.
    ancestor_hints: Vec<ObjectKey>,
    /// The index of the first leaf of format version 2, unless all of this object's leaves precede it.
    upgrade_index: Option<u64>,
}

fn get_key_index(change: Change) -> usize {
    match change {
        Change::Grant(slot, _) | Change::GrantUntil(slot, ..) | Change::Revoke(slot) => slot.into(),
        Change::SetStatus(_) => SLOT_COUNT.into(),
        Change::SetParent(_) => usize::from(SLOT_COUNT) + 1,
    }
}

/// What a leaf's write does to the model.
pub(super) struct ObjectChanges {
    pub(super) object: ObjectId,
    changes: Vec<Change>,
    /// Whether it also revokes a principal that has no slot.
    has_tag: bool,
}

impl ObjectChanges {
    pub(super) fn from_call(call: &WriteCall) -> Self {
        let (changes, has_tag) = (call.iter_changes().collect(), call.base_size.is_none());
        Self { object: call.object, changes, has_tag }
    }

    /// Converts a `write` of a [`Call::RevokeAll`] of one of `documents`, which only revokes.
    pub(super) fn from_revocations(
        namespace: Namespace,
        documents: &HashMap<ObjectKey, ObjectId>,
        write: &Write,
    ) -> Option<Self> {
        let WriteBody::Document { changes, .. } = &write.body else { return None };
        let object = *documents.get(&write.body.compute_object_key())?;
        let slots = changes.iter().map(|change| match change {
            DocumentChange::Revoke(principal) => Some(namespace.find_slot(object, principal)),
            _ => None,
        });
        let slots = slots.collect::<Option<Vec<_>>>()?;
        let changes = slots.iter().flatten().copied().map(Change::Revoke).collect();
        Some(Self { object, changes, has_tag: slots.contains(&None) })
    }

    pub(super) fn iter_changes(&self) -> impl Iterator<Item = Change> {
        self.changes.iter().copied()
    }
}

impl ObjectLog {
    /// Applies `call` as `leaf`, and returns the outcome that the rules demand.
    pub(super) fn apply_write(&mut self, leaf: &WriteLeaf, call: &ObjectChanges) -> Outcome {
        let WriteLeaf { index, write: Write { base_size, if_version, .. }, .. } = *leaf;
        let is_narrowed = self.is_narrowed_since_base(leaf) && !leaf.is_unexpired();
        let (version, state) = self.changes.last().copied().unzip();
        let state = state.unwrap_or_default();
        (self.last_leaf_index, self.upgrade_index) = (Some(index), leaf.upgrade_index);
        if call.object.kind == Kind::Document && state.status == ObjectStatus::Deleted {
            return Outcome::Rejected(Rejection::DocumentDeleted);
        }
        let new_state = call.iter_changes().fold(state, ObjectState::apply_change);
        if state.status == ObjectStatus::Deleted && new_state != state {
            return Outcome::Rejected(Rejection::AccountDeleted);
        }
        if if_version.is_some_and(|expected| expected != version) {
            return Outcome::Rejected(Rejection::VersionMismatch);
        }
        let is_late = |change| is_narrowed || self.written_sizes[get_key_index(change)] > base_size;
        if call.iter_changes().any(|change| state.is_widened_by(change) && is_late(change)) {
            return STALE_BASE;
        }
        call.iter_changes().for_each(|it| self.written_sizes[get_key_index(it)] = index + 1);
        if leaf.upgrade_index.is_some() && call.iter_changes().any(|it| state.is_lowered_by(it)) {
            (self.lowering_index, self.narrowed_size) = (Some(index), index + 1);
        }
        if call.has_tag || call.iter_changes().any(Change::is_removal) {
            self.narrowed_size = index + 1;
            self.removal_indexes.push(index);
        }
        if let Some(hints) = &leaf.ancestor_hints {
            self.ancestor_hints.clone_from(hints);
        }
        if new_state == state {
            return Outcome::Unchanged;
        }
        self.changes.push((index, new_state));
        Outcome::Changed
    }

    /// Returns whether the rules of `leaf` count a narrowing between its base and itself.
    fn is_narrowed_since_base(&self, leaf: &WriteLeaf) -> bool {
        let base_size = leaf.send_sizes.map_or(leaf.write.base_size, |sizes| sizes.sent_size);
        if let Some(SendSizes { sent_size, contention_index }) = leaf.send_sizes
            && let Some(index) = self.removal_indexes.iter().rfind(|index| **index < sent_size)
            && *index >= contention_index
        {
            return false;
        }
        match leaf.upgrade_index {
            None => false,
            Some(index) if base_size < index => self.last_leaf_index >= Some(base_size),
            Some(_) => self.narrowed_size > base_size,
        }
    }

    /// Returns the index of the leaf since which every state of the object satisfies `predicate`.
    fn find_start_index(&self, predicate: impl Fn(&ObjectState) -> bool) -> Option<u64> {
        let changes = self.changes.iter().rev().take_while(|(_, state)| predicate(state));
        changes.last().map(|(index, _)| *index)
    }

    /// Returns the index of the newest leaf that untrashed the object or cleared its parent.
    fn find_untrash_index(&self) -> Option<u64> {
        self.changes.array_windows().rev().find_map(|[(_, old), (index, new)]| {
            let statuses = (old.status, new.status);
            let is_parent_cleared = old.parent.is_some() && new.parent.is_none();
            (statuses == (ObjectStatus::Trashed, ObjectStatus::Active) || is_parent_cleared)
                .then_some(*index)
        })
    }

    pub(super) fn encode_records(
        &self,
        namespace: Namespace,
        object: ObjectId,
    ) -> Vec<StateRecord> {
        let key = namespace.compute_key(object);
        let (version, state) = self.changes.last().copied().unzip();
        let state = state.unwrap_or_default();
        let header = (state.status, self.last_leaf_index.expect("it has a leaf"), version);
        let parent =
            state.parent.map(|index| namespace.build_identifier(ObjectId { index, ..object }));
        let parent = parent.zip(self.find_start_index(|it| it.parent == state.parent));
        let mut records =
            vec![(encode(&(key, EntryPosition::HEADER)), encode_with_trailer(header, parent))];
        if state.parent.is_some() && !self.ancestor_hints.is_empty() {
            records.push((
                encode(&(key, 0xff_u8, [0_u8; 32])),
                self.ancestor_hints.iter().flat_map(encode).collect(),
            ));
        }
        if let Some(index) = self.lowering_index.filter(|_| state.status != ObjectStatus::Deleted) {
            records.push((encode(&(key, [0xff_u8; 33])), encode(&index)));
        }
        let is_upgraded = |index: &u64| self.upgrade_index.is_some_and(|first| first <= *index);
        if let Some(index) = self.find_untrash_index().filter(is_upgraded)
            && state.status != ObjectStatus::Deleted
        {
            records.push((encode(&(key, [0_u8, 1], [0_u8; 31])), encode(&([0_u8, 0, 1], index))));
        }
        for slot in (0..SLOT_COUNT).filter(|slot| state.get_role(*slot).is_some()) {
            let principal = namespace.build_principal(object, slot);
            let get_entry = |state: &ObjectState| (state.get_role(slot), state.get_end_time(slot));
            let start_index = self.find_start_index(|it| get_entry(it) == get_entry(&state));
            let (role, added_index) = if object.kind == Kind::Group {
                (None, start_index)
            } else {
                (state.get_role(slot), start_index.filter(is_upgraded))
            };
            let position = EntryPosition::for_principal(&principal);
            let expiry_ms = state.expiries[usize::from(slot)].map(|expiry| expiry.to_time().0);
            let entry = encode_with_trailer((principal, role, added_index), expiry_ms);
            records.push((encode(&(key, position)), entry));
        }
        records
    }
}

fn encode_with_trailer(
    value: impl BorshSerialize,
    trailer: Option<impl BorshSerialize>,
) -> Vec<u8> {
    trailer.map_or_else(|| encode(&value), |trailer| encode(&(&value, trailer)))
}

/// A leaf that holds a write.
#[derive(Debug)]
pub(super) struct WriteLeaf {
    pub(super) shard: ShardId,
    pub(super) index: u64,
    /// The index of the first leaf of format version 2, unless this leaf precedes it.
    pub(super) upgrade_index: Option<u64>,
    pub(super) timestamp_ms: u64,
    /// `None` for a rejection as late, because a leader may ignore any send time.
    pub(super) send_sizes: Option<SendSizes>,
    /// The write without its hints, which its client chose.
    pub(super) write: Write,
    /// `None` unless it sets a parent.
    pub(super) ancestor_hints: Option<Vec<ObjectKey>>,
    pub(super) outcome: Outcome,
    pub(super) previous_leaf_index: Option<u64>,
}

impl WriteLeaf {
    /// Returns whether the last 8 bytes of the request id are an expiry shortly after the timestamp.
    fn is_unexpired(&self) -> bool {
        let expiry_ms = (u128::from_le_bytes(self.write.request_id.0) >> 64) as u64;
        self.timestamp_ms < expiry_ms && expiry_ms - self.timestamp_ms <= LIFETIME_MS_MAX
    }
}
