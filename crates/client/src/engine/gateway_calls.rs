//! Turns a batch of jobs into a call to a gateway.

use std::sync::Arc;

use freshledger_protocol::call::{Call, CallKind, CheckItem};
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Nonce, ShardId, ShardMask};
use freshledger_verifier::{CertifiedState, PendingCall};
use parking_lot::Mutex;

use super::context::Context;
use super::queue::Batch;
use crate::job::{CallItem, Work};

/// A call, as long as any of its parts is being verified.
pub(super) struct SentCall {
    pub(super) pending: PendingCall,
    /// The encoding of its parts refers to them.
    pub(super) checks: Vec<CheckItem>,
    /// The heads that the tracker has accepted for its checks, oldest first.
    pub(super) states: Mutex<Vec<CertifiedState>>,
}

impl SentCall {
    pub(super) fn has_checks(&self) -> bool {
        self.pending.get_shard_requests().is_empty()
    }
}

/// The sizes that the calls of one connection have stated, so that each states only the changes.
pub(super) struct StatedSizes([u64; SHARD_COUNT_MAX as usize]);

impl Default for StatedSizes {
    fn default() -> Self {
        Self([0; _])
    }
}

impl StatedSizes {
    /// Adopts `sizes`, and lists those that differ.
    fn replace_sizes(&mut self, sizes: &[u64]) -> Vec<(ShardId, u64)> {
        let pairs = (0..).map(ShardId).zip(self.0.iter_mut().zip(sizes));
        let changes = pairs.filter_map(|(shard, (old, &new))| {
            (std::mem::replace(old, new) != new).then_some((shard, new))
        });
        changes.collect()
    }
}

/// Builds the call for a closed `batch`, and numbers its jobs for shards.
pub(super) fn build_call(
    context: &mut Context,
    stated: &mut StatedSizes,
    batch: &mut Batch,
) -> (Call, Arc<SentCall>) {
    let checks = std::mem::take(&mut batch.checks);
    let mut shards = Vec::from_iter(std::mem::take(&mut batch.shards).into_values());
    let mask: ShardMask = shards.iter().map(|request| request.shard).collect();
    for job in batch.jobs.iter_mut().filter(|job| matches!(job.work, Work::Certify(..))) {
        let lower_shards = mask & ShardMask((1 << job.shard.0) - 1);
        job.item_index = (checks.len() + lower_shards.len()) as u32;
    }
    if !checks.is_empty() {
        shards.clear();
    }
    // The batch is closed, so the nonce is created after all of its calls began.
    let nonce = Nonce((context.generate_seed)());
    let pending = context.state.trust.lock().tracker.begin_call(nonce, shards);
    let call = Call {
        nonce,
        manifest_version: pending.manifest().version,
        client_time: (context.get_unix_time)(),
        known_sizes: stated.replace_sizes(pending.get_known_sizes()),
        kind: match &batch.jobs[0].work {
            Work::Check(CallItem::Listing(page), _) => CallKind::Listing(page.to_vec()),
            _ if checks.is_empty() => CallKind::Shards(pending.get_shard_requests().to_vec()),
            _ => CallKind::Checks(checks.clone(), mask),
        },
    };
    (call, Arc::new(SentCall { pending, checks, states: Mutex::default() }))
}
