//! Checks a history against P1 to P5, R1 to R4, R7 and R8, and for linearizability.
//!
//! The final log is the witness, so no search is needed. It orders a shard's writes, including
//! those with an unknown outcome, and each read names the log size at which it holds. The history
//! is linearizable if each result equals that of a sequential replay at its position, and no
//! position is below one that an operation had returned before this one began.

mod account_filter;
mod allows;
mod availability;
mod call_conditions;
mod chains;
mod final_deletions;
mod hashing;
mod index_records;
mod late_writes;
mod membership;
mod object_log;
mod positions;
mod principal_index;
mod reads;
mod replay;
mod report;
mod send_time;
mod timeline;
mod writes;

use std::ops::RangeInclusive;

use freshledger_protocol::{Head, ObjectStatus, ShardId};
use rayon::prelude::*;

use self::positions::Positions;
use self::replay::{Replay, Revision};
use self::report::Violations;
pub use self::report::{FaultSummary, Property, Report, ViolationSummary};
use self::timeline::Timeline;
use crate::history::{Call, History, Operation, ReadValue, Reply};
use crate::model::{Change, ObjectId, WriteCall};

/// The log of one shard, read after the recording ended.
#[derive(Debug, Clone, Default)]
pub struct ShardLog {
    /// The encoding of every leaf.
    pub leaves: Vec<Vec<u8>>,
    /// The certified head of exactly these leaves. Both its roots are recomputed.
    pub head: Option<Head>,
}

/// What the checker derives for one shard.
struct Shard<'a> {
    id: ShardId,
    /// The operations on the shard's objects, and those that fetched all heads.
    operations: Vec<&'a Operation>,
    replay: Replay,
    /// The sizes that clients had received.
    timeline: Timeline,
    /// The sizes that a majority had applied, according to certificates and position samples.
    applied_timeline: Timeline,
}

impl Shard<'_> {
    /// Returns the times at which `revision` can have been current. A leaf takes effect when a
    /// majority has applied it.
    fn compute_lifetime(&self, revision: &Revision) -> RangeInclusive<u64> {
        let first_size = revision.version.map_or(0, |index| index + 1);
        let end_ns =
            revision.next_version.and_then(|it| self.applied_timeline.find_visible_time_ns(it));
        self.replay.get_earliest_time_ns(first_size)..=end_ns.unwrap_or(u64::MAX)
    }

    /// Iterates over the revisions of `object`, each with those of `times` at which it can have been
    /// current. It omits revisions without such a time.
    fn iter_current_revisions(
        &self,
        object: ObjectId,
        times: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (Revision, RangeInclusive<u64>)> {
        let (start_ns, end_ns) = times.into_inner();
        let size = self.applied_timeline.find_floor(start_ns).size;
        self.replay
            .iter_revisions(object, size)
            .map_while(move |revision| {
                let (first_ns, last_ns) = self.compute_lifetime(&revision).into_inner();
                (first_ns <= end_ns)
                    .then_some((revision, first_ns.max(start_ns)..=last_ns.min(end_ns)))
            })
            .filter(|(_, times)| !times.is_empty())
    }
}

/// Checks `history`. `fetch_log` is called once for each shard, from several threads.
pub fn check_history(
    history: &History,
    fetch_log: impl Fn(ShardId) -> anyhow::Result<ShardLog> + Sync,
) -> anyhow::Result<Report> {
    let violations = Violations::default();
    let build_shard = |(index, operations): (usize, Vec<_>)| {
        let id = ShardId(index as u8);
        let log = fetch_log(id)?;
        hashing::check_heads(id, &operations, &log, &violations);
        let replay = Replay::new(history, id, &log, &violations)?;
        let timeline = Timeline::from_operations(id, &operations, &replay);
        let positions = Positions::new(history, id, &replay.membership_leaves);
        positions.check_answers(history, &operations, &violations);
        let applied_timeline = timeline.merge_with(&positions.majority_timeline);
        Ok(Shard { id, operations, replay, timeline, applied_timeline })
    };
    let shards = group_by_shard(history).into_par_iter().enumerate().map(build_shard);
    let shards = shards.collect::<anyhow::Result<Vec<_>>>()?;
    shards.par_iter().for_each(|shard| {
        writes::check_writes(shard, history.header.window, &violations);
        late_writes::check_deadlines(history, shard, &violations);
        call_conditions::check_conditions(shard, &violations);
        reads::check_reads(history, shard, &shards, &violations);
        final_deletions::check_deletions(history, shard, &shards, &violations);
        allows::check_allows(history, shard, &shards, &violations);
    });
    availability::check_failures(history, &shards, &violations);
    let no_majority_count = availability::check_majority(history, &violations);
    let count_replies = |count_reply: fn(&Reply) -> usize| {
        history.operations.iter().map(|operation| count_reply(&operation.reply)).sum()
    };
    Ok(Report {
        operation_count: history.operations.len(),
        read_count: count_replies(|it| matches!(it, Reply::Read { .. } | Reply::Heads(_)).into()),
        unversioned_allow_count: count_replies(|it| {
            matches!(it, Reply::Read { value: ReadValue::UnversionedAllow(_), .. }).into()
        }),
        acknowledged_count: count_replies(|it| matches!(it, Reply::Written { .. }).into()),
        rejected_count: count_replies(|it| matches!(it, Reply::Rejected(_)).into()),
        unknown_count: count_replies(|it| matches!(it, Reply::OutcomeUnknown(_)).into()),
        failed_count: count_replies(|it| matches!(it, Reply::Failed(_)).into()),
        head_count: count_replies(|it| if let Reply::Heads(heads) = it { heads.len() } else { 0 }),
        move_count: count_changes(history, |it| it.changes.0.is_move()),
        subgroup_count: count_changes(history, |it| it.find_added_subgroup().is_some()),
        block_count: count_changes(history, |it| matches!(it.changes.0, Change::SetBlock(_, true))),
        restriction_count: count_changes(history, |it| {
            matches!(it.changes.0, Change::SetRestrictedParent(_))
        }),
        expiring_count: count_changes(history, |it| matches!(it.changes.0, Change::GrantUntil(..))),
        suspension_count: count_changes(history, |it| {
            it.changes.0 == Change::SetStatus(ObjectStatus::Suspended)
        }),
        actor_count: count_changes(history, |it| it.actor.is_some()),
        no_majority_count,
        position_sample_count: history.position_samples.len(),
        signed_head_count: history.signed_heads.len(),
        leaf_count: shards.iter().map(|shard| shard.replay.get_size()).sum(),
        stale_base_count: shards.iter().map(|shard| shard.replay.stale_base_count).sum(),
        departure_conflict_count: shards.iter().map(|it| it.replay.departure_conflict_count).sum(),
        send_time_count: shards.iter().map(|shard| shard.replay.send_time_count).sum(),
        state_root_count: shards.iter().filter(|it| it.replay.is_state_root_checked).count(),
        faults: availability::measure_gaps(history, &shards),
        violations: violations.into_summaries(),
    })
}

/// Counts the acknowledged writes that changed their object and satisfy `predicate`.
fn count_changes(history: &History, predicate: fn(WriteCall) -> bool) -> usize {
    let changes = history
        .operations
        .iter()
        .filter(|it| matches!(it.reply, Reply::Written { is_changed: true, .. }));
    changes.filter(|it| matches!(it.call, Call::Write(call) if predicate(call))).count()
}

fn group_by_shard(history: &History) -> Vec<Vec<&Operation>> {
    let mut groups = vec![Vec::new(); history.header.shard_count.into()];
    for operation in &history.operations {
        match operation.call.get_object() {
            Some(object) => groups[history.header.compute_shard(object).index()].push(operation),
            None => groups.iter_mut().for_each(|group| group.push(operation)),
        }
    }
    groups
}
