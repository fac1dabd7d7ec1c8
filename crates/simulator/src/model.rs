//! An exhaustive model of certification: one shard over an abstract Raft, with restarts from
//! arbitrarily old disks.
//!
//! The model follows one nonce, and permits more than the implementation does:
//!
//! - Before the nonce exists, an active replica may sign any applied head for other nonces. A client
//!   accepts a head that three signed. It also accepts any head that the nonce's coordinator signed:
//!   that stands for a closed round, whose other two signatures raise no floor.
//! - Afterward, any head from the coordinator's floor up may be proposed to any replica at any time.
//!   This covers every choice of a coordinator, and every loss, delay or replay of its messages.
//! - Floors stop rising once the nonce is sent, as if every replica saw the round at that instant.
//!   Seeing it later, or forgetting it, could only raise them.
//! - A signature never expires, even if its signer restarts.
//!
//! Raft is reduced to its guarantees: the commit index never falls, replicas apply a prefix of the
//! committed log, and a ReadIndex is at least the commit index at the time of the request. The
//! simulator checks that gate 1 preserves those.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_replica::BrokenVariant;
use stateright::{Checker, HasDiscoveries, Model, Property};

pub(crate) const FRESHNESS: &str = "no quorum signs below a head accepted before the nonce";
pub(crate) const REACHABILITY: &str = "the goal of the model is reachable";

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct CertificationModel {
    /// The number of writes that may commit.
    pub size_max: u8,
    /// The rule to break, if any.
    pub variant: Option<BrokenVariant>,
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
    /// The lowest floor with which the coordinator has started a round for the nonce.
    proposal_size_min: Option<u8>,
    /// The coordinator's replica, then the others. Those are sorted, being interchangeable.
    replicas: [Replica; CELL_SIZE],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    phase: Phase,
    applied_size: u8,
    /// The highest size signed, or applied on becoming active. A restart forgets it.
    floor: u8,
    /// The largest size signed for earlier nonces. It is cleared once the nonce is sent.
    earlier_signed_size: u8,
    /// The smallest size signed for the nonce.
    signed_size: Option<u8>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Active,
    Restarted,
    CatchingUp {
        read_index: u8,
    },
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
    /// The coordinator starts a round for the nonce.
    StartRound,
    /// The replica with this index acts.
    Replica(usize, ReplicaAction),
}

/// One transition of a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReplicaAction {
    /// Applies the next committed write.
    Apply,
    /// Restarts from a disk that holds this size.
    Restart(u8),
    /// Obtains the ReadIndex of gate 2.
    GetReadIndex,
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
    pub const VARIANTS: [BrokenVariant; 4] = [
        BrokenVariant::AcknowledgeAtRaftCommit,
        BrokenVariant::NoGate2,
        BrokenVariant::NoFloorCheck,
        BrokenVariant::FloorWhileInactive,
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
        signers.count() >= QUORUM
            || state.replicas[0].earlier_signed_size >= size
            || self.is_broken(BrokenVariant::AcknowledgeAtRaftCommit)
    }

    /// Returns the replica after `action`, or `None` if the protocol forbids the action.
    fn step_replica(
        &self,
        state: &State,
        mut replica: Replica,
        action: ReplicaAction,
    ) -> Option<Replica> {
        let is_active = replica.phase == Phase::Active;
        match action {
            ReplicaAction::Apply if replica.applied_size < state.committed_size => {
                replica.applied_size += 1;
            }
            ReplicaAction::Restart(size) if size <= replica.applied_size => {
                let skips_gate = self.is_broken(BrokenVariant::NoGate2);
                replica.phase = if skips_gate { Phase::Active } else { Phase::Restarted };
                (replica.applied_size, replica.floor) = (size, if skips_gate { size } else { 0 });
            }
            ReplicaAction::GetReadIndex if replica.phase == Phase::Restarted => {
                replica.phase = Phase::CatchingUp { read_index: state.committed_size };
            }
            ReplicaAction::Sign(size) if !is_active || size > replica.applied_size => return None,
            ReplicaAction::Sign(size) if !state.is_nonce_sent => {
                replica.earlier_signed_size = replica.earlier_signed_size.max(size);
                replica.floor = replica.floor.max(size);
            }
            ReplicaAction::Sign(size) if size < state.proposal_size_min? => return None,
            ReplicaAction::Sign(size)
                if replica.floor <= size || self.is_broken(BrokenVariant::NoFloorCheck) =>
            {
                replica.signed_size = Some(replica.signed_size.unwrap_or(size).min(size));
            }
            _ => return None,
        }
        if let Phase::CatchingUp { read_index } = replica.phase
            && read_index <= replica.applied_size
        {
            replica.phase = Phase::Active;
            if !self.is_broken(BrokenVariant::FloorWhileInactive) {
                replica.floor = replica.applied_size;
            }
        }
        Some(replica)
    }
}

impl State {
    fn iter_signed_sizes(&self) -> impl Iterator<Item = u8> {
        self.replicas.iter().filter_map(|replica| replica.signed_size)
    }
}

impl Model for CertificationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use ReplicaAction::{Apply, GetReadIndex, Restart, Sign};
        let sizes = 0..=state.committed_size;
        actions.extend([Action::Commit, Action::StartRound]);
        if !state.is_nonce_sent {
            actions.extend(sizes.clone().map(Action::Accept).chain([Action::SendNonce]));
        }
        for index in 0..CELL_SIZE {
            let sized_actions = sizes.clone().flat_map(|size| [Restart(size), Sign(size)]);
            let replica_actions = sized_actions.chain([Apply, GetReadIndex]);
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
                next.replicas.iter_mut().for_each(|replica| replica.earlier_signed_size = 0);
            }
            Action::StartRound
                if state.is_nonce_sent && state.replicas[0].phase == Phase::Active =>
            {
                let floor = state.replicas[0].floor;
                next.proposal_size_min = Some(state.proposal_size_min.unwrap_or(floor).min(floor));
            }
            Action::Replica(index, action) => {
                next.replicas[index] = self.step_replica(state, state.replicas[index], action)?;
            }
            _ => return None,
        }
        next.replicas[1..].sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Stronger than needed: the three stale signatures need not be of the same head.
            Property::always(FRESHNESS, |_, state: &State| {
                state.iter_signed_sizes().filter(|size| *size < state.accepted_size).count()
                    < QUORUM
            }),
            Property::sometimes(REACHABILITY, |_, state: &State| {
                let signers = state.iter_signed_sizes().filter(|size| *size == state.accepted_size);
                state.accepted_size > 0 && signers.count() >= QUORUM
            }),
        ]
    }
}
