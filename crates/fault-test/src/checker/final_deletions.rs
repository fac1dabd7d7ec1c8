//! Checks R8: a document whose chain has reached a deleted one stays deleted, and no move deletes a
//! live one. It uses neither the departure records nor their rules.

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
        let effect = match find_deleted_chains(shard, CallContext::new(history, shards, operation))
        {
            Some([true, false]) => "revives",
            Some([false, true]) => "deletes",
            _ => continue,
        };
        violations.add(Property::R8, format_args!("the move {effect} its document: {operation:?}"));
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

/// If `call` is a move, returns whether its old and its new chain were deleted, if both are certain.
fn find_deleted_chains(shard: &Shard<'_>, call: CallContext<'_>) -> Option<[bool; 2]> {
    let Call::Write(write) = call.operation.call else { return None };
    let logged = shard.replay.writes.get(&call.operation.id);
    let logged = logged.filter(|it| it.outcome == Outcome::Changed && write.changes.0.is_move())?;
    let [old, new] =
        [0, 1].map(|it| shard.replay.get_revision(write.object, logged.last_index + it));
    let (start_ns, end_ns) =
        (*shard.compute_lifetime(&new).start(), *shard.compute_lifetime(&old).end());
    let call = CallContext { start_ns, end_ns, ..call };
    let is_deleted = |chain: &Chain| find_status(chain) == Some(ObjectStatus::Deleted);
    let decide_deletion = |state| {
        let may_be = |expected| {
            call.is_chain_possible(&[(write.object, state)], &|it| is_deleted(it) == expected)
        };
        (start_ns <= end_ns && may_be(true) != may_be(false)).then(|| may_be(true))
    };
    Some([decide_deletion(old.state)?, decide_deletion(new.state)?])
}
