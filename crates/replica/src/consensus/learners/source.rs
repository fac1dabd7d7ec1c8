//! Chooses the voter that certifies a learner's rounds, and the node that sends it entries.
//!
//! In each zone, the serving learner with the lowest id is the relay: it gets the entries from a
//! voter and passes them on. A learner whose relay fails or lags uses a voter for a while.

use std::collections::BTreeMap;

use freshledger_protocol::{Cell, NodeId};

use super::roster::FollowerHosts;
use super::voters::Voters;
use crate::consensus::tuning::ELECTION_TICKS;

/// A node that has failed this learner is used only as a last resort for this many ticks.
const PENALTY_TICKS: u64 = 10 * ELECTION_TICKS;

pub(super) struct Sources {
    node: NodeId,
    zone: String,
    /// The voter that certifies this learner's rounds.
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
    pub(super) fn new(node: NodeId, zone: String, voter: NodeId) -> Self {
        let (source_tick, penalties, change_count) = Default::default();
        Self { node, zone, delegate: voter, source: voter, source_tick, penalties, change_count }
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
        roster: &FollowerHosts,
        tick: u64,
    ) -> Option<NodeId> {
        self.penalties.retain(|_, end_tick| tick < *end_tick);
        let zone = self.zone.as_str();
        let get_penalty = |node| self.penalties.get(&node).copied().unwrap_or(0);
        self.delegate = voters.choose_voter(cell, (self.node, zone), tick, get_penalty);
        let mut serving = roster.list_serving().iter();
        let relay = serving.find(|it| it.zone == zone && roster.is_learner(it.id));
        // A relay can lie, and a spare's state may become a voter's.
        let relay = relay.filter(|_| roster.is_learner(self.node));
        let relay = relay.map(|it| it.id).filter(|&id| id < self.node && get_penalty(id) == 0);
        let source = relay.unwrap_or(self.delegate);
        (source != self.source).then(|| {
            (self.source_tick, self.change_count) = (tick, self.change_count + 1);
            std::mem::replace(&mut self.source, source)
        })
    }
}
