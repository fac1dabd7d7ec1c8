//! Log recovery, cases b to d: the answers to one recovery request, and what they allow.
//!
//! All answers to one nonce come from incarnations that the asker knew when it created the nonce,
//! since a newer one replaces the round. So no answering disk lost data between that instant and
//! its answer, and at that instant at most two disks were bad. Any vote or commit involved three
//! nodes, hence two peers of the asker. Three peers that have completed log recovery include one of
//! those two (case b), and all five disks include a good one of the three (case c).
//!
//! An operator's voucher stands for the missing answers, if three undamaged disks answer (case d).
//! With three or more damaged disks no such argument exists, so only a new
//! [generation](crate::generation) ends the wait.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{Cell, Epoch, NodeId, ShardId};

use super::configuration::{Configuration, list_voters};
use super::raft_message::COUNTER_MAX;
use crate::{BrokenVariant, RaftPosition};

pub(super) type RecoveryNonce = [u8; 16];

/// What is known about a replica's disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum DiskState {
    /// No loss of data is known.
    Undamaged,
    /// It is known to have lost data.
    Damaged,
    /// Like `Undamaged`. Only release 0.3.0 reports it.
    Vouched,
}

/// What a replica tells a recovering peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ReplicaReport {
    pub(super) shard: ShardId,
    pub(super) has_recovered_log: bool,
    pub(super) disk: DiskState,
    pub(super) term: u64,
    pub(super) last: RaftPosition,
    /// The newest applied configuration.
    pub(super) configuration: Configuration,
    /// The newest epoch that is applied or in the log.
    pub(super) logged_epoch: Epoch,
}

impl ReplicaReport {
    pub(super) fn is_valid(&self) -> bool {
        self.term < COUNTER_MAX && self.last.term <= self.term
    }
}

/// The term to adopt, and the position that the log must reach.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct RecoveryTarget {
    pub(super) term: u64,
    pub(super) position: RaftPosition,
}

/// The answers to one nonce.
#[derive(Debug)]
pub(super) struct RecoveryRound {
    pub(super) nonce: RecoveryNonce,
    reports: BTreeMap<(ShardId, NodeId), ReplicaReport>,
}

impl RecoveryRound {
    pub(super) fn new(nonce: RecoveryNonce) -> Self {
        Self { nonce, reports: BTreeMap::new() }
    }

    pub(super) fn record_report(&mut self, node: NodeId, report: ReplicaReport) {
        self.reports.insert((report.shard, node), report);
    }

    /// Discards the reports of `shard`, so that a replacement of its target uses new ones.
    pub(super) fn discard_reports(&mut self, shard: ShardId) {
        self.reports.retain(|(reported_shard, _), _| *reported_shard != shard);
    }

    /// Returns the target of `asker`'s replica of `shard`, if the answers suffice. The asker's own
    /// report must have been recorded.
    pub(super) fn find_target(
        &self,
        asker: NodeId,
        shard: ShardId,
        cell: &Cell,
        is_vouched: bool,
    ) -> Option<RecoveryTarget> {
        let voter_sets = self.list_voter_sets(shard, cell)?;
        if !voter_sets.iter().all(|voters| self.has_quorum(asker, shard, voters, is_vouched)) {
            return None;
        }
        let voters = voter_sets.concat();
        let reports = || self.list_reports(shard, &voters).map(|(_, report)| report);
        Some(RecoveryTarget {
            term: reports().map(|report| report.term).max()?,
            position: reports().map(|report| report.last).max()?,
        })
    }

    /// Returns the voters that have not answered or, if all have, those with damaged disks.
    pub(super) fn list_blocking(&self, shard: ShardId, cell: &Cell) -> Vec<NodeId> {
        let voters = self.list_voter_sets(shard, cell).unwrap_or_default().concat();
        let is_missing = |voter: &NodeId| !self.reports.contains_key(&(shard, *voter));
        if voters.iter().any(is_missing) {
            return voters.into_iter().filter(is_missing).collect();
        }
        let damaged =
            self.list_reports(shard, &voters).filter(|(_, it)| it.disk == DiskState::Damaged);
        damaged.map(|(node, _)| node).collect()
    }

    /// Returns the voters of each epoch from the newest applied configuration that was reported to
    /// the newest epoch in any reported log. An entry that leads beyond those cannot be committed:
    /// a quorum of the last set would have reported it.
    fn list_voter_sets(&self, shard: ShardId, cell: &Cell) -> Option<Vec<Vec<NodeId>>> {
        let reports = self.reports.range((shard, NodeId(0))..=(shard, NodeId(u32::MAX)));
        let reports = reports.map(|(_, report)| report);
        let applied = reports.clone().map(|report| report.configuration).max()?;
        let logged_epoch =
            reports.map(|report| report.logged_epoch).fold(applied.epoch, Epoch::max);
        let epochs = (applied.oldest_epoch().0..=logged_epoch.0).map(Epoch);
        epochs.map(|epoch| list_voters(cell, shard, epoch)).collect()
    }

    fn has_quorum(
        &self,
        asker: NodeId,
        shard: ShardId,
        voters: &[NodeId],
        is_vouched: bool,
    ) -> bool {
        let (mut report_count, mut recovered_count, mut damaged_count) = (0, 0, 0);
        for (node, report) in self.list_reports(shard, voters) {
            let has_recovered =
                report.has_recovered_log || BrokenVariant::CountRecoveringPeers.is_enabled();
            report_count += 1;
            recovered_count += usize::from(has_recovered && node != asker);
            damaged_count += usize::from(report.disk == DiskState::Damaged);
        }
        let is_complete = report_count == CELL_SIZE;
        let is_case_b =
            recovered_count + usize::from(BrokenVariant::TwoRecoveredPeers.is_enabled()) >= QUORUM;
        let is_case_c = is_complete && damaged_count < QUORUM;
        let is_case_d = is_vouched && report_count - damaged_count >= QUORUM;
        is_case_b || is_case_c || is_case_d
    }

    fn list_reports(
        &self,
        shard: ShardId,
        voters: &[NodeId],
    ) -> impl Iterator<Item = (NodeId, &ReplicaReport)> {
        voters.iter().filter_map(move |&node| Some((node, self.reports.get(&(shard, node))?)))
    }
}
