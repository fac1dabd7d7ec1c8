//! Incarnations: names for the periods in which a node has lost none of its durable state.
//!
//! A node without a valid mark takes a new incarnation: the highest counter that it knows plus one,
//! with a random 32-bit suffix. It sends nothing until that is durable. Every frame carries the
//! sender's vector of all incarnations, which the receiver merges first. What the receiver then
//! does depends on what the frame names.
//!
//! - A newer incarnation of a peer: stores it, abandons its candidacies, forgets that peer's
//!   acknowledgements, purges the messages queued for it, and restarts its own recovery request
//!   with a new nonce.
//! - A newer incarnation of the receiver: takes a higher one and repeats log recovery for every
//!   shard.
//! - An older incarnation of the sender or the receiver: drops the frame and replies with its own
//!   vector.
//!
//! The second rule can affect an active node: an earlier, aborted recovery may have left a higher
//! incarnation at a peer that was unreachable since. The node returns to `waiting`, and needs case
//! b or c again.
//!
//! A peer answers a recovery request only after the asker's incarnation, and the log that it
//! reports, are durable. An accepted answer therefore proves that the incarnation is above any that
//! this peer knew.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::NodeId;

/// A counter in the upper 32 bits and a random suffix in the lower 32.
///
/// A node with an old disk may repeat a counter that it has used. The suffix makes the result
/// differ from the earlier incarnation, so every peer sees it as either newer or outdated.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(super) struct Incarnation(pub(super) u64);

impl Incarnation {
    pub(super) fn counter(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub(super) fn compute_successor(self, random_suffix: u32) -> Self {
        Self(u64::from(self.counter().saturating_add(1)) << 32 | u64::from(random_suffix))
    }
}

/// The newest known incarnation of each node. An absent node has incarnation 0.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct IncarnationVector(Vec<(NodeId, Incarnation)>);

impl IncarnationVector {
    pub(super) fn get(&self, node: NodeId) -> Incarnation {
        self.iter().find(|(id, _)| *id == node).map(|(_, known)| known).unwrap_or_default()
    }

    pub(super) fn set(&mut self, node: NodeId, incarnation: Incarnation) {
        self.0.retain(|(id, _)| *id != node);
        self.0.push((node, incarnation));
        self.0.sort_unstable();
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.0.iter().copied()
    }
}
