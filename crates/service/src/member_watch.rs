//! Tells clients when the node that they use has stopped answering its peers.
//!
//! A client that sends a few requests a second cannot tell a failed node from a late answer. Its
//! spare connection is to a node that exchanges frames with that one all the time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};

use crate::tuning::{MEMBER_RECOVERY_DELAY, QUEUE_DELAY_MAX, STALL_TIMEOUT};

pub(crate) struct MemberWatch<Address> {
    /// The session of each watched member and connection id.
    watchers: BTreeMap<(NodeId, u64), Address>,
    /// The members that were reported as down, and since when each answers again.
    down_members: BTreeMap<NodeId, Option<Instant>>,
    silent_peers: Vec<NodeId>,
    pub(crate) has_quorum: bool,
    /// Since when every peer is silent.
    isolated_since: Option<Instant>,
    /// The sessions whose member has changed its state.
    pub(crate) outdated_watchers: VecDeque<Address>,
}

impl<Address: Clone> MemberWatch<Address> {
    pub(crate) fn new() -> Self {
        Self {
            watchers: BTreeMap::new(),
            down_members: BTreeMap::new(),
            silent_peers: Vec::new(),
            has_quorum: true,
            isolated_since: None,
            outdated_watchers: VecDeque::new(),
        }
    }

    pub(crate) fn count_watchers(&self) -> usize {
        self.watchers.len()
    }

    pub(crate) fn add_watcher(&mut self, member: NodeId, connection_id: u64, address: Address) {
        self.watchers.insert((member, connection_id), address);
    }

    pub(crate) fn remove_watcher(&mut self, member: NodeId, connection_id: u64) {
        self.watchers.remove(&(member, connection_id));
    }

    pub(crate) fn is_down(&self, member: NodeId) -> bool {
        self.down_members.contains_key(&member)
    }

    /// Returns whether every peer has been silent for longer than congestion explains.
    pub(crate) fn is_isolated(&self, now: Instant) -> bool {
        self.isolated_since.is_some_and(|since| now >= since + STALL_TIMEOUT)
    }

    pub(crate) fn handle_silent_peers(&mut self, silent_peers: &[NodeId], now: Instant) {
        // Without a quorum this node could serve no client that came to it.
        self.has_quorum = silent_peers.len() <= CELL_SIZE - QUORUM;
        self.silent_peers = silent_peers.to_vec();
        self.isolated_since =
            self.isolated_since.or(Some(now)).filter(|_| silent_peers.len() >= CELL_SIZE - 1);
        if !self.has_quorum {
            // Its earlier reports would keep clients away from the members that have one.
            let reported = std::mem::take(&mut self.down_members);
            return reported.into_keys().for_each(|member| self.mark_outdated(member));
        }
        for (member, answering_since) in &mut self.down_members {
            *answering_since =
                answering_since.or(Some(now)).filter(|_| !silent_peers.contains(member));
        }
    }

    /// Reports the silent peers, unless even the fastest peer's `round_trip` is long. The cause is then
    /// congestion, which the clients' retries and handshakes would increase.
    pub(crate) fn report_silent_peers(&mut self, round_trip: Duration) {
        if !self.has_quorum || round_trip > 2 * QUEUE_DELAY_MAX {
            return;
        }
        for peer in self.silent_peers.clone() {
            if self.down_members.insert(peer, None).is_none() {
                self.mark_outdated(peer);
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, now: Instant) {
        let has_recovered = |_: &NodeId, answering_since: &mut Option<Instant>| {
            answering_since.is_some_and(|since| now >= since + MEMBER_RECOVERY_DELAY)
        };
        let recovered: Vec<_> = self.down_members.extract_if(.., has_recovered).collect();
        recovered.into_iter().for_each(|(member, _)| self.mark_outdated(member));
    }

    fn mark_outdated(&mut self, member: NodeId) {
        let watchers = self.watchers.range((member, 0)..=(member, u64::MAX));
        self.outdated_watchers.extend(watchers.map(|(_, address)| address.clone()));
    }
}
