//! Checks that each read is fresh, and equals the replayed state at its size.

use std::ops::RangeInclusive;

use freshledger_protocol::{ObjectStatus, Role};

use super::chains::{
    CallContext, Chain, compute_clock_times, find_status, select_granting_documents,
};
use super::{Property, Shard, Violations};
use crate::history::{Call, Failure, History, ReadValue, Reply};
use crate::model::{
    ACCOUNT_COUNT, ANYONE_SLOT, FIRST_GROUP_SLOT, Kind, ObjectId, ObjectState, SLOT_COUNT,
};

pub(super) fn check_reads(
    history: &History,
    shard: &Shard<'_>,
    shards: &[Shard<'_>],
    violations: &Violations,
) {
    for operation in &shard.operations {
        let call = CallContext::new(history, shards, operation);
        if operation.reply == Reply::Failed(Failure::InvalidMove) && !may_refuse_move(call) {
            violations.add(
                Property::Linearizability,
                format_args!("a valid move was refused: {operation:?}"),
            );
        }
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
        let context = ReadContext { call, object, state: revision.state, lifetime };
        if version != expected_version || !context.is_value_valid(value) {
            let is_allowed = value.get_role().is_some();
            let property = if is_allowed { Property::P4 } else { Property::Linearizability };
            report_violation(property, &format!("the answer does not follow from {revision:?}"));
        }
    }
}

/// Returns whether the move or the subgroup of `call` can have formed a cycle, or the move can have had
/// an old or new deleted ancestor.
fn may_refuse_move(call: CallContext<'_>) -> bool {
    let Call::Write(write) = call.operation.call else { return false };
    if let Some(subgroup) = write.find_added_subgroup() {
        let slot = FIRST_GROUP_SLOT + write.object.index;
        return call.is_state_possible(subgroup, 0..=u64::MAX, |it| it.get_role(slot).is_some());
    }
    let state = write.iter_changes().fold(ObjectState::default(), ObjectState::apply_change);
    let has_deleted_ancestor =
        |chain: &Chain| chain[1..].iter().any(|(_, it)| it.status == ObjectStatus::Deleted);
    let is_refused = |chain: &Chain| find_status(chain).is_none() || has_deleted_ancestor(chain);
    call.is_chain_possible(&[(write.object, state)], &is_refused)
        || call.is_state_possible(write.object, 0..=u64::MAX, |old_state| {
            call.is_chain_possible(&[(write.object, *old_state)], &has_deleted_ancestor)
        })
}

/// A read with the replayed state of its object.
///
/// The client does not report the sizes at which it read ancestors, groups and accounts. So an answer may rest
/// on any of their revisions that can have been current during the call.
struct ReadContext<'a> {
    call: CallContext<'a>,
    object: ObjectId,
    state: ObjectState,
    /// The times of the reported version. An allow's membership must have held at one of them.
    lifetime: RangeInclusive<u64>,
}

impl ReadContext<'_> {
    fn is_value_valid(&self, value: ReadValue) -> bool {
        match (self.call.operation.call, value) {
            (Call::ReadHeader(_), ReadValue::Status(status)) => status == self.state.status,
            (Call::List(_), ReadValue::Listing(state, marked_slots)) => {
                let is_mark_valid = |slot: u8| {
                    let status = match marked_slots >> slot & 0x101 {
                        0 => ObjectStatus::Active,
                        1 => ObjectStatus::Deleted,
                        0x100 => ObjectStatus::Suspended,
                        _ => return false,
                    };
                    state.get_role(slot).is_none() || self.is_status_possible(slot, status)
                };
                state == self.state && (0..SLOT_COUNT).all(is_mark_valid)
            }
            (Call::Check(_, slot), ReadValue::Decision(status, role)) => {
                self.is_decision_valid(slot, status, role)
            }
            (Call::Check(_, slot), ReadValue::UnversionedAllow(role)) => {
                self.is_decision_valid(slot, ObjectStatus::Active, Some(role))
            }
            _ => false,
        }
    }

    fn is_decision_valid(&self, slot: u8, status: ObjectStatus, role: Option<Role>) -> bool {
        self.call.is_chain_possible(&[(self.object, self.state)], &|chain| match find_status(chain)
        {
            Some(ObjectStatus::Active) => {
                status == ObjectStatus::Active && self.is_role_valid(chain, slot, role)
            }
            inherited => (status, role) == (inherited.unwrap_or(ObjectStatus::Active), None),
        })
    }

    fn is_role_valid(&self, chain: &Chain, slot: u8, role: Option<Role>) -> bool {
        let disabled = [ObjectStatus::Deleted, ObjectStatus::Suspended];
        if role.is_none() && disabled.into_iter().any(|it| self.is_status_possible(slot, it)) {
            return true;
        }
        if chain.iter().any(|(_, state)| state.is_blocked(slot)) {
            return role.is_none();
        }
        let chain = select_granting_documents(chain);
        let (earliest, latest) =
            compute_clock_times(self.call.history, self.call.operation).into_inner();
        // Whether `applies` can have described the grant of `grantee` at one of `times`, by `clock_time`.
        let is_possible = |grantee: u8, applies, times: RangeInclusive<u64>, clock_time| {
            if slot >= ACCOUNT_COUNT || !(FIRST_GROUP_SLOT..ANYONE_SLOT).contains(&grantee) {
                return [slot, ANYONE_SLOT].contains(&grantee) == applies;
            }
            let group = self.object.to_sibling(Kind::Group, grantee - FIRST_GROUP_SLOT);
            let is_edge_possible = |group, member| {
                self.call.is_state_possible(group, times.clone(), |it| {
                    it.get_role_at(member, clock_time).is_some() == applies
                })
            };
            let subgroup = group.to_other_group();
            let mut path =
                [(group, FIRST_GROUP_SLOT + subgroup.index), (subgroup, slot)].into_iter();
            match applies {
                true => {
                    is_edge_possible(group, slot)
                        || path.all(|(it, member)| is_edge_possible(it, member))
                }
                false => {
                    is_edge_possible(group, slot)
                        && path.any(|(it, member)| is_edge_possible(it, member))
                }
            }
        };
        let mut grants =
            chain.iter().flat_map(|it| (0..SLOT_COUNT).map(move |grantee| (it, grantee)));
        let is_highest = grants.clone().all(|((_, state), grantee)| {
            state.get_role_at(grantee, latest) <= role
                || is_possible(grantee, false, 0..=u64::MAX, latest)
        });
        // An allow through a group needs an instant at which the grant and the membership both held.
        let is_granted = role.is_none()
            || grants.any(|((document, state), grantee)| {
                let times =
                    if *document == self.object { self.lifetime.clone() } else { 0..=u64::MAX };
                state.get_role_at(grantee, earliest) == role
                    && is_possible(grantee, true, times, earliest)
            });
        is_highest && is_granted && self.is_status_possible(slot, ObjectStatus::Active)
    }

    /// Returns whether the principal in `slot` can have had `status` during the call.
    fn is_status_possible(&self, slot: u8, status: ObjectStatus) -> bool {
        if slot >= ACCOUNT_COUNT {
            return status == ObjectStatus::Active;
        }
        let account = self.object.to_sibling(Kind::Account, slot);
        self.call.is_state_possible(account, 0..=u64::MAX, |state| state.status == status)
    }
}
