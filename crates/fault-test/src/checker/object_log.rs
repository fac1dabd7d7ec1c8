//! The state machine of one object, by `docs/guide/permissions.md`, and its records, by
//! `docs/reference/formats.md`.

use std::collections::HashMap;

use borsh::BorshSerialize;
use freshledger_protocol::{
    DocumentChange, EntryPosition, GranteePrefix, Identifier, ObjectKey, ObjectStatus, Outcome,
    Principal, Rejection, ShardId, Write, WriteBody, encode,
};

use super::hashing::{StateRecord, encode_reverse_record};
use super::send_time::SendSizes;
use crate::model::{
    ACCOUNT_COUNT, Change, FIRST_GROUP_SLOT, Kind, ObjectId, ObjectState, SLOT_COUNT, WriteCall,
};
use crate::namespace::Namespace;

pub(super) const STALE_BASE: Outcome = Outcome::Rejected(Rejection::StaleBase);
pub(super) const HAS_DEPARTURES: Outcome = Outcome::Rejected(Rejection::HasDepartures);
const LIFETIME_MS_MAX: u64 = 8_192;
const PARENT_KEY_INDEX: usize = SLOT_COUNT as usize + 1;

#[derive(Default)]
pub(super) struct ObjectLog {
    /// Each leaf that changed the object, with the state after it.
    pub(super) changes: Vec<(u64, ObjectState)>,
    pub(super) last_leaf_index: Option<u64>,
    /// For each slot, and then for the status, the parent and each block, the log size after the newest write
    /// that named it.
    written_sizes: [u64; PARENT_KEY_INDEX + 1 + ACCOUNT_COUNT as usize],
    /// The log size after the newest narrowing.
    pub(super) narrowed_size: u64,
    /// The index of each revocation, removal, block, trash and move.
    removal_indexes: Vec<u64>,
    /// The index of the newest leaf that lowered a role or made an entry expire earlier.
    lowering_index: Option<u64>,
    /// The hints of the newest move that was not rejected.
    ancestor_hints: Vec<ObjectKey>,
    /// The index of the first leaf of format version 2, unless all of this object's leaves precede it.
    upgrade_index: Option<u64>,
    /// Once the object has a leaf of format version 5, its version before that leaf.
    extended_version: Option<Option<u64>>,
    /// The `written_index` of each departure record, by moving document.
    pub(super) departures: HashMap<Identifier, u64>,
    /// The time of the last rejection for a departure record, unless a move or a deletion followed.
    pub(super) paused_at_ms: Option<u64>,
    /// For each slot, whether a leaf of format version 5 has changed its role or indexed it.
    is_indexed: [bool; SLOT_COUNT as usize],
    /// The parent at a deletion of format version 5, and that leaf's index.
    former_parent: Option<(u8, u64)>,
}

fn get_key_index(change: Change) -> usize {
    match change {
        Change::Grant(slot, _) | Change::GrantUntil(slot, ..) | Change::Revoke(slot) => slot.into(),
        Change::SetStatus(_) => SLOT_COUNT.into(),
        Change::SetParent(_) | Change::SetRestrictedParent(_) => PARENT_KEY_INDEX,
        Change::SetBlock(slot, _) => PARENT_KEY_INDEX + 1 + usize::from(slot),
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
    pub(super) fn get_state(&self) -> ObjectState {
        self.changes.last().map(|(_, state)| *state).unwrap_or_default()
    }

    /// Makes `leaf` the newest, and returns the index of the one before.
    fn record_leaf(&mut self, leaf: &WriteLeaf) -> Option<u64> {
        self.upgrade_index = leaf.upgrade_index;
        if leaf.has_version_5 {
            self.extended_version.get_or_insert(self.changes.last().map(|(index, _)| *index));
        }
        self.last_leaf_index.replace(leaf.index)
    }

    /// Applies `leaf`, which confirms that the member in `slot` is absent. Returns the outcome and the
    /// previous leaf that the rules demand.
    pub(super) fn confirm_absence(
        &mut self,
        leaf: &WriteLeaf,
        slot: Option<u8>,
    ) -> (Outcome, Option<u64>) {
        let is_present = slot.is_some_and(|slot| self.get_state().get_role(slot).is_some());
        self.confirm_key(leaf, slot.map(usize::from), is_present.then_some(Rejection::Present))
    }

    /// Like [`Self::confirm_absence`], for the parent, which must differ from any `absent_parent`.
    pub(super) fn confirm_parent(
        &mut self,
        leaf: &WriteLeaf,
        absent_parent: Option<u8>,
    ) -> (Outcome, Option<u64>) {
        let state = self.get_state();
        let is_present = absent_parent.is_some() && state.parent == absent_parent;
        let rejection = (state.status == ObjectStatus::Deleted)
            .then_some(Rejection::DocumentDeleted)
            .or(is_present.then_some(Rejection::Present));
        self.confirm_key(leaf, Some(PARENT_KEY_INDEX), rejection)
    }

    /// Adds the grants with `prefixes` of this log's `object` to the grant index.
    pub(super) fn index_grants(
        &mut self,
        namespace: Namespace,
        object: ObjectId,
        prefixes: &[GranteePrefix],
    ) {
        for slot in 0..SLOT_COUNT {
            let prefix = GranteePrefix::for_principal(&namespace.build_principal(object, slot));
            self.is_indexed[usize::from(slot)] |= prefixes.contains(&prefix);
        }
    }

    /// Notes what the change to `new_state` in the leaf at `index`, of format version 5, indexes.
    fn index_change(&mut self, index: u64, new_state: ObjectState) {
        let state = self.get_state();
        for slot in 0..SLOT_COUNT {
            self.is_indexed[usize::from(slot)] |= state.get_role(slot) != new_state.get_role(slot);
        }
        let parent = state.parent.filter(|_| new_state.status == ObjectStatus::Deleted);
        self.former_parent = parent.map(|parent| (parent, index));
    }

    /// Encodes a document's entries of the grant index, and its former parent.
    fn encode_listing_records(&self, namespace: Namespace, object: ObjectId) -> Vec<StateRecord> {
        let build_target =
            |index| Principal::Group(namespace.build_identifier(ObjectId { index, ..object }));
        let target = build_target(object.index);
        let slots = (0..SLOT_COUNT).filter(|slot| self.is_indexed[usize::from(*slot)]);
        let entries = slots.filter_map(|slot| {
            let position = EntryPosition::for_principal(&namespace.build_principal(object, slot));
            let prefix: [u8; 7] = *position.digest.first_chunk()?;
            let key = (7_u8, 128 + position.section, prefix, [0_u8; 25], target.compute_digest());
            Some((encode(&key), encode(&(&target, Some(self.get_state().get_role(slot)?), 0_u8))))
        });
        let former_parent = self.former_parent.map(|(parent, index)| {
            let key = (namespace.compute_key(object), 7_u8, [0_u8; 32]);
            (encode(&key), encode(&(build_target(parent), 0_u8, Some(index))))
        });
        entries.chain(former_parent).collect()
    }

    fn confirm_key(
        &mut self,
        leaf: &WriteLeaf,
        key_index: Option<usize>,
        rejection: Option<Rejection>,
    ) -> (Outcome, Option<u64>) {
        if let Some(key_index) = key_index.filter(|_| rejection.is_none()) {
            self.written_sizes[key_index] = leaf.index + 1;
        }
        (rejection.map_or(Outcome::Unchanged, Outcome::Rejected), self.record_leaf(leaf))
    }

    /// Applies `call` as `leaf`, and returns the outcome that the rules demand.
    pub(super) fn apply_write(&mut self, leaf: &WriteLeaf, call: &ObjectChanges) -> Outcome {
        let WriteLeaf { index, write: Write { base_size, if_version, .. }, .. } = *leaf;
        let is_narrowed = self.is_narrowed_since_base(leaf) && !leaf.is_unexpired();
        let (version, state) = self.changes.last().copied().unzip();
        let state = state.unwrap_or_default();
        self.record_leaf(leaf);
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
        let is_deletion = new_state.status == ObjectStatus::Deleted;
        let is_move = new_state.parent != state.parent && !is_deletion;
        let is_addition =
            |change| !matches!(change, Change::Revoke(_)) && state.apply_change(change) != state;
        let has_addition = call.object.kind == Kind::Group && call.iter_changes().any(is_addition);
        if (is_move || has_addition) && base_size < leaf.base_size_min {
            return STALE_BASE;
        }
        if is_move || is_deletion {
            self.paused_at_ms = (!self.departures.is_empty()).then_some(leaf.timestamp_ms);
            if self.paused_at_ms.is_some() {
                return HAS_DEPARTURES;
            }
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
        if leaf.has_version_5 && call.object.kind == Kind::Document {
            self.index_change(index, new_state);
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

    /// Lists each change with the states before and after it, newest first.
    fn iter_transitions(&self) -> impl Iterator<Item = (u64, ObjectState, ObjectState)> {
        (0..self.changes.len()).rev().map(|count| {
            let old = self.changes[..count].last().map(|(_, state)| *state).unwrap_or_default();
            (self.changes[count].0, old, self.changes[count].1)
        })
    }

    /// Returns `None` if the object has only departure records.
    fn encode_header(&self, namespace: Namespace, object: ObjectId) -> Option<Vec<u8>> {
        let (state, version) = (self.get_state(), self.changes.last().map(|(index, _)| *index));
        let build_header = |tag: u8| Some((tag, self.last_leaf_index?, version));
        let parent =
            state.parent.map(|index| namespace.build_identifier(ObjectId { index, ..object }));
        let Some(extended_version) = self.extended_version.filter(|_| object.kind != Kind::Account)
        else {
            let parent = parent.zip(self.find_start_index(|it| it.parent == state.parent));
            return Some(encode_with_trailer(build_header(state.status as u8)?, parent));
        };
        let link_change = self.iter_transitions().find(|(_, old, new)| {
            (old.status, new.status) == (ObjectStatus::Trashed, ObjectStatus::Active)
                || (old.get_link() != new.get_link() && new.status != ObjectStatus::Deleted)
        });
        let link_index = link_change.map(|(index, ..)| index).max(extended_version);
        let link_index = link_index.filter(|_| object.kind == Kind::Document);
        let has_had = |predicate: &dyn Fn(&ObjectState) -> bool| {
            self.changes.iter().any(|(_, it)| predicate(it))
        };
        let flags = [
            has_had(&|it| it.blocks.contains(&true)),
            object.kind == Kind::Group
                && has_had(&|it| it.roles[FIRST_GROUP_SLOT.into()..].iter().any(Option::is_some)),
            state.is_restricted,
            link_index.is_some(),
            parent.is_some(),
        ];
        let flags = flags.into_iter().rfold(0_u8, |bits, flag| bits << 1 | u8::from(flag));
        let mut bytes = encode_with_trailer(
            build_header(state.status as u8 + 4)?,
            (flags > 0).then_some(flags),
        );
        bytes.extend(link_index.iter().flat_map(encode).chain(parent.iter().flat_map(encode)));
        Some(bytes)
    }

    /// Encodes the blocks, the departure records and their pause.
    fn encode_hierarchy_records(&self, namespace: Namespace, object: ObjectId) -> Vec<StateRecord> {
        let (key, state) = (namespace.compute_key(object), self.get_state());
        let mut records = Vec::from_iter(self.departures.iter().map(|(document, index)| {
            encode_reverse_record(key, EntryPosition::FIRST_DEPARTURE, document, *index)
        }));
        records.extend(
            self.paused_at_ms.map(|it| (encode(&(key, 0xff_u8, [0xfe_u8; 32])), encode(&it))),
        );
        for slot in (0..ACCOUNT_COUNT).filter(|_| state.status != ObjectStatus::Deleted) {
            let mut transitions = self.iter_transitions();
            let change =
                transitions.find(|(_, old, new)| old.is_blocked(slot) != new.is_blocked(slot));
            let account = namespace.build_principal(object, slot);
            let position = encode(&(key, EntryPosition::for_block(&account)));
            records.extend(
                change.map(|(index, ..)| {
                    (position, encode(&(account, state.is_blocked(slot), index)))
                }),
            );
        }
        records
    }

    pub(super) fn encode_records(
        &self,
        namespace: Namespace,
        object: ObjectId,
    ) -> Vec<StateRecord> {
        let (key, state) = (namespace.compute_key(object), self.get_state());
        let mut records = self.encode_hierarchy_records(namespace, object);
        if object.kind == Kind::Document {
            records.extend(self.encode_listing_records(namespace, object));
        }
        let header = self.encode_header(namespace, object);
        records.extend(header.map(|header| (encode(&(key, EntryPosition::HEADER)), header)));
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
            && self.extended_version.is_none()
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
    pub(super) has_version_5: bool,
    /// The lowest base of an addition or a move, which a backfill raises.
    pub(super) base_size_min: u64,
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
