//! Checks role changes by a link's hash, and revocations of all grants, against
//! `docs/guide/permissions.md`.

use std::collections::HashMap;

use freshledger_protocol::Outcome;

use super::{Property, Shard, Violations};
use crate::history::{Call, Failure, Operation, Reply};
use crate::model::{Change, LINK_SLOT, ObjectId, WriteCall};

pub(super) fn check_conditions(shard: &Shard<'_>, violations: &Violations) {
    let mut revoke_all_calls = HashMap::<ObjectId, Vec<&Operation>>::new();
    for operation in &shard.operations {
        if let (Call::RevokeAll(document), Reply::RevokedAll) = (operation.call, &operation.reply) {
            revoke_all_calls.entry(document).or_default().push(operation);
        }
    }
    for operation in &shard.operations {
        let Call::Write(call) = operation.call else { continue };
        if call.is_link_listed {
            check_role_change(shard, operation, call.object, violations);
        }
        let later_calls = revoke_all_calls.get(&call.object).into_iter().flatten();
        for revoke_all in later_calls.filter(|it| it.start_ns > operation.end_ns) {
            if is_grant_retained(shard, operation.id, &call, revoke_all.end_ns) {
                let description = format_args!("{operation:?} survives {revoke_all:?}");
                violations.add(Property::RevokeAll, description);
            }
        }
    }
}

/// Returns the index of the leaf with which the operation `operation_id` changed its object.
fn find_change_index(shard: &Shard<'_>, operation_id: u64) -> Option<u64> {
    let logged = shard.replay.writes.get(&operation_id)?;
    (logged.outcome == Outcome::Changed).then_some(logged.last_index)
}

fn check_role_change(
    shard: &Shard<'_>,
    operation: &Operation,
    document: ObjectId,
    violations: &Violations,
) {
    if let Some(index) = find_change_index(shard, operation.id)
        && shard.replay.get_revision(document, index).state.get_role(LINK_SLOT).is_none()
    {
        violations.add(Property::RoleChange, format_args!("{operation:?} creates a grant"));
    }
    let mut revisions =
        shard.iter_current_revisions(document, operation.start_ns..=operation.end_ns);
    if operation.reply == Reply::Failed(Failure::LinkNotFound)
        && revisions.all(|(revision, _)| revision.state.get_role(LINK_SLOT).is_some())
    {
        let description = format_args!("the link had a grant throughout {operation:?}");
        violations.add(Property::Linearizability, description);
    }
}

/// Returns whether `call` widened an entry that no leaf can have removed by `time_ns`.
fn is_grant_retained(shard: &Shard<'_>, operation_id: u64, call: &WriteCall, time_ns: u64) -> bool {
    let Some(index) = find_change_index(shard, operation_id) else { return false };
    let previous_state = shard.replay.get_revision(call.object, index).state;
    call.iter_changes().filter(|change| previous_state.is_widened_by(*change)).any(|change| {
        let Change::Grant(slot, _) = change else { return false };
        let mut revisions = shard.replay.iter_revisions(call.object, index + 1);
        let removal = revisions.find(|revision| revision.state.get_role(slot).is_none());
        removal.is_none_or(|removal| *shard.compute_lifetime(&removal).start() > time_ns)
    })
}
