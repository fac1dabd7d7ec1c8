//! The headers with which nodes admit a restore whole, and in the same order in all cells.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use freshledger_protocol::ShardMask;
use freshledger_wire::schedule::CallHeader;

use super::context::Context;
use crate::job::Job;

/// Derives a call's random rank from its deadline, which all of its jobs share.
pub(super) struct CallRanks {
    seed: [u8; 32],
    origin: Instant,
    /// Whether a cell has refused the restore. Its other parts then get only spare capacity.
    pub(super) is_refused: bool,
}

impl CallRanks {
    pub(super) fn new(seed: [u8; 32], origin: Instant) -> Self {
        Self { seed, origin, is_refused: false }
    }

    fn compute_rank(&self, deadline: Instant) -> u32 {
        let mut hasher = DefaultHasher::new();
        (self.seed, deadline - self.origin).hash(&mut hasher);
        hasher.finish() as u32
    }
}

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
