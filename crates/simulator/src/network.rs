//! The network. It loses, delays and reorders all messages, and each direction of a peer link can
//! be cut or held. A peer frame is never duplicated, because mutual TLS rules that out, but it may
//! reach a later process of its receiver.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::NodeId;
use rand::RngExt;

use crate::environment::{Environment, Event};
use crate::host::HostEvent;

/// Long enough for a message to outlive several elections and a recovery.
pub(crate) const MESSAGE_DELAY_MAX: Duration = Duration::from_secs(3);

/// What one direction of a peer link does with the frames sent on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum LinkState {
    /// Delivers them.
    #[default]
    Open,
    /// Drops them.
    Cut,
    /// Queues them until the link is opened.
    Held,
}

#[derive(Default)]
struct Link {
    state: LinkState,
    held_events: Vec<Event>,
}

#[derive(Default)]
pub(crate) struct Network {
    links: BTreeMap<(NodeId, NodeId), Link>,
}

impl Network {
    pub(crate) fn is_open(&self, from: NodeId, to: NodeId) -> bool {
        self.links.get(&(from, to)).is_none_or(|link| link.state == LinkState::Open)
    }
}

impl Environment {
    pub(crate) fn set_link_state(&mut self, from: NodeId, to: NodeId, state: LinkState) {
        let link = self.network.links.entry((from, to)).or_default();
        link.state = state;
        if state == LinkState::Open {
            for event in std::mem::take(&mut link.held_events) {
                self.schedule_event(Duration::ZERO, event);
            }
        }
    }

    pub(crate) fn send_frame(&mut self, from: NodeId, to: NodeId, frame: Vec<u8>) {
        let event = Event::Host(to, HostEvent::Frame { from, frame, sent_at: self.now });
        let link = self.network.links.entry((from, to)).or_default();
        match link.state {
            LinkState::Open => self.send_message(event),
            LinkState::Cut => {}
            LinkState::Held => link.held_events.push(event),
        }
    }

    pub(crate) fn send_message(&mut self, event: Event) {
        if self.random.random_bool(self.config.loss_probability) {
            return;
        }
        let mut delay = self.random.add_jitter(self.config.network_delay);
        if self.random.random_bool(self.config.delay_probability) {
            delay += self.random.draw_duration(MESSAGE_DELAY_MAX);
        }
        self.schedule_event(delay, event);
    }
}
