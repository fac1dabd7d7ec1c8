//! Which loss an operator's [`Voucher`] accepts.
//!
//! It names the incarnations whose disks the operator saw damaged. New damage always starts an
//! incarnation, so a voucher covers no later loss, however long it stays pending.
//!
//! A vouched node asks its peers about their disks, and reports its voucher only while that covers
//! every damaged one. A recovery request carries the asker's incarnations, and a newer one replaces
//! the asker's round. So no round holds both that report and a damaged disk that it does not cover.

use std::collections::BTreeMap;

use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_wire::{DiskSurvey, Voucher};

use super::Consensus;
use super::frame::PeerMessage;
use super::incarnation::Incarnation;
use super::recovery::{DiskState, RecoveryNonce, ReplicaReport};
use super::tuning::ELECTION_TICKS;

/// The answers to this nonce belong to no recovery round.
const SURVEY_NONCE: RecoveryNonce = [0; 16];
/// A survey ends this long after its last request, and shows no older answer.
const SURVEY_TICKS: u64 = 10 * ELECTION_TICKS;

/// The voucher of this process, and each peer's last report on its disk.
#[derive(Default)]
pub(super) struct Vouching {
    /// The shards that the operator vouched for, and that have not been active since.
    pub(super) shards: ShardMask,
    voucher: Voucher,
    peer_disks: BTreeMap<NodeId, PeerDisk>,
    /// The ticks of the first and the last request of the newest survey.
    survey_ticks: Option<(u64, u64)>,
}

struct PeerDisk {
    incarnation: Incarnation,
    damaged_shards: ShardMask,
    tick: u64,
}

impl Vouching {
    pub(super) fn new(voucher: Voucher, shards: ShardMask) -> Self {
        Self { shards, voucher, ..Self::default() }
    }
}

impl Consensus {
    /// Asks the peers about their disks, and returns their answers since the survey began.
    pub fn survey_disks(&mut self) -> DiskSurvey {
        self.request_disk_reports();
        let tick = self.context.tick;
        let ongoing =
            self.vouching.survey_ticks.filter(|(_, last_tick)| tick < last_tick + SURVEY_TICKS);
        let first_tick = ongoing.map_or(tick, |(first_tick, _)| first_tick);
        self.vouching.survey_ticks = Some((first_tick, tick));
        let mut survey = DiskSurvey::default();
        let damaged_disks = &mut survey.voucher.damaged_disks;
        if !(self.node_state.damaged_shards & self.replicas.shards()).is_empty() {
            damaged_disks.insert(self.context.node, self.get_incarnation().0);
        }
        for &peer in &self.peers {
            let is_recent =
                |disk: &&PeerDisk| first_tick < disk.tick && tick < disk.tick + SURVEY_TICKS;
            match self.find_peer_disk(peer).filter(is_recent) {
                None => survey.silent_peers.push(peer),
                Some(disk) if disk.damaged_shards.is_empty() => {}
                Some(disk) => drop(damaged_disks.insert(peer, disk.incarnation.0)),
            }
        }
        survey
    }

    /// Keeps the peers' reports current while a voucher that accepts a loss is pending.
    pub(super) fn refresh_peer_disks(&mut self) {
        if !self.vouching.shards.is_empty() && !self.vouching.voucher.damaged_disks.is_empty() {
            self.request_disk_reports();
        }
    }

    /// A peer answers only the last request of a flush, so another nonce would starve the round.
    fn request_disk_reports(&mut self) {
        let nonce = self.recovery.as_ref().map_or(SURVEY_NONCE, |round| round.nonce);
        self.broadcast(&PeerMessage::RecoveryRequest(nonce));
    }

    pub(super) fn record_peer_disk(&mut self, peer: NodeId, reports: &[ReplicaReport]) {
        let damaged = reports.iter().filter(|report| report.disk == DiskState::Damaged);
        let disk = PeerDisk {
            incarnation: self.node_state.incarnations.get(peer),
            damaged_shards: damaged.map(|report| report.shard).collect(),
            tick: self.context.tick,
        };
        self.vouching.peer_disks.insert(peer, disk);
    }

    /// Lists the nodes whose present damage the voucher accepts. It names one process of this node,
    /// whose restart may take a new incarnation.
    pub(super) fn list_accepted_losses(&self) -> Vec<NodeId> {
        let disks = self.vouching.voucher.damaged_disks.iter();
        let accepted = disks.filter(|(node, incarnation)| {
            **node == self.context.node
                || self.node_state.incarnations.get(**node).0 == **incarnation
        });
        accepted.map(|(node, _)| *node).collect()
    }

    /// Returns whether a pending voucher accepts the loss of each peer's `shard` that may be damaged.
    pub(super) fn accepts_all_losses(&self, shard: ShardId) -> bool {
        let accepted_losses = self.list_accepted_losses();
        self.vouching.shards.contains(shard)
            && self.peers.iter().all(|peer| {
                accepted_losses.contains(peer)
                    || self
                        .find_peer_disk(*peer)
                        .is_some_and(|it| !it.damaged_shards.contains(shard))
            })
    }

    fn find_peer_disk(&self, peer: NodeId) -> Option<&PeerDisk> {
        let incarnation = self.node_state.incarnations.get(peer);
        self.vouching.peer_disks.get(&peer).filter(|disk| disk.incarnation == incarnation)
    }
}
