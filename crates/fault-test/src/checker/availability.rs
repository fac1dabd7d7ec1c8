//! Checks when and how calls may fail, and measures the gaps between answers.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_client::ClientOptions;
use rayon::prelude::*;

use super::{FaultSummary, Property, Shard, Violations};
use crate::history::{Call, Condition, Effect, Failure, Fault, History, Operation, Reply};

/// Checks that every failure is a timeout, except where a proxy altered the responses.
pub(super) fn check_failures(history: &History, shards: &[Shard<'_>], violations: &Violations) {
    let is_tampered = |operation: &Operation| {
        history.conditions.iter().any(|it| it.effect == Effect::Tampering(operation.client_id))
    };
    for operation in &history.operations {
        let (Reply::Failed(failure) | Reply::OutcomeUnknown(failure)) = &operation.reply else {
            continue;
        };
        let property = match failure {
            Failure::Unavailable if requires_answer(history, operation) => Property::Availability,
            Failure::Unavailable
            | Failure::LinkNotFound
            | Failure::InvalidMove
            | Failure::Canceled => continue,
            Failure::InvalidResponse(_) if is_tampered(operation) => continue,
            Failure::InvalidResponse(_) => Property::P5,
            Failure::Fork(_) => Property::P3,
            Failure::UnexpectedEntry(_) => Property::Linearizability,
        };
        let logged = shards.iter().find_map(|shard| shard.replay.writes.get(&operation.id));
        violations.add(property, format_args!("unexpected error: {operation:?}, {logged:?}"));
    }
}

/// A race gives its write a timeout that it is meant to reach.
fn requires_answer(history: &History, operation: &Operation) -> bool {
    let duration = Duration::from_nanos(operation.end_ns - operation.start_ns);
    let has_short_timeout =
        matches!(operation.call, Call::Write(_)) && duration < ClientOptions::default().timeout / 2;
    let is_in_condition = history.conditions.iter().any(|it| {
        it.effect == Effect::Availability && (it.start_ns..it.end_ns).contains(&operation.start_ns)
    });
    is_in_condition && operation.coordinator.is_none() && !has_short_timeout
}

/// Checks that no call that began without a majority was answered before one returned.
/// Returns the number of such calls.
pub(super) fn check_majority(history: &History, violations: &Violations) -> usize {
    let lacks_majority = |operation: &Operation, condition: &Condition| {
        (condition.start_ns..condition.end_ns).contains(&operation.start_ns)
            && match &condition.effect {
                Effect::NoMajority => true,
                Effect::Isolation(nodes) => {
                    operation.coordinator.is_some_and(|node| nodes.contains(&node))
                }
                Effect::ShardIsolation(nodes, shards) => {
                    let shard =
                        operation.call.get_object().map(|it| history.header.compute_shard(it));
                    operation.coordinator.is_some_and(|node| nodes.contains(&node))
                        && shard.is_none_or(|shard| shards.contains(&shard))
                }
                Effect::Tampering(_) | Effect::Availability => false,
            }
    };
    let check_operation = |operation| {
        let condition = history.conditions.iter().find(|it| lacks_majority(operation, it))?;
        if operation.reply.is_answer() && operation.end_ns < condition.end_ns {
            violations.add(Property::P5, format_args!("answered in {condition:?}: {operation:?}"));
        }
        Some(())
    };
    history.operations.par_iter().filter_map(check_operation).count()
}

pub(super) fn measure_gaps(
    history: &History,
    shards: &[Shard<'_>],
) -> BTreeMap<String, FaultSummary> {
    let mut summaries = BTreeMap::<String, FaultSummary>::new();
    for fault in &history.faults {
        summaries.entry(fault.name.clone()).or_default().fault_count += 1;
    }
    for shard in shards {
        let [read_times, write_times] = [false, true].map(|it| list_answer_times(shard, it));
        for fault in &history.faults {
            let summary = summaries.get_mut(&fault.name).expect("it was inserted above");
            summary.read_gap_max = summary.read_gap_max.max(find_gap_max(&read_times, fault));
            summary.write_gap_max = summary.write_gap_max.max(find_gap_max(&write_times, fault));
        }
    }
    summaries
}

/// Lists 0, the times of the shard's answers, and the start of its last call if that is later.
///
/// A restore returns its partial results only at its timeout, long after the shard answered. So
/// the `end_ns` of a call that took as long as the default timeout does not end a gap.
fn list_answer_times(shard: &Shard<'_>, is_write: bool) -> Vec<u64> {
    let operations =
        shard.operations.iter().filter(|it| matches!(it.call, Call::Write(_)) == is_write);
    let last_start_ns = operations.clone().map(|operation| operation.start_ns).max();
    let timeout = ClientOptions::default().timeout;
    let answers = operations.filter(|it| {
        it.reply.is_answer() && Duration::from_nanos(it.end_ns - it.start_ns) < timeout
    });
    let mut times: Vec<_> = answers.map(|it| it.end_ns).chain([0]).collect();
    times.sort_unstable();
    times.extend(last_start_ns.filter(|start_ns| Some(start_ns) > times.last()));
    times
}

fn find_gap_max(times: &[u64], fault: &Fault) -> Duration {
    let first_index = times.partition_point(|time_ns| *time_ns <= fault.start_ns) - 1;
    let gaps = times[first_index..].array_windows().take_while(|[start, _]| *start <= fault.end_ns);
    Duration::from_nanos(gaps.map(|[start, end]| end - start).max().unwrap_or(0))
}
