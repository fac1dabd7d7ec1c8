//! An exhaustive model of an epoch change, seen by a client that still holds the old manifest.
//!
//! The log has two entries: the epoch leaf and the activation leaf. Raft is reduced to its
//! guarantees, as in [`crate::model`]. Any replica may stop applying forever, which is how a retired
//! node behaves, and may restart from an arbitrarily old disk. A `retired_count` above 1 stands for
//! several epochs in a row, after which the old and the new quorums need not intersect.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use stateright::{Model, Property};

use crate::model::{FRESHNESS, ModelReport, REACHABILITY, search_model};

/// The log's size after the epoch leaf.
const JOINT_SIZE: u8 = 1;
/// The log's size after the activation leaf.
const ACTIVATED_SIZE: u8 = 2;

/// A rule of the membership change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MembershipRule {
    /// A replica that has applied the epoch leaf never signs for the old epoch.
    StopSigningOldEpoch,
    /// The activation leaf carries the statements of three old members.
    CollectStatements,
    /// The new epoch signs only after the activation leaf.
    AwaitActivation,
    /// A restarted replica completes ReadIndex catch-up, even a retired one.
    AwaitCatchUp,
}

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct MembershipModel {
    /// The number of old members that are not new members.
    pub retired_count: usize,
    /// The rule to break, if any.
    pub broken_rule: Option<MembershipRule>,
}

/// The state of the shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed_size: u8,
    /// Whether a client has accepted a head of the new epoch, and the old client then sent a nonce.
    is_nonce_sent: bool,
    replicas: Vec<Replica>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    is_old_member: bool,
    is_new_member: bool,
    applied_size: u8,
    /// The ReadIndex that catch-up waits for, or 0 if the replica is active.
    read_index: u8,
    has_stated: bool,
    /// Before the nonce, for a head of the new epoch; afterward, for the nonce in the old epoch.
    has_signed: bool,
}

/// One transition. An index names one of the sorted replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Raft commits the next leaf.
    Commit,
    /// A client accepts a head of the new epoch, and the old client sends its nonce.
    SendNonce,
    /// The replica applies the next committed leaf.
    Apply(usize),
    /// The replica restarts from a disk of this size, and obtains a ReadIndex.
    Restart(usize, u8),
    /// The replica states that it has applied the epoch leaf.
    State(usize),
    /// The replica signs a head.
    Sign(usize),
}

impl State {
    fn has_quorum(&self, predicate: fn(&Replica) -> bool) -> bool {
        self.replicas.iter().filter(|replica| predicate(replica)).count() >= QUORUM
    }
}

impl MembershipModel {
    /// Visits every reachable state, or stops at a counterexample.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        search_model(self, thread_count)
    }

    fn is_broken(&self, rule: MembershipRule) -> bool {
        self.broken_rule == Some(rule)
    }

    fn can_commit(&self, state: &State) -> bool {
        let has_statements = state.has_quorum(|replica| replica.has_stated)
            || self.is_broken(MembershipRule::CollectStatements);
        state.committed_size < if has_statements { ACTIVATED_SIZE } else { JOINT_SIZE }
    }

    fn can_sign(&self, state: &State, replica: &Replica) -> bool {
        let is_in_epoch = if state.is_nonce_sent {
            replica.is_old_member
                && (replica.applied_size == 0
                    || self.is_broken(MembershipRule::StopSigningOldEpoch))
        } else {
            let is_early = self.is_broken(MembershipRule::AwaitActivation);
            replica.is_new_member
                && replica.applied_size >= if is_early { JOINT_SIZE } else { ACTIVATED_SIZE }
        };
        is_in_epoch && (replica.read_index == 0 || self.is_broken(MembershipRule::AwaitCatchUp))
    }
}

impl Model for MembershipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let replicas = (0..CELL_SIZE + self.retired_count).map(|index| Replica {
            is_old_member: index < CELL_SIZE,
            is_new_member: index >= self.retired_count,
            ..Replica::default()
        });
        vec![State { replicas: replicas.collect(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Commit, Action::SendNonce]);
        for (index, replica) in state.replicas.iter().enumerate() {
            actions.extend([Action::Apply(index), Action::State(index), Action::Sign(index)]);
            actions.extend((0..=replica.applied_size).map(|size| Action::Restart(index, size)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let replicas = &mut next.replicas;
        match action {
            Action::Commit if self.can_commit(state) => next.committed_size += 1,
            Action::SendNonce if state.has_quorum(|replica| replica.has_signed) => {
                next.is_nonce_sent = true;
                replicas.iter_mut().for_each(|replica| replica.has_signed = false);
            }
            Action::Apply(index) if replicas[index].applied_size < state.committed_size => {
                replicas[index].applied_size += 1;
            }
            Action::Restart(index, size) => {
                replicas[index].applied_size = size;
                replicas[index].read_index = state.committed_size;
            }
            Action::State(index) if replicas[index].is_old_member => {
                replicas[index].has_stated |= replicas[index].applied_size >= JOINT_SIZE;
            }
            Action::Sign(index) if self.can_sign(state, &replicas[index]) => {
                replicas[index].has_signed = true;
            }
            _ => return None,
        }
        for replica in
            replicas.iter_mut().filter(|replica| replica.applied_size >= replica.read_index)
        {
            replica.read_index = 0;
        }
        replicas.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESHNESS, |_, state: &State| {
                !(state.is_nonce_sent && state.has_quorum(|replica| replica.has_signed))
            }),
            Property::sometimes(REACHABILITY, |_, state: &State| state.is_nonce_sent),
        ]
    }
}
