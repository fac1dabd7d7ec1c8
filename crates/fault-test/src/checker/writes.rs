//! Compares the reply of each write with its leaves in the final log.

use freshledger_protocol::Outcome;

use super::{Property, Shard, Violations};
use crate::history::{Call, Reply};

pub(super) fn check_writes(shard: &Shard<'_>, violations: &Violations) {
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
