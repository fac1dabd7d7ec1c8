//! Two signers tell each other their floors, and so skip the coordinator's second proposal.
//!
//! Under writes the three commit positions nearly always differ. With an exchange, each of the three
//! nodes derives the same heads: the highest of the proposal and the two floors. A round then takes
//! one and a half trips and six messages, instead of two trips and eight.
//!
//! No safety rule depends on this module. Its result is a proposal like any other, which the signer
//! compares with its own floors and heads.

use std::collections::VecDeque;

use freshledger_protocol::{Hash, NodeId};

use super::message::{CommittedHead, Proposal, find_head};
use super::tuning::ROUND_COUNT_MAX;

/// Replaces each of `heads` by the head of its shard in `floors`, if that is higher.
pub fn raise_heads(heads: &mut [CommittedHead], floors: &[CommittedHead]) {
    for proposed in heads {
        let floor = find_head(floors, proposed.head.shard);
        if let Some(floor) = floor.filter(|floor| floor.head.size > proposed.head.size) {
            *proposed = *floor;
        }
    }
}

/// What a signer has received first for one round.
enum Input {
    /// The coordinator and its proposal, raised to this signer's floors.
    Proposal(NodeId, Proposal),
    PartnerFloors(Vec<CommittedHead>),
}

/// The rounds of which a signer holds one of the two inputs, oldest first, each with its partner.
/// A forgotten round costs its coordinator a hedge.
#[derive(Default)]
pub(super) struct Exchanges(VecDeque<((Hash, NodeId), Input)>);

impl Exchanges {
    /// Takes a `proposal` that is raised to this signer's floors. Returns the coordinator and the
    /// final proposal if the floors of `partner` have arrived.
    pub(super) fn add_proposal(
        &mut self,
        partner: NodeId,
        coordinator: NodeId,
        proposal: Proposal,
    ) -> Option<(NodeId, Proposal)> {
        self.add_input((proposal.nonce_root, partner), Input::Proposal(coordinator, proposal))
    }

    /// The counterpart of [`Self::add_proposal`].
    pub(super) fn add_floors(
        &mut self,
        partner: NodeId,
        nonce_root: Hash,
        floors: Vec<CommittedHead>,
    ) -> Option<(NodeId, Proposal)> {
        self.add_input((nonce_root, partner), Input::PartnerFloors(floors))
    }

    fn add_input(&mut self, key: (Hash, NodeId), input: Input) -> Option<(NodeId, Proposal)> {
        let index = self.0.iter().rposition(|(other, _)| *other == key);
        match (index.and_then(|index| self.0.remove(index)).map(|(_, earlier)| earlier), input) {
            (Some(Input::Proposal(coordinator, mut proposal)), Input::PartnerFloors(floors))
            | (Some(Input::PartnerFloors(floors)), Input::Proposal(coordinator, mut proposal)) => {
                raise_heads(&mut proposal.heads, &floors);
                Some((coordinator, proposal))
            }
            (_, input) => {
                if self.0.len() == ROUND_COUNT_MAX {
                    self.0.pop_front();
                }
                self.0.push_back((key, input));
                None
            }
        }
    }
}
