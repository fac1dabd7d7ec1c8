//! Sends batches of jobs to a gateway as calls, and matches the parts of its answers with their jobs.

use std::sync::Arc;

use freshledger_protocol::call::{Call, CallKind, CallPart};
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Epoch, NodeId, Nonce, ShardId, ShardMask};
use freshledger_verifier::{CertifiedState, PendingCall};
use parking_lot::Mutex;

use super::cell::CellClient;
use super::context::Context;
use super::queue::Batch;
use super::requests::SentRequest;
use crate::job::Work;

/// A call, as long as any of its parts is being verified.
pub(super) struct SentCall {
    pub(super) pending: PendingCall,
    /// The heads that the tracker has accepted for its checks, oldest first.
    pub(super) states: Mutex<Vec<CertifiedState>>,
}

impl SentCall {
    pub(super) fn has_checks(&self) -> bool {
        self.pending.get_shard_requests().is_empty()
    }
}

/// What the calls of one connection have stated, so that each states only the changes.
pub(super) struct StatedHeads {
    sizes: [u64; SHARD_COUNT_MAX as usize],
    epochs: [Epoch; SHARD_COUNT_MAX as usize],
}

impl Default for StatedHeads {
    fn default() -> Self {
        Self { sizes: [0; _], epochs: [Epoch(0); _] }
    }
}

/// Lists each of `values` that differs from its element of `stated`, and replaces that element.
fn list_changes<T: Copy + PartialEq>(
    stated: &mut [T],
    values: impl Iterator<Item = T>,
) -> impl Iterator<Item = (u8, T)> {
    let pairs = (0..).zip(stated.iter_mut().zip(values));
    pairs.filter_map(|(index, (old, new))| {
        (std::mem::replace(old, new) != new).then_some((index, new))
    })
}

/// Builds the call for a closed `batch`, and numbers its jobs for shards.
pub(super) fn build_call(
    context: &mut Context,
    stated: &mut StatedHeads,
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
    let sizes = list_changes(&mut stated.sizes, pending.get_known_sizes().iter().copied());
    let epochs = pending.manifest().cells.iter().map(|cell| cell.epoch);
    let call = Call {
        nonce,
        manifest_version: pending.manifest().version,
        client_time: (context.get_unix_time)(),
        known_sizes: sizes.map(|(index, size)| (ShardId(index), size)).collect(),
        epochs: list_changes(&mut stated.epochs, epochs).collect(),
        kind: match checks.is_empty() {
            true => CallKind::Shards(pending.get_shard_requests().to_vec()),
            false => CallKind::Checks(checks, mask),
        },
    };
    (call, Arc::new(SentCall { pending, states: Mutex::default() }))
}

impl CellClient {
    /// Retries the jobs that `part` refuses, and returns the request with those that it decides.
    pub(super) fn take_decided_jobs(
        &mut self,
        context: &mut Context,
        node: NodeId,
        id: u64,
        part: &mut CallPart,
    ) -> Option<SentRequest> {
        let decided = self.requests.take_items(node, id, &mut part.decided)?;
        for (mut indexes, refusal) in std::mem::take(&mut part.refused) {
            let refused = self.requests.take_items(node, id, &mut indexes);
            if let Some(request) = refused.filter(|request| !request.jobs.is_empty()) {
                self.handle_item_refusal(context, request, refusal);
            }
        }
        if !decided.jobs.is_empty() {
            self.pool.record_answer(node, ShardId(0));
            self.record_latency(context.now, id, &decided, false);
            self.requests.release_stalled_requests(context.now, node, id, decided.class);
        }
        Some(decided)
    }
}
