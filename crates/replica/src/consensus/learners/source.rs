//! Chooses the voter that certifies a learner's rounds, and the node that sends it entries.
//!
//! In each zone, the serving learner with the lowest id is the relay: it gets the entries from a
//! voter and passes them on. A learner whose relay fails or lags uses a voter for a while.

use std::collections::BTreeMap;

use freshledger_protocol::{Cell, NodeId};

use super::roster::Roster;
use super::voters::Voters;
use crate::consensus::tuning::ELECTION_TICKS;

/// A node that has failed this learner is used only as a last resort for this many ticks.
const PENALTY_TICKS: u64 = 10 * ELECTION_TICKS;

pub(super) struct Sources {
    node: NodeId,
    /// The voter that certifies this learner's rounds and provides its snapshots.
    pub(super) delegate: NodeId,
    /// The delegate or the zone's relay.
    pub(super) source: NodeId,
    /// The tick at which `source` was chosen.
    source_tick: u64,
    /// The tick at which each penalty ends.
    penalties: BTreeMap<NodeId, u64>,
    pub(super) change_count: u64,
}

impl Sources {
    pub(super) fn new(node: NodeId, voter: NodeId) -> Self {
        let penalties = BTreeMap::new();
        Self { node, delegate: voter, source: voter, source_tick: 0, penalties, change_count: 0 }
    }

    pub(super) fn penalize_node(&mut self, node: NodeId, tick: u64) {
        self.penalties.insert(node, tick + PENALTY_TICKS);
    }

    /// Handles a shard that has waited for a committed entry. A new source gets time to start.
    pub(super) fn handle_starvation(&mut self, tick: u64) {
        if tick >= self.source_tick + ELECTION_TICKS {
            self.penalize_node(self.source, tick);
        }
    }

    /// Chooses both nodes again, and returns the previous source if that has changed.
    pub(super) fn choose_nodes(
        &mut self,
        cell: &Cell,
        voters: &Voters,
        roster: &Roster,
        tick: u64,
    ) -> Option<NodeId> {
        self.penalties.retain(|_, end_tick| tick < *end_tick);
        let zone = roster.find_learner(self.node).map_or("", |own| &own.zone);
        let get_penalty = |node| self.penalties.get(&node).copied().unwrap_or(0);
        self.delegate = voters.choose_voter(cell, (self.node, zone), tick, get_penalty);
        let relay = roster.list_serving().iter().find(|learner| learner.zone == zone);
        let relay = relay.map(|it| it.id).filter(|&id| id < self.node && get_penalty(id) == 0);
        let source = relay.unwrap_or(self.delegate);
        (source != self.source).then(|| {
            (self.source_tick, self.change_count) = (tick, self.change_count + 1);
            std::mem::replace(&mut self.source, source)
        })
    }
}
