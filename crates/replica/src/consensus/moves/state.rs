//! What a node knows about the move that is in progress.

use std::collections::BTreeMap;

use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{
    Cell, Epoch, Manifest, MovePhase, NodeId, PublicKey, ShardId, ShardMask, ShardMove, Signature,
};
use freshledger_wire::MovePlan;

use super::copying_phase::CopyingWitnesses;
use crate::consensus::clock::{CellClock, ClockRequestId};
use crate::consensus::learners::{Seal, SourceReport};
use crate::consensus::lease::ShardLease;
use crate::consensus::tuning::Tuning;
use crate::{BrokenVariant, Time};

/// A node's part in the move that is in progress, if there is one.
#[derive(Default)]
pub(in crate::consensus) struct Moves {
    pub(super) cell_index: usize,
    /// The shards that the cell has handed over. A peer with an older manifest may still name them.
    pub(in crate::consensus) former_shards: ShardMask,
    /// The members of the destination, or of all sources.
    pub(super) partners: Vec<NodeId>,
    /// The members of the cells that have handed shards over to this one.
    pub(super) source_members: Vec<NodeId>,
    /// On a source, the moving shards and the destination's first epoch.
    pub(super) outgoing: Option<(ShardMask, Epoch)>,
    /// On the destination, one for each source.
    pub(super) incoming: Vec<IncomingMove>,
    pub(super) is_copying_phase: bool,
    pub(in crate::consensus) witnesses: CopyingWitnesses,
    /// Verified signatures of each shard's statement for the destination's first epoch.
    pub(super) statements: BTreeMap<ShardId, BTreeMap<NodeId, Signature>>,
    /// The statements whose seal the replica has yet to apply.
    pub(super) unconfirmed: BTreeMap<ShardId, BTreeMap<NodeId, UnconfirmedStatement>>,
}

/// A source member's statement, which counts only for a log with the root of `seal`.
pub(super) struct UnconfirmedStatement {
    pub(super) public_key: PublicKey,
    pub(super) signature: Signature,
    pub(super) seal: Seal,
}

impl Moves {
    pub(in crate::consensus) fn new(manifest: &Manifest, cell_index: usize, node: NodeId) -> Self {
        let pending = manifest.list_pending_moves().into_iter();
        let incoming = pending.filter(|it| it.destination == cell_index);
        let incoming = incoming.map(|it| IncomingMove::new(manifest, it, node)).collect();
        let mut moves = Self { cell_index, incoming, ..Self::default() };
        moves.adopt_manifest(manifest);
        moves
    }

    pub(in crate::consensus) fn adopt_manifest(&mut self, manifest: &Manifest) {
        let (cell_index, pending) = (self.cell_index, manifest.list_pending_moves());
        let handovers = manifest.moves.iter().filter(|it| it.source == cell_index);
        self.former_shards = handovers.flat_map(|it| it.shards.iter()).collect();
        let takeovers = manifest.moves.iter().filter(|it| it.destination == cell_index);
        let sources = takeovers.filter_map(|it| manifest.find_cell(it.source));
        self.source_members = sources.flat_map(|cell| &cell.members).map(|it| it.id).collect();
        self.is_copying_phase = matches!(manifest.move_phase, MovePhase::Copying(_));
        self.partners = manifest.list_move_partners(cell_index).map(|member| member.id).collect();
        self.outgoing = (pending.iter().find(|it| it.source == cell_index))
            .and_then(|it| Some((it.shards, manifest.find_cell(it.destination)?.first_epoch())));
        if !self.is_destination_in(manifest) {
            self.incoming.clear();
            self.statements.clear();
            self.unconfirmed.clear();
        }
    }

    pub(super) fn is_destination_in(&self, manifest: &Manifest) -> bool {
        manifest.list_pending_moves().iter().any(|it| it.destination == self.cell_index)
    }

    pub(in crate::consensus) fn is_partner(&self, node: NodeId) -> bool {
        self.partners.contains(&node)
    }

    /// Returns whether `node` is a member of a cell whose shards are arriving.
    pub(in crate::consensus) fn is_source_member(&self, node: NodeId) -> bool {
        self.incoming.iter().any(|it| it.source.find_member(node).is_some())
    }

    /// Returns the epoch that this source's seals begin.
    pub(in crate::consensus) fn find_seal_epoch(&self) -> Option<Epoch> {
        self.outgoing.map(|(_, epoch)| epoch)
    }

    /// Lists the statements for the activation of `shard`, in ascending order of node.
    pub(in crate::consensus) fn list_statements(&self, shard: ShardId) -> Vec<(NodeId, Signature)> {
        self.statements.get(&shard).cloned().into_iter().flatten().collect()
    }

    /// Returns the source member that sends the entries of `shard`.
    pub(in crate::consensus) fn find_sender(&self, shard: ShardId) -> Option<NodeId> {
        self.incoming.iter().find(|it| it.shards.contains_key(&shard)).map(IncomingMove::get_sender)
    }

    /// Returns whether `shard` is arriving, and does not yet keep up with its source.
    pub(in crate::consensus) fn is_copying(&self, shard: ShardId, now: Time) -> bool {
        let mut progress = self.incoming.iter().filter_map(|it| it.shards.get(&shard));
        progress.any(|progress| progress.recency.expiry <= now.monotonic)
    }

    pub(in crate::consensus) fn update_clocks(&mut self, node: NodeId, tuning: &Tuning, now: Time) {
        for IncomingMove { clock, source, .. } in &mut self.incoming {
            clock.update_estimate(node, source, tuning, now);
        }
    }

    /// Returns whether a leader of each source could check an expiry with the timestamp of `clock`.
    /// A client may have derived that expiry from a leaf which the source stamped.
    pub(in crate::consensus) fn accepts_timestamp(&self, clock: &CellClock) -> bool {
        self.incoming.iter().all(|it| it.clock.accepts_timestamp_of(clock))
            || BrokenVariant::UncomparedSourceClocks.is_enabled()
    }

    /// Returns the newest request whose answers from every source confirm `timestamp_ms`.
    pub(in crate::consensus) fn find_confirmed_request(&self, timestamp_ms: u64) -> ClockRequestId {
        let ids = self.incoming.iter().map(|it| it.clock.find_confirmed_request(timestamp_ms));
        let id = ids.min().filter(|_| !BrokenVariant::UncomparedSourceClocks.is_enabled());
        id.unwrap_or(ClockRequestId::MAX)
    }

    pub(in crate::consensus) fn count_sources(&self) -> usize {
        self.incoming.len()
    }
}

/// The shards that arrive from one source cell.
pub(super) struct IncomingMove {
    pub(super) source: Cell,
    pub(super) shards: BTreeMap<ShardId, CopyProgress>,
    /// The source cell's time.
    pub(super) clock: CellClock,
    /// Each source member's last report, with the tick of its arrival.
    pub(super) reports: BTreeMap<NodeId, (SourceReport, u64)>,
    /// The index in `source.members` of the member that sends the entries.
    sender_index: usize,
    /// Changes whenever that member must start again at this node's cursors.
    pub(super) stream_id: Option<u64>,
}

#[derive(Default)]
pub(super) struct CopyProgress {
    /// Lasts while the replica has applied what the source had committed an election timeout ago.
    pub(super) recency: ShardLease,
    /// Its last index, if it lacked a committed entry at the last heartbeat and had applied all others.
    pub(super) starved_index: Option<u64>,
}

impl IncomingMove {
    fn new(manifest: &Manifest, shard_move: ShardMove, node: NodeId) -> Self {
        let mut members =
            manifest.find_cell(shard_move.destination).into_iter().flat_map(|cell| &cell.members);
        Self {
            source: manifest.cells[shard_move.source].clone(),
            shards: shard_move.shards.iter().map(|it| (it, CopyProgress::default())).collect(),
            clock: CellClock::default(),
            reports: BTreeMap::new(),
            // Each source member serves one copy, usually within its zone.
            sender_index: members.position(|member| member.id == node).unwrap_or(0),
            stream_id: None,
        }
    }

    pub(super) fn get_sender(&self) -> NodeId {
        self.source.members[self.sender_index].id
    }

    /// Continues with the next member that answers, if there is one.
    pub(super) fn replace_sender(&mut self) {
        let mut indexes = (1..=CELL_SIZE).map(|offset| (self.sender_index + offset) % CELL_SIZE);
        let is_answering =
            |index: &usize| self.reports.contains_key(&self.source.members[*index].id);
        if let Some(index) = indexes.find(is_answering) {
            (self.sender_index, self.stream_id) = (index, None);
        }
    }
}
