//! A cell's unsent relayed requests, and the node to which each follow-up must go.

use std::collections::VecDeque;

use freshledger_protocol::{NodeId, Nonce};

use crate::job::Job;

/// Exceeds the rounds of one cell that a gateway has open.
const RECENT_NONCE_COUNT_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Relays {
    /// They wait only while the cell has no connection.
    pub(super) jobs: Vec<Job>,
    /// The node that got each nonce, the newest first.
    recent_nonces: VecDeque<(Nonce, NodeId)>,
}

impl Relays {
    pub(super) fn find_nonce_node(&self, nonce: Nonce) -> Option<NodeId> {
        self.recent_nonces.iter().find(|(other, _)| *other == nonce).map(|(_, node)| *node)
    }

    pub(super) fn record_nonce(&mut self, nonce: Nonce, node: NodeId) {
        self.recent_nonces.truncate(RECENT_NONCE_COUNT_MAX - 1);
        self.recent_nonces.push_front((nonce, node));
    }
}
