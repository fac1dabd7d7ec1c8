//! Checks a history against the promises P1 to P5, and for linearizability.
//!
//! The final log is the witness, so no search is needed. It orders a shard's writes, including
//! those with an unknown outcome, and each read names the log size at which it holds. The history
//! is linearizable if each result equals that of a sequential replay at its position, and no
//! position is below one that an operation had returned before this one began.

mod availability;
mod hashing;
mod reads;
mod replay;
mod report;
mod timeline;
mod writes;

use freshledger_protocol::{Head, ShardId};
use rayon::prelude::*;

use self::replay::Replay;
use self::report::Violations;
pub use self::report::{FaultSummary, Property, Report, ViolationSummary};
use self::timeline::Timeline;
use crate::history::{History, Operation, Reply};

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
    timeline: Timeline,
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
        let timeline = Timeline::new(id, &operations, &replay);
        Ok(Shard { id, operations, replay, timeline })
    };
    let shards = group_by_shard(history).into_par_iter().enumerate().map(build_shard);
    let shards = shards.collect::<anyhow::Result<Vec<_>>>()?;
    shards.par_iter().for_each(|shard| {
        writes::check_writes(shard, history.header.window, &violations);
        reads::check_reads(history, shard, &shards, &violations);
    });
    availability::check_failures(history, &violations);
    let no_majority_count = availability::check_majority(history, &violations);
    let count_replies = |count_reply: fn(&Reply) -> usize| {
        history.operations.iter().map(|operation| count_reply(&operation.reply)).sum()
    };
    Ok(Report {
        operation_count: history.operations.len(),
        read_count: count_replies(|it| matches!(it, Reply::Read { .. } | Reply::Heads(_)).into()),
        acknowledged_count: count_replies(|it| matches!(it, Reply::Written { .. }).into()),
        rejected_count: count_replies(|it| matches!(it, Reply::Rejected(_)).into()),
        unknown_count: count_replies(|it| matches!(it, Reply::OutcomeUnknown(_)).into()),
        failed_count: count_replies(|it| matches!(it, Reply::Failed(_)).into()),
        head_count: count_replies(|it| if let Reply::Heads(heads) = it { heads.len() } else { 0 }),
        no_majority_count,
        leaf_count: shards.iter().map(|shard| shard.replay.get_size()).sum(),
        stale_base_count: shards.iter().map(|shard| shard.replay.stale_base_count).sum(),
        state_root_count: shards.iter().filter(|it| it.replay.is_state_root_checked).count(),
        faults: availability::measure_gaps(history, &shards),
        violations: violations.into_summaries(),
    })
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
