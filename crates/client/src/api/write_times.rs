//! The times that limit a write, each by more than one clock.

use std::ops::Range;
use std::time::{Duration, Instant};

use freshledger_protocol::{FormatVersion, MovePhase, ShardId, UnixTime};
use freshledger_verifier::{AttemptBase, WriteReceipt};

use super::write_pipeline::{ProofResult, WritePipeline, find_receipt};
use crate::Unavailable;
use crate::call::CallContext;
use crate::clock_reading::ClockReading;
use crate::inbox::SendCheck;
use crate::receipt_time::ReceiptTime;

/// The cell whose clock has given an attempt on `shard` its send time or expiry, which counts `until` then.
#[derive(Clone, Copy)]
pub(super) struct TimeSource {
    pub(super) shard: ShardId,
    pub(super) cell_index: usize,
    pub(super) until: Instant,
}

impl WritePipeline<'_> {
    pub(super) fn read_clocks(self) -> ClockReading {
        ClockReading::new(self.context.runtime)
    }

    /// Returns the test before each send of an attempt, whose id has any time from `time_source`.
    pub(super) fn build_send_check(self, time_source: Option<TimeSource>) -> Box<SendCheck> {
        let (client, wall_deadline) = (self.client.clone(), self.wall_deadline);
        Box::new(move || {
            let CallContext { state, runtime, .. } = client.begin_call();
            if client.get_caller_check().is_some_and(|is_caller_waiting| !is_caller_waiting()) {
                return Err(Unavailable::CallerLeft.into());
            }
            if runtime.get_wall_time().zip(wall_deadline).is_some_and(|(now, end)| now >= end) {
                return Err(Unavailable::DeadlinePassed.into());
            }
            match time_source {
                // Two cells compare their clocks only while one hands over its shards to the other.
                Some(TimeSource { shard, cell_index, until })
                    if state.get_cell_index(shard) != cell_index
                        && runtime.get_time() < until
                        && state.get_manifest().move_phase != MovePhase::HandingOver =>
                {
                    Err(Unavailable::MovedShard(shard).into())
                }
                _ => Ok(()),
            }
        })
    }

    /// Returns the deadline from [`Client::with_deadline`](crate::Client::with_deadline) as a leaf
    /// timestamp. Without any receipt, it assumes that both clocks agree.
    pub(super) fn find_ledger_deadline(self, shard: ShardId) -> Option<u64> {
        let (state, deadline) = (self.context.state, self.client.get_wall_deadline()?);
        let trust = state.trust.lock();
        // A cell below format version 3 has no sample of its own.
        match trust.cell_samples[state.get_cell_index(shard)]
            .as_ref()
            .or(trust.time_sample.as_ref())
        {
            Some(sample) => sample.find_ledger_time(self.context.deadline, deadline),
            None => Some(UnixTime::from(deadline).0),
        }
    }

    /// Ends the call no later than `ledger_deadline_ms`, by the leaf of a `rejection` that has arrived
    /// at `received_at`. Only that leaf shows a pause in which both of the host's clocks stood still.
    pub(super) fn limit_deadline(
        &mut self,
        ledger_deadline_ms: Option<u64>,
        rejection: Option<WriteReceipt>,
        received_at: Instant,
    ) {
        let Some((deadline_ms, rejection)) = ledger_deadline_ms.zip(rejection) else { return };
        let remaining_ms = deadline_ms.saturating_sub(rejection.timestamp_ms);
        if let Some(deadline) = received_at.checked_add(Duration::from_millis(remaining_ms)) {
            self.context.deadline = self.context.deadline.min(deadline);
        }
    }

    /// `shard` was in the cell with `cell_index` when `attempt` began.
    pub(super) fn record_receipt_time(
        self,
        shard: ShardId,
        cell_index: usize,
        proofs: &[ProofResult],
        attempt: Range<ClockReading>,
    ) {
        let Some(receipt) = proofs.iter().rev().find_map(find_receipt) else { return };
        let sample =
            ReceiptTime { timestamp_ms: receipt.timestamp_ms, attempt, leaf_age: Duration::ZERO };
        let mut trust = self.context.state.trust.lock();
        // After a move during the attempt, either cell may have stamped the leaf.
        if receipt.format_version >= FormatVersion::V3
            && self.context.state.get_cell_index(shard) == cell_index
        {
            let (previous, now) = (trust.cell_samples[cell_index].take(), sample.attempt.end);
            let leaf_age =
                previous.map(|it| it.to_sample(now).compute_leaf_age(&sample.to_sample(now)));
            let leaf_age = leaf_age.unwrap_or_default();
            trust.cell_samples[cell_index] = Some(ReceiptTime { leaf_age, ..sample.clone() });
        }
        trust.time_sample = Some(sample);
    }

    /// Returns the base with its samples, and the time at which they have their ages.
    pub(super) fn build_attempt_base(
        self,
        cell_index: usize,
        size: u64,
        is_recent: bool,
    ) -> (AttemptBase, ClockReading) {
        let (time_sample, cell_sample) = {
            let trust = self.context.state.trust.lock();
            (trust.time_sample.clone(), trust.cell_samples[cell_index].clone())
        };
        let time_sample = time_sample.filter(|_| self.client.has_first_attempt_expiry());
        let now = self.read_clocks();
        let [time_sample, cell_sample] =
            [time_sample, cell_sample].map(|sample| sample.map(|it| it.to_sample(now)));
        (AttemptBase { size, is_recent, time_sample, cell_sample }, now)
    }
}
