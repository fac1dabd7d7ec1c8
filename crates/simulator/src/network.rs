//! The network. It loses, delays and reorders peer frames, and each direction of a peer link can be
//! cut or held. A peer frame is never duplicated, because mutual TLS rules that out, but it may reach
//! a later process of its receiver. A client's connection delivers in order, so a loss only delays it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::NodeId;

use crate::LinkState;
use crate::event::Event;

/// Long enough for a message to outlive several elections and a recovery.
pub(crate) const MESSAGE_DELAY_MAX: Duration = Duration::from_secs(3);
/// The longest time until TCP has sent a lost segment again.
pub(crate) const RETRANSMISSION_DELAY_MAX: Duration = Duration::from_millis(400);

/// One direction of a client's connection.
#[derive(Default)]
pub(crate) struct Stream {
    /// When its last message arrives.
    pub(crate) arrival_time: Duration,
}

#[derive(Default)]
struct Link {
    state: LinkState,
    held_events: Vec<Event>,
}

#[derive(Default)]
pub(crate) struct Network {
    /// By the hosts at their ends.
    links: BTreeMap<(NodeId, NodeId), Link>,
}

impl Network {
    pub(crate) fn is_open(&self, from: NodeId, to: NodeId) -> bool {
        self.links
            .get(&(from.to_host(), to.to_host()))
            .is_none_or(|link| link.state == LinkState::Open)
    }

    /// Returns the held frames that this releases.
    pub(crate) fn set_link_state(
        &mut self,
        from: NodeId,
        to: NodeId,
        state: LinkState,
    ) -> Vec<Event> {
        let link = self.links.entry((from.to_host(), to.to_host())).or_default();
        link.state = state;
        if state == LinkState::Open { std::mem::take(&mut link.held_events) } else { Vec::new() }
    }

    /// Returns `frame`, unless its link drops or holds it.
    pub(crate) fn route_frame(&mut self, from: NodeId, to: NodeId, frame: Event) -> Option<Event> {
        let link = self.links.entry((from.to_host(), to.to_host())).or_default();
        match link.state {
            LinkState::Open => return Some(frame),
            LinkState::Cut => {}
            LinkState::Held => link.held_events.push(frame),
        }
        None
    }
}
