//! The highest heads that a replica has signed, from which it takes its floors.
//!
//! Let a client accept the head G before it creates the nonce N, and let A coordinate N.
//!
//! - If A signed G, then A had applied G before N existed, and proposes nothing below it.
//! - Otherwise G's round was not closed to a quorum that includes A, because every member of a
//!   closed quorum must sign. So all three signers of G count it in their floors for A, and one of
//!   them is among any three signers of N.
//!
//! What an earlier process or epoch signed is at or below the commit position of an active replica.

use freshledger_protocol::NodeId;

use super::message::{ClosedQuorum, CommittedHead};
use crate::BrokenVariant;

pub(super) struct SignedHeads {
    /// The highest head signed in the rounds of each closed quorum, and in open rounds (`None`).
    /// A node is in six possible quorums.
    highest: Vec<(Option<ClosedQuorum>, CommittedHead)>,
}

impl SignedHeads {
    /// Starts from `newest`, the commit position of an active replica.
    pub(super) fn new(newest: CommittedHead) -> Self {
        Self { highest: vec![(None, newest)] }
    }

    pub(super) fn record_signature(
        &mut self,
        quorum: Option<ClosedQuorum>,
        signed: &CommittedHead,
    ) {
        match self.highest.iter_mut().find(|(known, _)| *known == quorum) {
            Some((_, highest)) if highest.head.size >= signed.head.size => {}
            Some((_, highest)) => *highest = *signed,
            None => self.highest.push((quorum, *signed)),
        }
    }

    /// Returns the highest signed head that could have been certified without `coordinator`.
    pub(super) fn find_floor(&self, coordinator: NodeId) -> CommittedHead {
        let is_exempt = |quorum: ClosedQuorum| {
            quorum.contains(&coordinator) || BrokenVariant::ExemptEveryClosedRound.is_enabled()
        };
        let counted = self.highest.iter().filter(|(quorum, _)| !quorum.is_some_and(is_exempt));
        let floor = counted.map(|(_, signed)| signed).max_by_key(|signed| signed.head.size);
        *floor.expect("open rounds always count")
    }
}
