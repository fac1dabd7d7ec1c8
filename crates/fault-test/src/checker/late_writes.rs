//! Checks the second half of R7: no widening write follows a narrowing of its object that began
//! after the write's deadline. It uses the recording's clock, and no timestamp from the log.

use std::collections::HashMap;

use freshledger_protocol::{ObjectStatus, Outcome};

use super::{Property, Shard, Violations};
use crate::history::{Call, History, Operation};
use crate::model::{Change, ObjectId, ObjectState};

pub(super) fn check_deadlines(history: &History, shard: &Shard<'_>, violations: &Violations) {
    let mut applied_writes: Vec<_> = (shard.replay.writes.iter())
        .filter(|(_, logged)| !matches!(logged.outcome, Outcome::Rejected(_)))
        .map(|(operation_id, logged)| (logged.last_index, *operation_id))
        .collect();
    applied_writes.sort_unstable();
    // For each object, the applied narrowing that began last.
    let mut narrowings = HashMap::<ObjectId, &Operation>::new();
    for (leaf_index, operation_id) in applied_writes {
        let operation = &history.operations[operation_id as usize];
        let Call::Write(call) = operation.call else { continue };
        let state = shard.replay.get_revision(call.object, leaf_index).state;
        if let Some(deadline_ns) = history.write_deadlines_ns.get(&operation_id)
            && let Some(narrowing) = narrowings.get(&call.object)
            && narrowing.start_ns > *deadline_ns
            && call.iter_changes().any(|change| state.is_widened_by(change))
        {
            let leaf = format!("shard {}: leaf {leaf_index} of {operation:?}", shard.id);
            violations.add(Property::R7, format_args!("{leaf} widens access after {narrowing:?}"));
        }
        if call.iter_changes().any(|change| is_narrowing(&state, change)) {
            let latest = narrowings.entry(call.object).or_insert(operation);
            *latest = std::cmp::max_by_key(*latest, operation, |narrowing| narrowing.start_ns);
        }
    }
}

/// A revocation counts even if it changes nothing: its caller relies on it just the same.
fn is_narrowing(state: &ObjectState, change: Change) -> bool {
    match change {
        Change::SetStatus(status) => status != ObjectStatus::Active,
        _ => change.is_removal() || state.is_lowered_by(change),
    }
}
