//! The ReadIndex that must separate the arrival of a client's head from its comparison.

use freshledger_protocol::wire::Refusal;
use rand::RngExt;

use super::{RecoveryPhase, Replica};
use crate::consensus::context::Context;
use crate::consensus::raft_message::{RaftBody, RaftMessage, ReadContext};
use crate::consensus::tuning::{ELECTION_TICKS, RETRY_TICKS};
use crate::{BrokenVariant, HeadComparison, RequestHandle, VerifiedHead};

/// Heads of one shard that may wait for the next ReadIndex.
const QUEUED_HEADS_MAX: usize = 64;
const READ_TIMEOUT_TICKS: u64 = 10 * ELECTION_TICKS;

#[derive(Default)]
pub(super) struct EvidenceReads {
    queued: Vec<(RequestHandle, VerifiedHead)>,
    batch: Option<Batch>,
    /// No attempt is sent before this tick, however many heads arrive.
    next_attempt_tick: u64,
}

/// Heads that all arrived before any of `contexts` was created.
struct Batch {
    heads: Vec<(RequestHandle, VerifiedHead)>,
    contexts: Vec<ReadContext>,
    read_index: Option<u64>,
    deadline_tick: u64,
}

impl Replica {
    pub(crate) fn queue_evidence(
        &mut self,
        handle: RequestHandle,
        head: VerifiedHead,
    ) -> Result<(), Refusal> {
        let reads = &mut self.evidence_reads;
        match &mut reads.batch {
            _ if reads.queued.len() == QUEUED_HEADS_MAX => {
                return Err(Refusal::Overloaded { retry_after_ms: 0 });
            }
            Some(batch) if BrokenVariant::EvidenceJoinsEarlierRead.is_enabled() => {
                batch.heads.push((handle, head));
            }
            _ => reads.queued.push((handle, head)),
        }
        Ok(())
    }

    /// Answers every waiting head, before the replica is dropped.
    pub(crate) fn refuse_evidence(&mut self, context: &mut Context) {
        let EvidenceReads { queued, batch, .. } = std::mem::take(&mut self.evidence_reads);
        let heads = batch.into_iter().flat_map(|batch| batch.heads).chain(queued);
        context.head_comparisons.extend(heads.map(|(handle, _)| (handle, Err(Refusal::NotActive))));
    }

    /// Must precede [`Self::advance_recovery`], which discards the ReadIndex responses.
    pub(super) fn advance_evidence_reads(&mut self, context: &mut Context) {
        let reads = &mut self.evidence_reads;
        if reads.batch.is_none() && reads.queued.is_empty() {
            return;
        }
        let batch = reads.batch.get_or_insert_with(|| Batch {
            heads: std::mem::take(&mut reads.queued),
            contexts: Vec::new(),
            read_index: (BrokenVariant::FenceWithoutReadIndex.is_enabled())
                .then_some(self.raft.raft_log.committed),
            deadline_tick: context.tick + READ_TIMEOUT_TICKS,
        });
        let response = (self.raft.read_states.iter())
            .find(|read| batch.contexts.iter().any(|context| read.request_ctx == context));
        batch.read_index = batch.read_index.or(response.map(|read| read.index));
        let is_applied = batch.read_index.is_some_and(|index| {
            self.raft.raft_log.applied >= index || BrokenVariant::FenceBeforeApply.is_enabled()
        });
        let result = if !matches!(self.phase, RecoveryPhase::Active) {
            Err(Refusal::NotActive)
        } else if is_applied {
            Ok(self.head)
        } else if context.tick >= batch.deadline_tick {
            Err(batch.read_index.map_or(Refusal::NoQuorum, |_| Refusal::Lagging))
        } else {
            if batch.read_index.is_none() && context.tick >= reads.next_attempt_tick {
                reads.next_attempt_tick = context.tick + RETRY_TICKS;
                let read_context = context.rng.random();
                batch.contexts.push(read_context);
                let body = RaftBody::ReadIndex { context: read_context };
                self.step_raft(RaftMessage { term: 0, body }.into_raft(context.node));
            }
            return;
        };
        let discarded = self.resets.discarded;
        for (handle, reported) in reads.batch.take().into_iter().flat_map(|batch| batch.heads) {
            let comparison =
                result.clone().map(|applied| HeadComparison { reported, applied, discarded });
            context.head_comparisons.push((handle, comparison));
        }
    }
}
