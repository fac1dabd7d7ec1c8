//! The headers with which nodes admit a restore whole, and in the same order in all cells.

use freshledger_protocol::ShardMask;
use freshledger_wire::schedule::CallHeader;

use super::context::Context;
use crate::job::Job;

/// Returns the header for the cell of `shards`, if `job` begins a restore. The cell's jobs that are
/// sent with it have `known_cost`.
pub(super) fn build_call_header(
    context: &Context,
    shards: ShardMask,
    job: &Job,
    known_cost: usize,
) -> Option<CallHeader> {
    let announced_cost =
        job.announced_cost? * shards.len() / usize::from(context.state.shard_count);
    Some(CallHeader {
        rank: context.ranks.compute_rank(job.deadline),
        cost: announced_cost.max(known_cost).try_into().unwrap_or(u32::MAX),
        timeout_ms: (job.deadline - context.now).as_millis().try_into().unwrap_or(u32::MAX),
        is_redirected: false,
    })
}
