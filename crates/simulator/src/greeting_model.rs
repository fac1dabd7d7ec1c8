//! An exhaustive model of a restore's greeting: one shard, with restarts from old disks, lying
//! members and the replacement of one member.
//!
//! The model follows one write, one statement and one nonce. A size matters only by whether it covers
//! the write, and that comparison commutes with the minimum and the third-highest of several sizes.
//! So the result holds for every leaf of a longer log. Raft and restarts are reduced as in
//! [`crate::model`], which also checks the floors that this model assumes.
//!
//! It permits more than the implementation does:
//!
//! - A replica reports each commit position at once. Any node may use any report at any later time,
//!   which covers loss, delay and replay. Neither reports nor statements expire in a restart.
//! - A node may hold the manifest of either epoch at any time, and so may the client.
//! - A lying member reports, signs and greets with any size, and forges invalid signatures.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use stateright::{Model, Property};

use crate::model::{ModelReport, REACHABILITY, search_model};

/// The name of the property that a greeting proves as much about the past as a certified head.
/// In both, a lying member counts without having applied anything.
pub const QUORUM_APPLIED: &str =
    "three active members of one epoch applied a greeting's leaves before the nonce";
/// The name of the property that R4 needs: those leaves have taken effect.
pub const WRITE_VISIBILITY: &str = "no honest quorum signs a head below the greeting for the nonce";

const EPOCHS: [usize; 2] = [0, 1];

/// A rule of greetings.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum GreetingRule {
    /// A quorum size is the third-highest commit position, not the second-highest.
    CountThreeMembers,
    /// A node counts its own commit position, but no report of itself.
    CountMembersOnce,
    /// The commit position of a replica that is not active counts as 0.
    CountActiveReplicas,
    /// Only reports of one epoch are combined.
    CountOneEpoch,
    /// A restarted replica applies up to a ReadIndex before it is active.
    AwaitCatchUp,
    /// The client verifies the statement's signature.
    VerifySignature,
    /// The signer is not the node that sends the greeting.
    RequireOtherSigner,
    /// A greeting counts only up to the node's own size.
    LimitToNodeSize,
    /// A greeting counts only up to the statement's size.
    LimitToSignedSize,
    /// A request uses only a greeting that arrived before its nonce.
    PrecedeNonce,
}

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct GreetingModel {
    /// The leaves that may commit, in order.
    pub log: &'static [Leaf],
    /// The number of members that may lie.
    pub liar_count_max: u32,
    /// The number of replicas that may be in ReadIndex catch-up at a time. Restarts are not limited
    /// otherwise.
    pub recovering_count_max: usize,
    /// The rule to break, if any.
    pub broken_rule: Option<GreetingRule>,
    /// The name of the only safety property to check, or `None` for both.
    pub property: Option<&'static str>,
}

/// An entry of the model's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Leaf {
    /// The write that the model follows.
    Write,
    /// The epoch leaf, which ends epoch 0.
    Epoch,
    /// The activation leaf, which starts epoch 1.
    Activation,
}

/// The state of the shard and the client.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed_size: u8,
    /// Whether the client holds a greeting that covers the write.
    is_greeting_accepted: bool,
    is_nonce_sent: bool,
    /// Sorted, being interchangeable.
    replicas: [Replica; CELL_SIZE + 1],
}

/// Each array has one element for each epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    is_member: [bool; 2],
    is_lying: bool,
    applied_size: u8,
    /// The ReadIndex that catch-up waits for, or 0 once the replica has reached it.
    read_index: u8,
    /// The true history: whether the replica held the write while active, before the nonce.
    has_applied: [bool; 2],
    /// Whether it has reported a commit position that covers the write.
    has_reported: [bool; 2],
    /// Whether it has signed a quorum size that covers the write.
    has_signed_statement: [bool; 2],
    /// Whether it has signed a head without the write for the nonce.
    has_signed_stale_head: [bool; 2],
}

/// One transition. The first field indexes the sorted replicas, and the second is an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Raft commits the next leaf.
    Commit,
    /// The client creates and sends the nonce.
    SendNonce,
    /// The replica applies the next committed leaf.
    Apply(usize),
    /// The replica crashes, restarts from an empty disk, and obtains the ReadIndex for its
    /// catch-up.
    Restart(usize),
    /// The node signs a quorum size that covers the write.
    SignStatement(usize, usize),
    /// The client, with that epoch's manifest, accepts the node's greeting as covering the write.
    AcceptGreeting(usize, usize),
    /// The replica records a floor below the write, and signs that head for the nonce.
    SignStaleHead(usize, usize),
}

impl State {
    fn count_replicas(&self, predicate: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| predicate(replica)).count()
    }

    fn has_quorum(&self, epoch: usize, predicate: impl Fn(&Replica) -> bool) -> bool {
        self.count_replicas(|replica| replica.is_member[epoch] && predicate(replica)) >= QUORUM
    }

    fn is_greeting_used(&self) -> bool {
        self.is_greeting_accepted && self.is_nonce_sent
    }
}

impl GreetingModel {
    /// The write alone, and before, during and after a replacement.
    pub const LOGS: [&[Leaf]; 4] = [
        &[Leaf::Write],
        &[Leaf::Write, Leaf::Epoch, Leaf::Activation],
        &[Leaf::Epoch, Leaf::Write, Leaf::Activation],
        &[Leaf::Epoch, Leaf::Activation, Leaf::Write],
    ];

    /// Visits every reachable state, or stops at a counterexample.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        search_model(self, thread_count)
    }

    fn is_broken(&self, rule: GreetingRule) -> bool {
        self.broken_rule == Some(rule)
    }

    fn contains_leaf(&self, size: u8, leaf: Leaf) -> bool {
        self.log[..size.into()].contains(&leaf)
    }

    fn has_write(&self, replica: &Replica) -> bool {
        self.contains_leaf(replica.applied_size, Leaf::Write)
    }

    fn is_active(&self, replica: &Replica, epoch: usize) -> bool {
        let has_configuration = match epoch {
            0 => !self.contains_leaf(replica.applied_size, Leaf::Epoch),
            _ => self.contains_leaf(replica.applied_size, Leaf::Activation),
        };
        replica.is_member[epoch] && replica.read_index == 0 && has_configuration
    }

    /// The activation leaf needs three old members' statements, which may precede their restarts.
    fn can_commit(&self, state: &State) -> bool {
        let can_state_epoch = |replica: &Replica| {
            replica.is_lying
                || self.contains_leaf(replica.applied_size.max(replica.read_index), Leaf::Epoch)
        };
        let leaf = self.log.get(usize::from(state.committed_size));
        leaf.is_some_and(|leaf| *leaf != Leaf::Activation || state.has_quorum(0, can_state_epoch))
    }

    fn can_report_write(&self, replica: &Replica, epoch: usize) -> bool {
        let is_counted =
            self.is_active(replica, epoch) || self.is_broken(GreetingRule::CountActiveReplicas);
        replica.is_member[epoch] && (replica.is_lying || is_counted && self.has_write(replica))
    }

    /// Sends the replica's reports, and updates the true history.
    fn record_position(&self, replica: &mut Replica, is_nonce_sent: bool) {
        if replica.applied_size >= replica.read_index {
            replica.read_index = 0;
        }
        for epoch in EPOCHS {
            replica.has_reported[epoch] |= self.can_report_write(replica, epoch);
            replica.has_applied[epoch] |=
                !is_nonce_sent && self.is_active(replica, epoch) && self.has_write(replica);
        }
    }

    /// Returns whether `node` can state a quorum size of `epoch` that covers the write.
    fn can_state_write(&self, state: &State, node: &Replica, epoch: usize) -> bool {
        let has_report = |replica: &Replica| {
            replica.has_reported[epoch]
                || self.is_broken(GreetingRule::CountOneEpoch) && replica.has_reported[0]
        };
        let is_own_report_ignored =
            has_report(node) && !self.is_broken(GreetingRule::CountMembersOnce);
        let member_count = state.count_replicas(has_report) - usize::from(is_own_report_ignored)
            + usize::from(self.can_report_write(node, epoch));
        let member_count_min =
            QUORUM - usize::from(self.is_broken(GreetingRule::CountThreeMembers));
        node.is_lying || member_count >= member_count_min
    }

    fn can_accept_greeting(&self, state: &State, node_index: usize, epoch: usize) -> bool {
        let node = &state.replicas[node_index];
        let has_statement = || {
            state.replicas.iter().enumerate().any(|(index, signer)| {
                signer.has_signed_statement[epoch]
                    && (index != node_index || self.is_broken(GreetingRule::RequireOtherSigner))
            })
        };
        node.is_member[epoch]
            && (!state.is_nonce_sent || self.is_broken(GreetingRule::PrecedeNonce))
            && (has_statement()
                || node.is_lying && self.is_broken(GreetingRule::VerifySignature)
                || self.is_broken(GreetingRule::LimitToSignedSize))
            // The node's own sizes name no epoch.
            && (EPOCHS.iter().any(|&node_epoch| self.can_state_write(state, node, node_epoch))
                || self.is_broken(GreetingRule::LimitToNodeSize))
    }

    fn is_enabled(&self, state: &State, action: Action) -> bool {
        let replicas = &state.replicas;
        match action {
            Action::Commit => self.can_commit(state),
            // Both properties are vacuous for a nonce that can use no greeting.
            Action::SendNonce => {
                state.is_greeting_accepted || self.is_broken(GreetingRule::PrecedeNonce)
            }
            Action::Apply(index) | Action::Restart(index) | Action::SignStaleHead(index, _)
                if replicas[index].is_lying =>
            {
                false
            }
            Action::Apply(index) => replicas[index].applied_size < state.committed_size,
            Action::Restart(index) => {
                let recovering_count = state.count_replicas(|replica| replica.read_index > 0);
                replicas[index].read_index > 0 || recovering_count < self.recovering_count_max
            }
            Action::SignStatement(index, epoch) => {
                !state.is_greeting_accepted
                    && replicas.iter().all(|replica| replica.has_signed_statement == [false; 2])
                    && replicas[index].is_member[epoch]
                    && self.can_state_write(state, &replicas[index], epoch)
            }
            Action::AcceptGreeting(index, epoch) => self.can_accept_greeting(state, index, epoch),
            Action::SignStaleHead(index, epoch) => {
                state.is_nonce_sent
                    && self.is_active(&replicas[index], epoch)
                    && !self.has_write(&replicas[index])
            }
        }
    }
}

impl Model for GreetingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let build_state = |liar_mask: u32| {
            let mut state = State::default();
            for (index, replica) in state.replicas.iter_mut().enumerate() {
                replica.is_member = [index < CELL_SIZE, index > 0];
                replica.is_lying = liar_mask & (1 << index) != 0;
                self.record_position(replica, false);
            }
            state.replicas.sort_unstable();
            state
        };
        let liar_masks = 0..1_u32 << (CELL_SIZE + 1);
        liar_masks
            .filter(|mask| mask.count_ones() <= self.liar_count_max)
            .map(build_state)
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Commit, Action::SendNonce]);
        for index in 0..state.replicas.len() {
            actions.extend([Action::Apply(index), Action::Restart(index)]);
            for epoch in EPOCHS {
                actions.extend([
                    Action::SignStatement(index, epoch),
                    Action::AcceptGreeting(index, epoch),
                    Action::SignStaleHead(index, epoch),
                ]);
            }
        }
        actions.retain(|action| self.is_enabled(state, *action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let replicas = &mut next.replicas;
        match action {
            Action::Commit => next.committed_size += 1,
            Action::SendNonce => next.is_nonce_sent = true,
            Action::Apply(index) => {
                replicas[index].applied_size += 1;
                self.record_position(&mut replicas[index], state.is_nonce_sent);
            }
            Action::Restart(index) => {
                replicas[index].applied_size = 0;
                if !self.is_broken(GreetingRule::AwaitCatchUp) {
                    replicas[index].read_index = state.committed_size;
                }
            }
            Action::SignStatement(index, epoch) => {
                replicas[index].has_signed_statement[epoch] = true
            }
            Action::AcceptGreeting(..) => {
                next.is_greeting_accepted = true;
                replicas.iter_mut().for_each(|replica| replica.has_signed_statement = [false; 2]);
            }
            Action::SignStaleHead(index, epoch) => {
                replicas[index].has_signed_stale_head[epoch] = true
            }
        }
        replicas.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(QUORUM_APPLIED, |_, state: &State| {
                let has_quorum = |epoch| {
                    state
                        .has_quorum(epoch, |replica| replica.has_applied[epoch] || replica.is_lying)
                };
                !state.is_greeting_used() || EPOCHS.into_iter().any(has_quorum)
            }),
            Property::always(WRITE_VISIBILITY, |_, state: &State| {
                let has_quorum =
                    |epoch| state.has_quorum(epoch, |replica| replica.has_signed_stale_head[epoch]);
                !(state.is_greeting_used() && EPOCHS.into_iter().any(has_quorum))
            }),
        ];
        properties.retain(|property| self.property.is_none_or(|name| name == property.name));
        properties.push(Property::sometimes(REACHABILITY, |_, state: &State| {
            state.is_greeting_used() && state.count_replicas(|replica| replica.is_lying) == 0
        }));
        properties
    }
}
