//! Checks R8: a document whose chain has reached a deleted one stays deleted. It uses neither the
//! departure records nor their rules.

use std::collections::HashMap;

use freshledger_protocol::{ObjectStatus, Outcome};

use super::chains::{CallContext, Chain, find_status};
use super::{Property, Shard, Violations};
use crate::history::{Call, History, Operation, ReadValue, Reply};
use crate::model::ObjectId;

pub(super) fn check_deletions(
    history: &History,
    shard: &Shard<'_>,
    shards: &[Shard<'_>],
    violations: &Violations,
) {
    // A move before the activation of format version 5 can revive a document.
    if shards.iter().any(|it| it.replay.get_size() > 0 && !it.replay.index.has_initial_index) {
        return;
    }
    let mut first_reports = HashMap::<ObjectId, &Operation>::new();
    for (operation, document, _) in list_checks(shard).filter(|(.., is_deleted)| *is_deleted) {
        let first = first_reports.entry(document).or_insert(operation);
        *first = std::cmp::min_by_key(*first, operation, |report| report.end_ns);
    }
    for (operation, document, _) in list_checks(shard).filter(|(.., is_deleted)| !is_deleted) {
        if let Some(report) =
            first_reports.get(&document).filter(|it| it.end_ns < operation.start_ns)
        {
            violations.add(Property::R8, format_args!("{operation:?} follows {report:?}"));
        }
    }
    for operation in &shard.operations {
        if is_revival(shard, CallContext::new(history, shards, operation)) {
            violations
                .add(Property::R8, format_args!("the move revives its document: {operation:?}"));
        }
    }
}

/// Lists each answered check with its document, and whether it reported that as deleted.
fn list_checks<'a>(shard: &Shard<'a>) -> impl Iterator<Item = (&'a Operation, ObjectId, bool)> {
    shard.operations.iter().filter_map(|operation| {
        let (Call::Check(document, _), Reply::Read { value, .. }) =
            (operation.call, &operation.reply)
        else {
            return None;
        };
        Some((*operation, document, matches!(value, ReadValue::Decision(ObjectStatus::Deleted, _))))
    })
}

/// Returns whether `call` is a move from a deleted chain to a live one, whenever it took effect.
fn is_revival(shard: &Shard<'_>, call: CallContext<'_>) -> bool {
    let Call::Write(write) = call.operation.call else { return false };
    let logged = shard.replay.writes.get(&call.operation.id);
    let Some(logged) =
        logged.filter(|it| it.outcome == Outcome::Changed && write.changes.0.is_move())
    else {
        return false;
    };
    let [old, new] =
        [0, 1].map(|it| shard.replay.get_revision(write.object, logged.last_index + it));
    let (start_ns, end_ns) =
        (*shard.compute_lifetime(&new).start(), *shard.compute_lifetime(&old).end());
    let call = CallContext { start_ns, end_ns, ..call };
    let is_deleted = |chain: &Chain| find_status(chain) == Some(ObjectStatus::Deleted);
    start_ns <= end_ns
        && !call.is_chain_possible(&[(write.object, old.state)], &|chain| !is_deleted(chain))
        && !call.is_chain_possible(&[(write.object, new.state)], &is_deleted)
}
