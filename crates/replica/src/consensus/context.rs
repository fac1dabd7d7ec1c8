//! The state that all replicas of a node share.

use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::limits::CANCELED_WRITE_VALIDITY_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    Cell, Epoch, EpochStatement, FormatVersion, NodeId, PublicKey, ShardId, SignedManifest,
    SigningKey,
};
use freshledger_wire::{ClockStatus, Roster};
use rand::rngs::StdRng;

use super::Tuning;
use super::clock::{CellClock, ClockRequestId};
use super::clock_requests::ClockRequests;
use super::delays::DelayMeter;
use super::failure_detector::FailureDetector;
use super::learners::LearnerPeers;
use super::moves::Moves;
use super::outbox::Outbox;
use super::pacing::Pacer;
use super::slow_members::SlowMembers;
use super::traffic::TrafficCounts;
use super::wal_tracker::WalTracker;
use crate::{BrokenVariant, HeadComparison, RequestHandle, Time};

/// Totals for metrics.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ConsensusCounters {
    /// Elections that this node won, including those of leadership transfers.
    pub election_count: u64,
    /// Leadership transfers that this node started.
    pub transfer_count: u64,
    /// Entries that this node appended as a leader.
    pub proposed_entry_count: u64,
    /// Commands dropped because their queue was full, their shard had no leader, or the leader
    /// could not check their expiry.
    pub dropped_command_count: u64,
    /// Snapshots that this node installed.
    pub snapshot_count: u64,
    /// Statements of quorum sizes that this node signed.
    pub statement_count: u64,
    /// What this node has sent to the other members.
    pub traffic: TrafficCounts,
    /// The present least time between its frames, which is no total.
    pub frame_interval: Duration,
}

pub(super) struct Context {
    pub(super) node: NodeId,
    pub(super) signing_key: SigningKey,
    pub(super) root_key: PublicKey,
    pub(super) manifest: SignedManifest,
    /// The node's cell in `manifest`.
    pub(super) cell: Cell,
    pub(super) cell_index: usize,
    /// As applied on the ordering shard of `cell`.
    pub(super) roster: Arc<Roster>,
    /// Whether `cell` has replaced this node.
    pub(super) is_retired: bool,
    /// The version that the node has activated.
    pub(super) format_version: FormatVersion,
    pub(super) tuning: Tuning,
    pub(super) rng: StdRng,
    /// Random, so that peers notice each restart.
    pub(super) process_id: u8,
    pub(super) now: Time,
    /// Ticks since the start. It does not advance while the node is stalled.
    pub(super) tick: u64,
    pub(super) wal: WalTracker,
    pub(super) outbox: Outbox,
    pub(super) learners: LearnerPeers,
    pub(super) moves: Moves,
    pub(super) pacer: Pacer,
    pub(super) detector: FailureDetector,
    pub(super) clock: CellClock,
    pub(super) clock_requests: ClockRequests,
    pub(super) delays: DelayMeter,
    pub(super) slow_members: SlowMembers,
    pub(super) counters: ConsensusCounters,
    /// The results for clients' evidence that the runtime has yet to poll.
    pub(super) head_comparisons: Vec<(RequestHandle, Result<HeadComparison, Refusal>)>,
    /// Bytes of the commands in all replicas' queues.
    pub(super) queued_bytes: u64,
    pub(super) is_stopping: bool,
}

impl Context {
    /// Returns the result of the comparison of clocks.
    pub(super) fn get_clock_status(&self) -> ClockStatus {
        let mut status = self.clock.get_status();
        status.accepts_expiries &= self.moves.accepts_timestamp(&self.clock);
        status
    }

    pub(super) fn build_epoch_statement(&self, shard: ShardId, epoch: Epoch) -> EpochStatement {
        EpochStatement { cluster_id: self.root_key.to_cluster_id(), shard, epoch }
    }

    /// Returns the timestamp for an entry, if that entry would honor expiries.
    pub(super) fn find_checked_timestamp(&self) -> Option<u64> {
        self.clock.get_timestamp().filter(|_| self.get_clock_status().accepts_expiries)
    }

    /// Returns whether an event at `tick` may have followed the send of a write whose send time still counts.
    pub(super) fn may_follow_valid_send(&self, tick: u64) -> bool {
        // The first of these ticks may follow that event at once.
        let tick_count = (self.tick - tick).saturating_sub(1);
        u128::from(tick_count) * self.tuning.tick_interval().as_nanos()
            < CANCELED_WRITE_VALIDITY_MAX.as_nanos()
    }

    /// Returns the newest request whose answers confirm `timestamp_ms`.
    pub(super) fn find_confirmed_request(&self, timestamp_ms: u64) -> ClockRequestId {
        if BrokenVariant::UnconfirmedTimestamps.is_enabled() {
            return ClockRequestId::MAX;
        }
        let own_id = self.clock.find_confirmed_request(timestamp_ms);
        own_id.min(self.moves.find_confirmed_request(timestamp_ms))
    }

    /// Must follow each change of `now` and each new sample.
    pub(super) fn update_clock(&mut self) {
        let was_skewed = self.clock.get_status().is_skewed;
        self.clock.update_estimate(self.node, &self.cell, &self.tuning, self.now);
        self.moves.update_clocks(self.node, &self.tuning, self.now);
        let confirmed_id = self.clock.get_timestamp().map(|it| self.find_confirmed_request(it));
        self.clock_requests.set_confirmed_id(confirmed_id.unwrap_or_default());
        let ClockStatus { offset_ms, is_skewed, .. } = self.clock.get_status();
        match (was_skewed, is_skewed) {
            (false, true) => tracing::warn!(offset_ms, "the clock is skewed against its peers"),
            (true, false) => tracing::info!(offset_ms, "the clock is no longer provably skewed"),
            _ => {}
        }
    }
}
