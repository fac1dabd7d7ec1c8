//! Replays a shard's final log by the rules of `docs/records.md`.

use std::collections::HashMap;

use anyhow::Context;
use freshledger_protocol::{
    DocumentChange, EntryPosition, FormatVersion, Leaf, LeafContent, ObjectKey, ObjectStatus,
    Outcome, Rejection, ShardId, Version, Write, WriteBody, decode, encode,
};

use super::account_filter::FilterReplay;
use super::hashing::{StateRecord, compute_state_root};
use super::principal_index::PrincipalIndex;
use super::send_time::{SendSizes, find_send_sizes};
use super::{Property, ShardLog, Violations};
use crate::history::{Call, History, Operation};
use crate::model::{Change, Kind, ObjectId, ObjectState, SLOT_COUNT, WriteCall};
use crate::namespace::Namespace;

const STALE_BASE: Outcome = Outcome::Rejected(Rejection::StaleBase);
const LIFETIME_MS_MAX: u64 = 8_192;

/// One version of an object.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Revision {
    pub(super) version: Version,
    pub(super) state: ObjectState,
    /// The index of the leaf that replaced it.
    pub(super) next_version: Version,
}

#[derive(Default)]
struct ObjectLog {
    /// Each leaf that changed the object, with the state after it.
    changes: Vec<(u64, ObjectState)>,
    last_leaf_index: Option<u64>,
    /// For each slot, and last for the status, the log size after the newest write that named it.
    written_sizes: [u64; SLOT_COUNT as usize + 1],
    /// The log size after the newest narrowing.
    narrowed_size: u64,
    /// The index of each revocation, removal and trash.
    removal_indexes: Vec<u64>,
    /// The index of the newest leaf that lowered a role.
    lowering_index: Option<u64>,
    /// The index of the first leaf of format version 2, unless all of this object's leaves precede it.
    upgrade_index: Option<u64>,
}

fn get_key_index(change: Change) -> usize {
    match change {
        Change::Grant(slot, _) | Change::Revoke(slot) => slot.into(),
        Change::SetStatus(_) => SLOT_COUNT.into(),
    }
}

/// What a leaf's write does to the model.
struct ObjectChanges {
    object: ObjectId,
    changes: Vec<Change>,
    /// Whether it also revokes a principal that has no slot.
    has_tag: bool,
}

impl ObjectChanges {
    fn from_call(call: &WriteCall) -> Self {
        let (changes, has_tag) = (call.iter_changes().collect(), call.base_size.is_none());
        Self { object: call.object, changes, has_tag }
    }

    /// Converts a `write` of a [`Call::RevokeAll`] of one of `documents`, which only revokes.
    fn from_revocations(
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

    fn iter_changes(&self) -> impl Iterator<Item = Change> {
        self.changes.iter().copied()
    }
}

impl ObjectLog {
    /// Applies `call` as `leaf`, and returns the outcome that the rules demand.
    fn apply_write(&mut self, leaf: &WriteLeaf, call: &ObjectChanges) -> Outcome {
        let WriteLeaf { index, write: Write { base_size, if_version, .. }, .. } = *leaf;
        let is_narrowed = self.is_narrowed_since_base(leaf) && !leaf.is_unexpired();
        let (version, state) = self.changes.last().copied().unzip();
        let state = state.unwrap_or_default();
        (self.last_leaf_index, self.upgrade_index) = (Some(index), leaf.upgrade_index);
        if call.object.kind == Kind::Document && state.status == ObjectStatus::Deleted {
            return Outcome::Rejected(Rejection::DocumentDeleted);
        }
        if if_version.is_some_and(|expected| expected != version) {
            return Outcome::Rejected(Rejection::VersionMismatch);
        }
        let is_late = |change| is_narrowed || self.written_sizes[get_key_index(change)] > base_size;
        if call.iter_changes().any(|change| state.is_widened_by(change) && is_late(change)) {
            return STALE_BASE;
        }
        call.iter_changes().for_each(|it| self.written_sizes[get_key_index(it)] = index + 1);
        let is_lowering = |change| matches!(change, Change::Grant(slot, role) if Some(role) < state.get_role(slot));
        let is_removal =
            |change| matches!(change, Change::Revoke(_) | Change::SetStatus(ObjectStatus::Trashed));
        if leaf.upgrade_index.is_some() && call.iter_changes().any(is_lowering) {
            (self.lowering_index, self.narrowed_size) = (Some(index), index + 1);
        }
        if call.has_tag || call.iter_changes().any(is_removal) {
            self.narrowed_size = index + 1;
            self.removal_indexes.push(index);
        }
        let new_state = call.iter_changes().fold(state, ObjectState::apply_change);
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

    /// Returns the index of the newest leaf that untrashed the object.
    fn find_untrash_index(&self) -> Option<u64> {
        self.changes.array_windows().rev().find_map(|[(_, old), (index, new)]| {
            let statuses = (old.status, new.status);
            (statuses == (ObjectStatus::Trashed, ObjectStatus::Active)).then_some(*index)
        })
    }

    fn encode_records(&self, namespace: Namespace, object: ObjectId) -> Vec<StateRecord> {
        let key = namespace.compute_key(object);
        let (version, state) = self.changes.last().copied().unzip();
        let state = state.unwrap_or_default();
        let header = (state.status, self.last_leaf_index.expect("it has a leaf"), version);
        let mut records = vec![(encode(&(key, EntryPosition::HEADER)), encode(&header))];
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
            let start_index = self.find_start_index(|it| it.get_role(slot) == state.get_role(slot));
            let (role, added_index) = if object.kind == Kind::Group {
                (None, start_index)
            } else {
                (state.get_role(slot), start_index.filter(is_upgraded))
            };
            let position = EntryPosition::for_principal(&principal);
            records.push((encode(&(key, position)), encode(&(principal, role, added_index))));
        }
        records
    }
}

/// The leaves of one operation. All but the last were rejected as late, and then reissued.
#[derive(Debug, Clone, Copy)]
pub(super) struct LoggedWrite {
    pub(super) first_index: u64,
    pub(super) last_index: u64,
    pub(super) outcome: Outcome,
}

/// Every version of every object of one shard.
#[derive(Default)]
pub(super) struct Replay {
    objects: HashMap<ObjectId, ObjectLog>,
    filter: FilterReplay,
    /// By operation id.
    pub(super) writes: HashMap<u64, LoggedWrite>,
    /// For each leaf, the latest start of an operation that wrote it or an earlier leaf.
    earliest_times_ns: Vec<u64>,
    /// The epoch and activation leaves, with their indexes.
    pub(super) membership_leaves: Vec<(u64, LeafContent)>,
    pub(super) stale_base_count: usize,
    pub(super) send_time_count: usize,
    pub(super) is_state_root_checked: bool,
}

/// A leaf that holds a write.
#[derive(Debug)]
struct WriteLeaf {
    shard: ShardId,
    index: u64,
    /// The index of the first leaf of format version 2, unless this leaf precedes it.
    upgrade_index: Option<u64>,
    timestamp_ms: u64,
    /// `None` for a rejection as late, because a leader may ignore any send time.
    send_sizes: Option<SendSizes>,
    write: Write,
    outcome: Outcome,
    previous_leaf_index: Option<u64>,
}

impl WriteLeaf {
    /// Returns whether the last 8 bytes of the request id are an expiry shortly after the timestamp.
    fn is_unexpired(&self) -> bool {
        let expiry_ms = (u128::from_le_bytes(self.write.request_id.0) >> 64) as u64;
        self.timestamp_ms < expiry_ms && expiry_ms - self.timestamp_ms <= LIFETIME_MS_MAX
    }
}

impl Replay {
    pub(super) fn new(
        history: &History,
        shard: ShardId,
        log: &ShardLog,
        violations: &Violations,
    ) -> anyhow::Result<Self> {
        let namespace = history.header.namespace;
        let mut replay = Self::default();
        let (mut has_foreign_write, mut timestamps_ms) = (false, Vec::new());
        let (mut upgrade_index, mut principal_index) = (None, PrincipalIndex::default());
        let revoked_documents = collect_revoked_documents(history);
        for (bytes, index) in log.leaves.iter().zip(0..) {
            let leaf: Leaf =
                decode(bytes).with_context(|| format!("leaf {index} of shard {shard}"))?;
            replay.earliest_times_ns.push(replay.get_earliest_time_ns(index));
            upgrade_index =
                upgrade_index.or((leaf.format_version >= FormatVersion::V2).then_some(index));
            principal_index.apply_leaf(index, &leaf);
            timestamps_ms.push(leaf.timestamp_ms);
            if matches!(leaf.content, LeafContent::Epoch(_) | LeafContent::Activation(..)) {
                replay.membership_leaves.push((index, leaf.content.clone()));
            }
            let LeafContent::Write { write, outcome, previous_leaf_index, .. } = leaf.content
            else {
                continue;
            };
            if replay.filter.apply_write(index, &write.body, leaf.format_version) {
                continue;
            }
            let has_send_times = leaf.format_version >= FormatVersion::V3 && outcome != STALE_BASE;
            let leaf = WriteLeaf {
                shard,
                index,
                upgrade_index,
                timestamp_ms: leaf.timestamp_ms,
                send_sizes: find_send_sizes(&write, &timestamps_ms).filter(|_| has_send_times),
                write,
                outcome,
                previous_leaf_index,
            };
            let Some(operation_id) = namespace.find_operation_id(&leaf.write) else {
                match ObjectChanges::from_revocations(namespace, &revoked_documents, &leaf.write) {
                    Some(changes) => replay.apply_leaf(&changes, &leaf, violations),
                    None => has_foreign_write = true,
                }
                continue;
            };
            match find_sender(history, operation_id, &leaf) {
                Some((operation, call)) => {
                    replay.check_identity(history, operation, &leaf, violations);
                    replay.apply_leaf(&ObjectChanges::from_call(call), &leaf, violations);
                }
                None => violations
                    .add(Property::Linearizability, format_args!("no operation sent {leaf:?}")),
            }
        }
        if let Some(head) = log.head.filter(|_| !has_foreign_write)
            && let Some(index_records) = principal_index.encode_records()
        {
            replay.is_state_root_checked = true;
            if replay.compute_state_root(namespace, index_records) != head.state_root {
                let reason = "the state root differs from that of a replay";
                violations.add(Property::Linearizability, format_args!("{reason}: {head:?}"));
            }
        }
        Ok(replay)
    }

    /// Checks the rules for retries: at most once, inside the window, and no late reissue.
    fn check_identity(
        &mut self,
        history: &History,
        operation: &Operation,
        leaf: &WriteLeaf,
        violations: &Violations,
    ) {
        let WriteLeaf { index, outcome, write: Write { base_size, .. }, .. } = *leaf;
        let report_violation = |reason| {
            let property = Property::Linearizability;
            violations.add(property, format_args!("{reason}: {leaf:?} of {operation:?}"));
        };
        if index.checked_sub(base_size).is_none_or(|age| age >= history.header.window) {
            report_violation("applied outside the duplicate window");
        } else if self.get_earliest_time_ns(base_size) > operation.end_ns {
            report_violation("reissued after the call returned");
        }
        let previous = self.writes.get(&operation.id);
        if previous.is_some_and(|it| it.outcome != STALE_BASE || it.last_index >= base_size) {
            report_violation("applied twice");
        }
        let first_index = previous.map_or(index, |previous| previous.first_index);
        self.writes.insert(operation.id, LoggedWrite { first_index, last_index: index, outcome });
        let earliest_time_ns = &mut self.earliest_times_ns[index as usize];
        *earliest_time_ns = operation.start_ns.max(*earliest_time_ns);
    }

    fn apply_leaf(&mut self, call: &ObjectChanges, leaf: &WriteLeaf, violations: &Violations) {
        let object = self.objects.entry(call.object).or_default();
        let previous_leaf_index = object.last_leaf_index;
        let follows_narrowing = object.narrowed_size > leaf.write.base_size;
        let outcome = object.apply_write(leaf, call);
        self.send_time_count += usize::from(
            follows_narrowing && leaf.send_sizes.is_some() && outcome == Outcome::Changed,
        );
        self.stale_base_count += usize::from(outcome == STALE_BASE);
        if call.object.kind == Kind::Account
            && !matches!(outcome, Outcome::Rejected(_))
            && !self.filter.admit_deletion(leaf.write.body.compute_object_key())
        {
            violations.add(Property::P4, format_args!("a deletion has no permit: {leaf:?}"));
        }
        let expected = (outcome, previous_leaf_index);
        if (leaf.outcome, leaf.previous_leaf_index) != expected {
            let restores_access = leaf.outcome == Outcome::Changed
                && matches!(outcome, STALE_BASE | Outcome::Rejected(Rejection::DocumentDeleted));
            let property = if restores_access { Property::P4 } else { Property::Linearizability };
            violations.add(property, format_args!("expected {expected:?} in {leaf:?}"));
            if (leaf.outcome, outcome) == (Outcome::Changed, STALE_BASE) {
                violations.add(Property::R7, format_args!("a late write widens access: {leaf:?}"));
            }
        }
    }

    fn compute_state_root(&self, namespace: Namespace, mut records: Vec<StateRecord>) -> [u8; 32] {
        let objects = self.objects.iter();
        records.extend(objects.flat_map(|(object, log)| log.encode_records(namespace, *object)));
        records.extend(self.filter.encode_records());
        records.sort_unstable();
        compute_state_root(&records)
    }

    pub(super) fn get_size(&self) -> u64 {
        self.earliest_times_ns.len() as u64
    }

    /// Returns a time before which the log cannot have had `size` leaves.
    pub(super) fn get_earliest_time_ns(&self, size: u64) -> u64 {
        size.checked_sub(1).map_or(0, |index| self.earliest_times_ns[index as usize])
    }

    /// Iterates over the revision of `object` at log size `size`, and all later ones.
    pub(super) fn iter_revisions(
        &self,
        object: ObjectId,
        size: u64,
    ) -> impl Iterator<Item = Revision> {
        let changes = self.objects.get(&object).map_or(&[][..], |log| &log.changes);
        let applied_count = changes.partition_point(|(index, _)| *index < size);
        (applied_count..=changes.len()).map(|count| {
            let (version, state) = changes[..count].last().copied().unzip();
            let next_version = changes.get(count).map(|(index, _)| *index);
            Revision { version, state: state.unwrap_or_default(), next_version }
        })
    }

    pub(super) fn get_revision(&self, object: ObjectId, size: u64) -> Revision {
        self.iter_revisions(object, size).next().expect("every size has a revision")
    }
}

/// Returns the document of each [`Call::RevokeAll`]. The client chooses its writes, so they have no tag.
fn collect_revoked_documents(history: &History) -> HashMap<ObjectKey, ObjectId> {
    let documents = history.operations.iter().filter_map(|operation| match operation.call {
        Call::RevokeAll(document) => {
            Some((history.header.namespace.compute_key(document), document))
        }
        _ => None,
    });
    documents.collect()
}

/// Returns the operation `operation_id`, if it sent exactly the write in `leaf` to that shard.
fn find_sender<'a>(
    history: &'a History,
    operation_id: u64,
    leaf: &WriteLeaf,
) -> Option<(&'a Operation, &'a WriteCall)> {
    let operation = history.operations.get(operation_id as usize)?;
    let Call::Write(call) = &operation.call else { return None };
    let is_sender = history.header.namespace.build_body(operation_id, call) == leaf.write.body
        && call.if_version == leaf.write.if_version
        && call.base_size.is_none_or(|base_size| base_size == leaf.write.base_size)
        && history.header.compute_shard(call.object) == leaf.shard;
    is_sender.then_some((operation, call))
}
