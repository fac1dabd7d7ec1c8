//! Incarnations: names for the periods in which a node has lost none of its durable state.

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
