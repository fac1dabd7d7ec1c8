//! Compares the reply of each write with its leaves in the final log.

use freshledger_protocol::{Outcome, Rejection};

use super::{Property, Shard, Violations};
use crate::history::{Call, Operation, Reply};
use crate::model::WriteCall;

pub(super) fn check_writes(shard: &Shard<'_>, window: u64, violations: &Violations) {
    for operation in shard.operations.iter().filter(|it| matches!(it.call, Call::Write(_))) {
        let logged = shard.replay.writes.get(&operation.id);
        let report_violation = |property, reason: &str| {
            let id = shard.id;
            violations
                .add(property, format_args!("shard {id}: {reason}: {operation:?}, {logged:?}"));
        };
        let outcome = logged.map(|logged| logged.outcome);
        match operation.reply {
            Reply::Written { leaf_index, size, is_changed } => {
                let expected = if is_changed { Outcome::Changed } else { Outcome::Unchanged };
                if logged.is_none_or(|it| (it.last_index, it.outcome) != (leaf_index, expected)) {
                    report_violation(Property::P1, "the acknowledged leaf is not in the final log");
                } else if size <= leaf_index || size > shard.replay.get_size() {
                    report_violation(Property::P1, "the acknowledging head has an invalid size");
                }
            }
            Reply::Rejected(Rejection::StaleBase)
                if logged.is_none() && is_window_expired(shard, window, operation) => {}
            Reply::Rejected(rejection) if outcome != Some(Outcome::Rejected(rejection)) => {
                report_violation(Property::Linearizability, "the rejection is not in the log");
            }
            Reply::Failed(_) if matches!(outcome, Some(Outcome::Changed | Outcome::Unchanged)) => {
                report_violation(Property::Linearizability, "a failed write was applied");
            }
            _ => {}
        }
        let floor = shard.timeline.find_floor(operation.start_ns);
        if logged.is_some_and(|logged| logged.first_index < floor.size) {
            let reason = format!("the write is ordered before the earlier {floor:?}");
            report_violation(Property::Linearizability, &reason);
        }
    }
}

/// Returns whether `operation` has a fixed base whose window can have ended before it returned.
fn is_window_expired(shard: &Shard<'_>, window: u64, operation: &Operation) -> bool {
    let Call::Write(WriteCall { base_size: Some(base_size), .. }) = operation.call else {
        return false;
    };
    base_size + window <= shard.replay.get_size()
        && shard.replay.get_earliest_time_ns(base_size + window) <= operation.end_ns
}
