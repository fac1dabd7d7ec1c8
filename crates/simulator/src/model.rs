//! An exhaustive model of certification: one shard over an abstract Raft, with restarts from
//! arbitrarily old disks.
//!
//! The model follows one nonce, and permits more than the implementation does:
//!
//! - Before the nonce exists, an active replica may sign any applied head for other nonces. A client
//!   accepts a head that three signed. A write may also be applied and never signed.
//! - Afterward, any head may be proposed to any replica at any time. This covers every honest,
//!   rolled-back or lying coordinator, and every loss, delay or replay of its messages.
//! - A signature never expires, even if its signer restarts.
//! - A replica restarts from an empty disk, and gets its ReadIndex at that instant. A newer disk is
//!   the same as applying entries, and a later ReadIndex could only be higher.
//!
//! A replica stops once it has signed for the nonce, because a certificate holds one signature of
//! each signer, and no signature enables another.
//!
//! Raft is reduced to its guarantees: the commit index never falls, replicas apply a prefix of the
//! committed log, and a ReadIndex is at least the commit index at the time of the request. The
//! simulator checks that log recovery preserves those.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_replica::BrokenVariant;
use stateright::{Checker, HasDiscoveries, Model, Property};

/// The name of the property P2.
pub const FRESHNESS: &str = "no quorum signs below a head accepted before the nonce";
/// The name of the property R1.
pub const COMMIT_POSITION: &str = "each signer was active after the nonce, at or below its head";
/// The name of the property R2.
pub const MAJORITY_APPLIED: &str = "no quorum signs below what a majority applied before the nonce";
/// The name of the property R3.
pub const SIGNER_INDEPENDENCE: &str = "no replica signs below what it applied before the nonce";
pub(crate) const REACHABILITY: &str = "the goal of the model is reachable";

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct CertificationModel {
    /// The number of writes that may commit.
    pub size_max: u8,
    /// The rule to break, if any.
    pub variant: Option<BrokenVariant>,
    /// The name of the only safety property to check, or `None` for all.
    pub property: Option<&'static str>,
}

/// The result of a search.
#[derive(Debug)]
pub struct ModelReport {
    /// Distinct states visited. States that differ only in the order of replicas count once.
    pub state_count: usize,
    /// The name of the property that `counterexample` violates.
    pub violated_property: Option<&'static str>,
    /// A trace that violates a property. Each action indexes the sorted replicas of its state.
    pub counterexample: Option<Vec<String>>,
    /// Whether some trace reaches the goal, such as a certificate, so that safety is not vacuous.
    pub is_goal_reachable: bool,
}

/// The state of the shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed_size: u8,
    /// The largest size that a client accepted before the nonce was created.
    accepted_size: u8,
    is_nonce_sent: bool,
    /// Sorted, being interchangeable.
    replicas: [Replica; CELL_SIZE],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    process: Process,
    /// The largest size ever applied before the nonce.
    earlier_applied_size: u8,
    /// The largest size signed for earlier nonces. It is cleared once the nonce is sent.
    earlier_signed_size: u8,
    /// The lowest commit position that the replica has had, while active, since the nonce.
    active_size_min: Option<u8>,
    /// The size signed for the nonce.
    signed_size: Option<u8>,
}

/// What a replica knows, and loses in a restart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Process {
    applied_size: u8,
    /// The ReadIndex that catch-up waits for, or `None` if the replica is active.
    read_index: Option<u8>,
    /// The floor recorded for the nonce's round.
    floor: Option<u8>,
    /// `None`, except in [`BrokenVariant::SignedFloors`].
    signed_floor: Option<u8>,
}

/// One transition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Raft commits a write.
    Commit,
    /// A client accepts the head of this size.
    Accept(u8),
    /// A client creates and sends the nonce.
    SendNonce,
    /// The replica with this index acts.
    Replica(usize, ReplicaAction),
}

/// One transition of a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplicaAction {
    /// Applies the next committed write.
    Apply,
    /// Restarts from an empty disk, and obtains the ReadIndex for its catch-up.
    Restart,
    /// Receives a proposal for the nonce, and records a floor in place of any earlier one.
    RecordFloor {
        /// The proposed size, if the proposal names a closed quorum.
        closed_size: Option<u8>,
    },
    /// Signs the head of this size for an earlier nonce, or for the nonce once it is sent.
    Sign(u8),
}

pub(crate) fn search_model<M>(model: M, thread_count: usize) -> ModelReport
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + std::hash::Hash + PartialEq + Send + Sync,
    M::Action: Clone + std::fmt::Debug + PartialEq,
{
    let builder = model.checker().threads(thread_count);
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let violation = checker.discoveries().into_iter().find(|(name, _)| *name != REACHABILITY);
    let (violated_property, path) = violation.unzip();
    let counterexample =
        path.map(|path| path.into_actions().iter().map(|action| format!("{action:?}")).collect());
    ModelReport {
        state_count: checker.unique_state_count(),
        violated_property,
        counterexample,
        is_goal_reachable: checker.discovery(REACHABILITY).is_some(),
    }
}

impl CertificationModel {
    /// The variants that the model can express.
    pub const VARIANTS: [BrokenVariant; 6] = [
        BrokenVariant::AcknowledgeAtRaftCommit,
        BrokenVariant::NoReadIndexCatchUp,
        BrokenVariant::NoFloorCheck,
        BrokenVariant::FloorWhileInactive,
        BrokenVariant::SignedFloors,
        BrokenVariant::ClosedRounds,
    ];

    /// Visits every reachable state, or stops at a counterexample.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        search_model(self, thread_count)
    }

    fn is_broken(&self, variant: BrokenVariant) -> bool {
        self.variant == Some(variant)
    }

    fn can_accept(&self, state: &State, size: u8) -> bool {
        let signers = state.replicas.iter().filter(|replica| replica.earlier_signed_size >= size);
        signers.count() >= QUORUM || self.is_broken(BrokenVariant::AcknowledgeAtRaftCommit)
    }

    fn choose_floor(&self, process: &Process, closed_size: Option<u8>) -> u8 {
        let closed_size = closed_size.filter(|_| self.is_broken(BrokenVariant::ClosedRounds));
        closed_size.or(process.signed_floor).unwrap_or(process.applied_size)
    }

    /// Returns the replica after `action`, or `None` if the protocol forbids the action.
    fn step_replica(
        &self,
        state: &State,
        mut replica: Replica,
        action: ReplicaAction,
    ) -> Option<Replica> {
        let process = &mut replica.process;
        let is_active = process.read_index.is_none();
        match action {
            _ if replica.signed_size.is_some() => return None,
            ReplicaAction::Apply if process.applied_size < state.committed_size => {
                process.applied_size += 1;
            }
            ReplicaAction::Restart => {
                let must_catch_up = !self.is_broken(BrokenVariant::NoReadIndexCatchUp);
                *process = Process {
                    read_index: must_catch_up.then_some(state.committed_size),
                    ..Process::default()
                };
            }
            ReplicaAction::RecordFloor { closed_size }
                if state.is_nonce_sent
                    && (is_active || self.is_broken(BrokenVariant::FloorWhileInactive)) =>
            {
                process.floor = Some(self.choose_floor(process, closed_size));
            }
            ReplicaAction::Sign(size) if !is_active || size > process.applied_size => return None,
            ReplicaAction::Sign(size) if !state.is_nonce_sent => {
                replica.earlier_signed_size = replica.earlier_signed_size.max(size);
                if self.is_broken(BrokenVariant::SignedFloors) {
                    process.signed_floor =
                        Some(process.signed_floor.unwrap_or(process.applied_size).max(size));
                }
            }
            ReplicaAction::Sign(size)
                if process.floor? <= size || self.is_broken(BrokenVariant::NoFloorCheck) =>
            {
                return Some(Replica {
                    process: Process::default(),
                    signed_size: Some(size),
                    ..replica
                });
            }
            _ => return None,
        }
        process.read_index.take_if(|read_index| *read_index <= process.applied_size);
        replica.record_position(state.is_nonce_sent);
        Some(replica)
    }
}

impl Replica {
    /// Updates the true history that the properties compare signatures with.
    fn record_position(&mut self, is_nonce_sent: bool) {
        let size = self.process.applied_size;
        if !is_nonce_sent {
            self.earlier_applied_size = self.earlier_applied_size.max(size);
        } else if self.process.read_index.is_none() {
            self.active_size_min = Some(self.active_size_min.unwrap_or(size).min(size));
        }
    }
}

impl State {
    fn iter_signatures(&self) -> impl Iterator<Item = (&Replica, u8)> {
        self.replicas.iter().filter_map(|replica| Some((replica, replica.signed_size?)))
    }

    /// Stronger than needed: the three signatures need not be of the same head.
    fn has_quorum_below(&self, size_min: u8) -> bool {
        self.iter_signatures().filter(|(_, size)| *size < size_min).count() >= QUORUM
    }

    /// Returns the largest size that a majority had applied before the nonce.
    fn compute_majority_size(&self) -> u8 {
        let mut sizes = self.replicas.map(|replica| replica.earlier_applied_size);
        sizes.sort_unstable();
        sizes[CELL_SIZE - QUORUM]
    }
}

impl Model for CertificationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use ReplicaAction::{Apply, RecordFloor, Restart, Sign};
        let sizes = 0..=state.committed_size;
        actions.push(Action::Commit);
        if !state.is_nonce_sent {
            actions.extend(sizes.clone().map(Action::Accept).chain([Action::SendNonce]));
        }
        for index in 0..CELL_SIZE {
            let sized_actions = sizes
                .clone()
                .flat_map(|size| [RecordFloor { closed_size: Some(size) }, Sign(size)]);
            let replica_actions =
                sized_actions.chain([Apply, Restart, RecordFloor { closed_size: None }]);
            actions.extend(replica_actions.map(|action| Action::Replica(index, action)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Commit if state.committed_size < self.size_max => next.committed_size += 1,
            Action::Accept(size) if self.can_accept(state, size) => {
                next.accepted_size = state.accepted_size.max(size);
            }
            Action::SendNonce => {
                next.is_nonce_sent = true;
                for replica in &mut next.replicas {
                    replica.earlier_signed_size = 0;
                    replica.record_position(true);
                }
            }
            Action::Replica(index, action) => {
                next.replicas[index] = self.step_replica(state, state.replicas[index], action)?;
            }
            _ => return None,
        }
        next.replicas.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(FRESHNESS, |_, state: &State| {
                !state.has_quorum_below(state.accepted_size)
            }),
            Property::always(COMMIT_POSITION, |_, state: &State| {
                state.iter_signatures().all(|(signer, size)| {
                    signer.active_size_min.is_some_and(|size_min| size_min <= size)
                })
            }),
            Property::always(MAJORITY_APPLIED, |_, state: &State| {
                !state.has_quorum_below(state.compute_majority_size())
            }),
            Property::always(SIGNER_INDEPENDENCE, |_, state: &State| {
                state.iter_signatures().all(|(signer, size)| signer.earlier_applied_size <= size)
            }),
        ];
        properties.retain(|property| self.property.is_none_or(|name| name == property.name));
        properties.push(Property::sometimes(REACHABILITY, |_, state: &State| {
            let signers = state.iter_signatures().filter(|(_, size)| *size == state.accepted_size);
            state.accepted_size > 0 && signers.count() >= QUORUM
        }));
        properties
    }
}
