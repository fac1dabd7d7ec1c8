//! Replays a shard's final log by the rules of `docs/reference/write-rules.md`.

use std::collections::HashMap;

use anyhow::Context;
use freshledger_protocol::{
    DocumentChange, FormatVersion, Leaf, LeafContent, ObjectKey, ObjectStatus, Outcome, Rejection,
    ShardId, Version, Write, WriteBody, decode,
};

use super::account_filter::FilterReplay;
use super::hashing::{StateRecord, compute_state_root};
use super::index_records::IndexReplay;
use super::membership::MembershipRecords;
use super::object_log::{HAS_DEPARTURES, ObjectChanges, ObjectLog, STALE_BASE, WriteLeaf};
use super::principal_index::PrincipalIndex;
use super::send_time::find_send_sizes;
use super::{Property, ShardLog, Violations};
use crate::history::{Call, History, Operation};
use crate::model::{Change, Kind, ObjectId, ObjectState, WriteCall};
use crate::namespace::Namespace;

/// One version of an object.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Revision {
    pub(super) version: Version,
    pub(super) state: ObjectState,
    /// The index of the leaf that replaced it.
    pub(super) next_version: Version,
}

/// The leaves of one operation. All but the last were rejected as late or for a departure
/// record, and then reissued.
#[derive(Debug, Clone, Copy)]
pub(super) struct LoggedWrite {
    pub(super) first_index: u64,
    pub(super) last_index: u64,
    pub(super) leaf_count: usize,
    pub(super) outcome: Outcome,
}

/// Every version of every object of one shard.
#[derive(Default)]
pub(super) struct Replay {
    objects: HashMap<ObjectId, ObjectLog>,
    filter: FilterReplay,
    pub(super) index: IndexReplay,
    /// By operation id.
    pub(super) writes: HashMap<u64, LoggedWrite>,
    /// For each leaf, the latest start of an operation that wrote it or an earlier leaf.
    earliest_times_ns: Vec<u64>,
    /// The leaves that hold no write, with their indexes.
    pub(super) membership_leaves: Vec<(u64, LeafContent)>,
    pub(super) stale_base_count: usize,
    pub(super) departure_conflict_count: usize,
    pub(super) send_time_count: usize,
    pub(super) is_state_root_checked: bool,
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
        let mut membership = MembershipRecords::default();
        let revoked_documents = collect_revoked_documents(history);
        for (bytes, index) in log.leaves.iter().zip(0..) {
            let leaf: Leaf =
                decode(bytes).with_context(|| format!("leaf {index} of shard {shard}"))?;
            replay.earliest_times_ns.push(replay.get_earliest_time_ns(index));
            upgrade_index =
                upgrade_index.or((leaf.format_version >= FormatVersion::V2).then_some(index));
            if index == 0 {
                replay.index.apply_first_leaf(leaf.format_version);
            }
            principal_index.apply_leaf(index, &leaf);
            replay.filter.apply_version(leaf.format_version);
            timestamps_ms.push(leaf.timestamp_ms);
            membership.apply_leaf(shard, &leaf);
            let LeafContent::Write { mut write, outcome, previous_leaf_index, .. } = leaf.content
            else {
                replay.membership_leaves.push((index, leaf.content));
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
                has_version_5: leaf.format_version >= FormatVersion::V5,
                base_size_min: replay.index.get_base_size_min(),
                timestamp_ms: leaf.timestamp_ms,
                send_sizes: find_send_sizes(&write, &timestamps_ms).filter(|_| has_send_times),
                ancestor_hints: take_hints(&mut write.body),
                write,
                outcome,
                previous_leaf_index,
            };
            has_foreign_write |=
                !replay.apply_write(history, &revoked_documents, &leaf, violations);
        }
        if let Some(head) = log.head.filter(|_| !has_foreign_write)
            && let Some(mut index_records) = principal_index.encode_records()
        {
            index_records.extend(replay.index.encode_records(shard));
            index_records.extend(membership.encode_records());
            replay.is_state_root_checked = true;
            if replay.compute_state_root(namespace, index_records) != head.state_root {
                let reason = "the state root differs from that of a replay";
                violations.add(Property::Linearizability, format_args!("{reason}: {head:?}"));
            }
        }
        Ok(replay)
    }

    /// Returns `false` if the write in `leaf` is not this recording's.
    fn apply_write(
        &mut self,
        history: &History,
        revoked_documents: &HashMap<ObjectKey, ObjectId>,
        leaf: &WriteLeaf,
        violations: &Violations,
    ) -> bool {
        let namespace = history.header.namespace;
        if let WriteBody::Index(write) = &leaf.write.body {
            let expected = self.index.apply_write(namespace, &mut self.objects, write, leaf);
            if expected.is_some_and(|it| it != (leaf.outcome, leaf.previous_leaf_index)) {
                violations.add(
                    Property::Linearizability,
                    format_args!("expected {expected:?} in {leaf:?}"),
                );
            }
            return expected.is_some();
        }
        let Some(operation_id) = namespace.find_operation_id(&leaf.write) else {
            let changes =
                ObjectChanges::from_revocations(namespace, revoked_documents, &leaf.write);
            return changes.map(|changes| self.apply_leaf(&changes, leaf, violations)).is_some();
        };
        match find_sender(history, operation_id, leaf) {
            Some((operation, call)) => {
                self.check_identity(history, operation, leaf, violations);
                self.apply_leaf(&ObjectChanges::from_call(call), leaf, violations);
            }
            None => violations
                .add(Property::Linearizability, format_args!("no operation sent {leaf:?}")),
        }
        true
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
        let is_reissuable = |it: &LoggedWrite| [STALE_BASE, HAS_DEPARTURES].contains(&it.outcome);
        if previous.is_some_and(|it| !is_reissuable(it) || it.last_index >= base_size) {
            report_violation("applied twice");
        }
        let first_index = previous.map_or(index, |previous| previous.first_index);
        let leaf_count = previous.map_or(0, |previous| previous.leaf_count) + 1;
        let logged = LoggedWrite { first_index, last_index: index, leaf_count, outcome };
        self.writes.insert(operation.id, logged);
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
        self.departure_conflict_count += usize::from(outcome == HAS_DEPARTURES);
        if call.object.kind == Kind::Account
            && call.iter_changes().ne([Change::SetStatus(ObjectStatus::Active)])
            && !matches!(outcome, Outcome::Rejected(_))
            && !self.filter.admit_deletion(leaf.write.body.compute_object_key())
        {
            violations.add(Property::P4, format_args!("the write has no permit: {leaf:?}"));
        }
        let expected = (outcome, previous_leaf_index);
        if (leaf.outcome, leaf.previous_leaf_index) != expected {
            let restores_access = leaf.outcome == Outcome::Changed
                && matches!(
                    outcome,
                    STALE_BASE
                        | Outcome::Rejected(Rejection::DocumentDeleted | Rejection::AccountDeleted)
                );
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

fn take_hints(body: &mut WriteBody) -> Option<Vec<ObjectKey>> {
    let WriteBody::Document { changes, .. } = body else { return None };
    changes.iter_mut().find_map(|change| match change {
        DocumentChange::SetParent(parent) | DocumentChange::SetRestrictedParent(parent) => {
            Some(std::mem::take(&mut parent.ancestor_hints))
        }
        _ => None,
    })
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
        && history.header.namespace.build_actor(call).map(Into::into) == leaf.write.actor
        && call.if_version == leaf.write.if_version
        && call.base_size.is_none_or(|base_size| base_size == leaf.write.base_size)
        && history.header.compute_shard(call.object) == leaf.shard;
    is_sender.then_some((operation, call))
}
