//! Whether the members of an old configuration, retired or not, can form a quorum of their own.
//!
//! The log has an epoch leaf and an activation leaf for each replacement. Any node may stop receiving
//! entries forever, as a retired one does, and may lose its disk at any step without knowing it. An empty
//! disk permits everything that an older one does. A quorum that lacks a committed entry could elect a
//! leader, complete ReadIndex catch-up, and certify stale data to a client at its epoch.
//!
//! Log recovery is one step here. [`crate::recovery_model`] covers its messages and incarnations.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use stateright::{Model, Property};

use super::{ChainModel, ChainVariant, FOUNDERS, NO_STALE_QUORUM, NodeSet, list_nodes};
use crate::fault_injection::BAD_DISK_COUNT_MAX;
use crate::model::REACHABILITY;

const NODE_COUNT_MAX: usize = CELL_SIZE + 3;

#[derive(Debug, Clone)]
pub(super) struct QuorumModel {
    parameters: ChainModel,
    /// The members of each epoch.
    epochs: Vec<NodeSet>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct State {
    committed_size: u8,
    /// The size of each node's log, or `None` for a bad disk or a spare.
    sizes: [Option<u8>; NODE_COUNT_MAX],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    Commit,
    /// The node stores its next entry.
    Append(usize),
    LoseDisk(usize),
    /// The nodes whose logs have at most this size answer the node's recovery request.
    Recover(usize, u8),
}

impl State {
    fn select_nodes(&self, predicate: impl Fn(Option<u8>) -> bool) -> NodeSet {
        (0..NODE_COUNT_MAX).filter(|node| predicate(self.sizes[*node])).map(|node| 1 << node).sum()
    }
}

impl QuorumModel {
    /// If `retires_successor`, the second replacement retires the successor of the first.
    pub(super) fn new(parameters: ChainModel, retires_successor: bool) -> Self {
        let mut epochs = vec![FOUNDERS];
        for index in 0..parameters.decision_count {
            let retired = if retires_successor && index == 1 { CELL_SIZE } else { index };
            epochs.push(epochs[index] & !(1 << retired) | 1 << (CELL_SIZE + index));
        }
        Self { parameters, epochs }
    }

    /// Returns the one or two sets of voters after `size` entries.
    fn get_voter_sets(&self, size: u8) -> &[NodeSet] {
        &self.epochs[usize::from(size / 2)..=usize::from(size.div_ceil(2))]
    }

    fn has_quorum(&self, size: u8, nodes: NodeSet) -> bool {
        self.get_voter_sets(size).iter().all(|it| (it & nodes).count_ones() as usize >= QUORUM)
    }

    /// Returns the size that the leader's log may have.
    fn get_appended_size(&self, state: &State) -> u8 {
        (state.committed_size + 1).min(2 * self.parameters.decision_count as u8)
    }

    /// A successor's disk counts as bad from its link until it has recovered.
    fn is_within_fault_model(&self, state: &State) -> bool {
        let last_epoch = usize::from(state.committed_size.div_ceil(2));
        let is_newest_only = self.parameters.has_variant(ChainVariant::BadDisksInOldConfiguration);
        let bad_nodes = state.select_nodes(|size| size.is_none());
        (self.epochs[if is_newest_only { last_epoch } else { 0 }..=last_epoch].iter())
            .all(|members| (members & bad_nodes).count_ones() as usize <= BAD_DISK_COUNT_MAX)
    }

    fn can_recover(&self, state: &State, node: usize, target: u8) -> bool {
        let skips_recovery = self.parameters.has_variant(ChainVariant::PromotionSkipsLogRecovery);
        let answering = state.select_nodes(|size| size.unwrap_or(0) <= target);
        let recovered = answering & state.select_nodes(|size| size.is_some());
        let count_min =
            QUORUM - usize::from(self.parameters.has_variant(ChainVariant::TwoRecoveredPeers));
        // An entry that is not committed is not applied, so the voters before it count too.
        let voter_sets =
            [target, target.min(state.committed_size)].map(|it| self.get_voter_sets(it));
        skips_recovery && node >= CELL_SIZE && target == 0
            || state.select_nodes(|size| size.unwrap_or(0) == target) != 0
                && voter_sets.concat().into_iter().all(|voters| {
                    (voters & recovered).count_ones() as usize >= count_min
                        || voters & !answering == 0
                })
    }
}

impl Model for QuorumModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let sizes = std::array::from_fn(|node| (node < CELL_SIZE).then_some(0));
        vec![State { committed_size: 0, sizes }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Commit);
        let last_epoch = usize::from(state.committed_size.div_ceil(2));
        for node in list_nodes(self.epochs[..=last_epoch].iter().fold(0, |all, it| all | it)) {
            match state.sizes[node] {
                Some(_) => actions.extend([Action::Append(node), Action::LoseDisk(node)]),
                None => actions.extend(
                    (0..=self.get_appended_size(state)).map(|it| Action::Recover(node, it)),
                ),
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, committed_size) = (*state, state.committed_size);
        match action {
            Action::Commit => {
                let holders = state.select_nodes(|size| size > Some(committed_size));
                next.committed_size += u8::from(self.has_quorum(committed_size, holders));
            }
            Action::Append(node) => {
                let is_voter =
                    self.get_voter_sets(committed_size).iter().any(|it| it & 1 << node != 0);
                let size = state.sizes[node]? + 1;
                // A retired node may still receive the entries that were in flight.
                let was_voter = self.get_voter_sets(size - 1).iter().any(|it| it & 1 << node != 0);
                next.sizes[node] = Some(size);
                (size <= self.get_appended_size(state) && (is_voter || was_voter)).then_some(())?;
            }
            Action::LoseDisk(node) => next.sizes[node] = None,
            Action::Recover(node, target) if self.can_recover(state, node, target) => {
                next.sizes[node] = Some(target);
            }
            Action::Recover(..) => return None,
        }
        // The founders that no replacement retires are interchangeable.
        next.sizes[self.parameters.decision_count..CELL_SIZE].sort_unstable();
        (next != *state && self.is_within_fault_model(&next)).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_QUORUM, |model: &Self, state: &State| {
                (0..state.committed_size).all(|size| {
                    let unaware = state.select_nodes(|it| it.is_some_and(|it| it <= size));
                    !model.has_quorum(size, unaware)
                })
            }),
            Property::sometimes(REACHABILITY, |model: &Self, state: &State| {
                usize::from(state.committed_size) == 2 * model.parameters.decision_count
            }),
        ]
    }
}
