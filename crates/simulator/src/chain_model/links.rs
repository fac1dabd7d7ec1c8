//! Which links a client accepts, with competing leaders and stolen keys.
//!
//! Raft is reduced to its guarantee: of the proposals in any log, some are committed in some order, and
//! stay so. Signing needs no durable state, so a crash or an old disk changes nothing here. Signatures
//! count only for their epoch, so they are dropped once the cell has advanced.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use stateright::{Model, Property};

use super::{ChainModel, ChainVariant, FOUNDERS, NodeSet, ONE_LINK, SIGNED_MEMBERS, list_nodes};
use crate::model::REACHABILITY;

/// The identity that the root key has not signed. Those between it and the founders are spares.
const FORGED_NODE: usize = CELL_SIZE + 3;
/// The proposals of two leaders, or those of a leader and a thief.
const PROPOSAL_COUNT_MAX: usize = 2;

#[derive(Debug, Clone, Copy)]
pub(super) struct LinkModel {
    pub(super) parameters: ChainModel,
    /// The members whose keys sign anything, as do those of all spares. Three can fork the chain.
    pub(super) stolen_key_count: usize,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct State {
    epoch: usize,
    members: NodeSet,
    /// The members of all epochs.
    admitted: NodeSet,
    /// Sorted, being interchangeable.
    proposals: Vec<Proposal>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Proposal {
    retired: usize,
    successor: usize,
    is_decided: bool,
    /// The members that follow the protocol and have signed.
    signers: NodeSet,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    Propose {
        retired: usize,
        successor: usize,
    },
    /// Raft commits the proposal at this index, and the state machine accepts it.
    Decide(usize),
    Sign {
        index: usize,
        node: usize,
    },
    /// The cell activates the epoch of the link at this index.
    Advance(usize),
}

impl LinkModel {
    fn find_stolen_keys(&self, state: &State) -> NodeSet {
        let members = list_nodes(state.members).rev().take(self.stolen_key_count);
        members.fold(!state.admitted, |nodes, node| nodes | 1 << node)
    }

    /// The rule that the state machine and a client share.
    fn is_admissible(&self, state: &State, successor: usize) -> bool {
        (successor != FORGED_NODE || self.parameters.has_variant(ChainVariant::UnsignedIdentity))
            && (state.admitted & 1 << successor == 0
                || self.parameters.has_variant(ChainVariant::ReusedIdentity))
    }

    fn is_link(&self, state: &State, proposal: &Proposal) -> bool {
        let authorities = match self.parameters.has_variant(ChainVariant::LinkSignedByNewMembers) {
            true => proposal.replace_member(state.members),
            false => state.members,
        };
        let signers = (proposal.signers | self.find_stolen_keys(state)) & authorities;
        let count_min =
            QUORUM - usize::from(self.parameters.has_variant(ChainVariant::TwoSignatureLink));
        signers.count_ones() as usize >= count_min && self.is_admissible(state, proposal.successor)
    }

    fn list_links<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a Proposal> {
        state.proposals.iter().filter(|proposal| self.is_link(state, proposal))
    }
}

impl Proposal {
    fn replace_member(&self, members: NodeSet) -> NodeSet {
        members & !(1 << self.retired) | 1 << self.successor
    }
}

impl Model for LinkModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { epoch: 0, members: FOUNDERS, admitted: FOUNDERS, proposals: Vec::new() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.epoch < self.parameters.decision_count
            && state.proposals.len() < PROPOSAL_COUNT_MAX
        {
            // The lowest member follows the protocol, and the highest is the last successor.
            let members = list_nodes(state.members);
            for retired in members.enumerate().filter(|(rank, _)| rank % 4 == 0).map(|it| it.1) {
                let successors = list_nodes(!state.members).filter(|node| *node <= FORGED_NODE);
                actions.extend(successors.map(|successor| Action::Propose { retired, successor }));
            }
        }
        for index in 0..state.proposals.len() {
            actions.extend([Action::Decide(index), Action::Advance(index)]);
            let signers = list_nodes(state.members & !self.find_stolen_keys(state));
            actions.extend(signers.map(|node| Action::Sign { index, node }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let has_variant = |variant| self.parameters.has_variant(variant);
        match action {
            Action::Propose { retired, successor }
                if state
                    .proposals
                    .iter()
                    .all(|it| (it.retired, it.successor) != (retired, successor)) =>
            {
                next.proposals.push(Proposal { retired, successor, is_decided: false, signers: 0 });
            }
            Action::Decide(index)
                if self.is_admissible(state, state.proposals[index].successor)
                    && (state.proposals.iter().all(|proposal| !proposal.is_decided)
                        || has_variant(ChainVariant::SecondDecision)) =>
            {
                next.proposals[index].is_decided = true;
            }
            Action::Sign { index, node }
                if state.proposals[index].is_decided
                    || has_variant(ChainVariant::SignUnappliedTransition) =>
            {
                next.proposals[index].signers |= 1 << node;
            }
            Action::Advance(index) if self.is_link(state, &state.proposals[index]) => {
                next.members = state.proposals[index].replace_member(state.members);
                (next.epoch, next.admitted) = (state.epoch + 1, state.admitted | next.members);
                next.proposals.clear();
            }
            _ => return None,
        }
        next.proposals.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LINK, |model: &Self, state| {
                model.stolen_key_count >= QUORUM || model.list_links(state).count() <= 1
            }),
            Property::always(SIGNED_MEMBERS, |_, state: &State| {
                state.admitted & 1 << FORGED_NODE == 0
                    && state.admitted.count_ones() as usize == CELL_SIZE + state.epoch
            }),
            Property::sometimes(REACHABILITY, |model: &Self, state: &State| {
                state.epoch == model.parameters.decision_count
            }),
        ]
    }
}
