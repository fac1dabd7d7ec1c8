//! How a new member proves that its disk lacks nothing that its cell has acknowledged.
//!
//! Its formatted data directory can be copied to its host again at any time, together with the
//! manifest of the copying phase. So it counts as damaged, until three members of a shard's source
//! have answered a ping of this incarnation with that manifest's version, each after its own log
//! recovery. Three source members hold the handover's manifest before a seal commits, and the new
//! cell casts no vote before the seal. So until that ping it had promised nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Manifest, NodeId, ShardId};

use crate::consensus::Consensus;
use crate::consensus::clock::ClockReading;
use crate::consensus::learners::SourceReport;

/// Pings whose answers still count, so that a slow link cannot starve them.
const PING_COUNT_MAX: usize = 1_024;

/// The source members that have confirmed the copying phase to this incarnation.
#[derive(Default)]
pub(in crate::consensus) struct CopyingWitnesses {
    pings: VecDeque<ClockReading>,
    members: BTreeMap<ShardId, BTreeSet<NodeId>>,
}

impl CopyingWitnesses {
    pub(super) fn record_ping(&mut self, ping: ClockReading) {
        self.pings.truncate(PING_COUNT_MAX - 1);
        self.pings.push_front(ping);
    }
}

/// Returns whether `node` is one of the first members of a cell that a move creates or has created.
pub(in crate::consensus) fn is_founder_of_new_cell(manifest: &Manifest, node: NodeId) -> bool {
    manifest.list_cells().enumerate().any(|(index, cell)| {
        let mut founders = cell.list_epoch_members(cell.first_epoch()).into_iter().flatten();
        let is_copying = index == manifest.cells.len();
        founders.any(|member| member.id == node)
            && (is_copying || manifest.moves.iter().any(|it| it.destination == index))
    })
}

impl Consensus {
    /// Takes a `report` that the source member `from` sent while it held this node's manifest.
    pub(super) fn record_copying_witness(&mut self, from: NodeId, report: &SourceReport) {
        let (damaged_shards, context) = (self.node_state.damaged_shards, &mut self.context);
        let witnesses = &mut context.moves.witnesses;
        if damaged_shards.is_empty()
            || !context.moves.is_copying_phase
            || !witnesses.pings.contains(&report.requested_at)
        {
            return;
        }
        let source =
            context.moves.incoming.iter().filter(|it| it.source.find_member(from).is_some());
        for &shard in source.flat_map(|it| it.shards.keys()) {
            let members = witnesses.members.entry(shard).or_default();
            members.extend(report.commit_indexes.contains_key(&shard).then_some(from));
            if members.len() >= QUORUM && damaged_shards.contains(shard) {
                self.node_state.damaged_shards.remove(shard);
                self.is_node_state_dirty = true;
            }
        }
    }
}
