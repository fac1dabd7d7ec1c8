//! Checks that each read is fresh, and equals the replayed state at its size.

use std::ops::RangeInclusive;

use freshledger_protocol::{ObjectStatus, Role};

use super::{Property, Shard, Violations};
use crate::history::{Call, History, Operation, ReadValue, Reply};
use crate::model::{
    ACCOUNT_COUNT, ANYONE_SLOT, FIRST_GROUP_SLOT, GROUP_COUNT, Kind, ObjectId, ObjectState,
    SLOT_COUNT,
};

pub(super) fn check_reads(
    history: &History,
    shard: &Shard<'_>,
    shards: &[Shard<'_>],
    violations: &Violations,
) {
    for operation in &shard.operations {
        let size = match &operation.reply {
            Reply::Read { size, .. } => *size,
            Reply::Heads(heads) => heads[shard.id.index()].size,
            _ => continue,
        };
        let report_violation = |property, reason: &str| {
            violations.add(property, format_args!("shard {}: {reason}: {operation:?}", shard.id));
        };
        let floor = shard.timeline.find_floor(operation.start_ns);
        if size < floor.size {
            report_violation(Property::P2, &format!("size {size} is below the earlier {floor:?}"));
        }
        if size > shard.replay.get_size() {
            report_violation(Property::P3, &format!("size {size} is beyond the final log"));
        }
        let (Some(object), &Reply::Read { version, value, .. }) =
            (operation.call.get_object(), &operation.reply)
        else {
            continue;
        };
        let revision = shard.replay.get_revision(object, size);
        if size < floor.size {
            let fresh = shard.replay.get_revision(object, floor.size);
            if revision.state.is_narrowed_in(&fresh.state) {
                report_violation(Property::P4, &format!("the state precedes {fresh:?}"));
            }
        }
        let (expected_version, lifetime) = match value {
            ReadValue::UnversionedAllow(_) => (None, 0..=u64::MAX),
            _ => (revision.version, shard.compute_lifetime(&revision)),
        };
        let context =
            ReadContext { history, shards, operation, object, state: revision.state, lifetime };
        if version != expected_version || !context.is_value_valid(value) {
            let is_allowed = value.get_role().is_some();
            let property = if is_allowed { Property::P4 } else { Property::Linearizability };
            report_violation(property, &format!("the answer does not follow from {revision:?}"));
        }
    }
}

/// A read with the replayed state of its object.
///
/// The client does not report the sizes at which it read groups and accounts. So an answer may rest
/// on any of their revisions that can have been current during the call.
struct ReadContext<'a> {
    history: &'a History,
    shards: &'a [Shard<'a>],
    operation: &'a Operation,
    object: ObjectId,
    state: ObjectState,
    /// The times of the reported version. An allow's membership must have held at one of them.
    lifetime: RangeInclusive<u64>,
}

impl ReadContext<'_> {
    fn is_value_valid(&self, value: ReadValue) -> bool {
        match (self.operation.call, value) {
            (Call::ReadHeader(_), ReadValue::Status(status)) => status == self.state.status,
            (Call::List(_), ReadValue::Listing(state, deleted_slots)) => {
                let is_mark_valid = |slot: u8| {
                    let is_deleted = deleted_slots >> slot & 1 == 1;
                    state.get_role(slot).is_none() || self.is_deletion_possible(slot, is_deleted)
                };
                state == self.state && (0..SLOT_COUNT).all(is_mark_valid)
            }
            (Call::Check(_, slot), ReadValue::Decision(status, role)) => match status {
                _ if status != self.state.status => false,
                ObjectStatus::Active => self.is_role_valid(slot, role),
                ObjectStatus::Trashed | ObjectStatus::Deleted => role.is_none(),
                ObjectStatus::Suspended => false,
            },
            (Call::Check(_, slot), ReadValue::UnversionedAllow(role)) => {
                self.state.status == ObjectStatus::Active && self.is_role_valid(slot, Some(role))
            }
            _ => false,
        }
    }

    fn is_role_valid(&self, slot: u8, role: Option<Role>) -> bool {
        let base_role = self.state.get_role(slot).max(self.state.get_role(ANYONE_SLOT));
        if slot >= ACCOUNT_COUNT {
            return role == base_role;
        }
        if role.is_none() && self.is_deletion_possible(slot, true) {
            return true;
        }
        let get_group_role = |group| self.state.get_role(FIRST_GROUP_SLOT + group);
        let is_membership_possible = |group, times, is_member| {
            let group = self.object.to_sibling(Kind::Group, group);
            self.is_state_possible(group, times, |it| it.get_role(slot).is_some() == is_member)
        };
        let is_highest = (0..GROUP_COUNT)
            .filter(|group| get_group_role(*group) > role)
            .all(|group| is_membership_possible(group, 0..=u64::MAX, false));
        // An allow through a group needs an instant at which the grant and the membership both held.
        let is_granted = role == base_role
            || (0..GROUP_COUNT)
                .filter(|group| role > base_role && get_group_role(*group) == role)
                .any(|group| is_membership_possible(group, self.lifetime.clone(), true));
        is_highest && is_granted && self.is_deletion_possible(slot, false)
    }

    /// Returns whether `is_deleted` can have described the principal in `slot` during the call.
    fn is_deletion_possible(&self, slot: u8, is_deleted: bool) -> bool {
        if slot >= ACCOUNT_COUNT {
            return !is_deleted;
        }
        self.is_state_possible(self.object.to_sibling(Kind::Account, slot), 0..=u64::MAX, |state| {
            (state.status == ObjectStatus::Deleted) == is_deleted
        })
    }

    /// Returns whether `object` can have satisfied `predicate` at one of `times` during the call.
    fn is_state_possible(
        &self,
        object: ObjectId,
        times: RangeInclusive<u64>,
        predicate: impl Fn(&ObjectState) -> bool,
    ) -> bool {
        let start_ns = self.operation.start_ns.max(*times.start());
        let end_ns = self.operation.end_ns.min(*times.end());
        let shard = &self.shards[self.history.header.compute_shard(object).index()];
        let mut revisions = shard.iter_current_revisions(object, start_ns..=end_ns);
        revisions.any(|(revision, _)| predicate(&revision.state))
    }
}
