//! An exhaustive model of a shard's move, seen by a client that still holds the old manifest.
//!
//! The source's log ends with the seal and one later entry. Raft is reduced to its guarantees, as in
//! [`crate::model`]. In each cell, any two disks at a time are arbitrarily old. A source node may
//! restart on another host while its first process stays paused, and may never learn the new
//! manifest. Every step may be the last, so the states include every interruption.

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use stateright::{Model, Property};

use crate::fault_injection::BAD_DISK_COUNT_MAX;
use crate::model::{FRESHNESS, ModelReport, REACHABILITY, search_model};

/// The property that the two cells hold one history.
pub const CONTINUITY: &str = "the destination continues exactly the log that the source applied";
/// The property that the source's deletion loses nothing.
pub const DURABILITY: &str = "a destination disk holds the log once the source has deleted it";
/// The property that a move ends no fence.
pub const FENCING: &str = "a shard that three members have fenced is never served again";

/// The number of modeled entries up to the seal. Zero stands for any shorter prefix.
const SEALED_SIZE: u8 = 1;

/// A rule of the move.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MoveRule {
    /// The source neither applies nor sends an entry after the seal.
    StopAtSeal,
    /// A source replica that has applied the seal signs nothing.
    StopSigning,
    /// A restarted source replica completes ReadIndex catch-up before it signs.
    AwaitCatchUp,
    /// A source replica gives its statement only after log recovery.
    StateAfterRecovery,
    /// A fenced replica gives no statement.
    WithholdWhenFenced,
    /// A destination replica campaigns only once it has applied the seal.
    CampaignAfterSeal,
    /// The activation carries the statements of three source members.
    CollectStatements,
    /// The destination signs only after the activation.
    AwaitActivation,
    /// The destination writes the copied entries to its WALs.
    PersistCopy,
    /// The source deletes the shard only after the activation.
    DeleteAfterActivation,
}

/// The parameters of the model.
#[derive(Debug, Clone, Copy)]
pub struct MoveModel {
    /// The number of source members that have fenced the shard.
    pub fenced_count: usize,
    /// The rule to break, if any.
    pub broken_rule: Option<MoveRule>,
}

/// The state of the shard in both cells.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed_size: u8,
    sources: [SourceReplica; CELL_SIZE],
    destinations: [DestinationReplica; CELL_SIZE],
    /// The source's entries in the log of the destination's first leader.
    inherited_size: Option<u8>,
    is_activated: bool,
    /// Whether a client has accepted a head of the destination, and the old client then sent a nonce.
    is_nonce_sent: bool,
    is_source_deleted: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct SourceReplica {
    is_fenced: bool,
    applied_size: u8,
    phase: Phase,
    has_stated: bool,
    /// Whether any process of the node has signed the old client's nonce.
    has_signed: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Active,
    /// Before log recovery, the peers still count an earlier process that can sign.
    Waiting {
        has_paused_signer: bool,
    },
    CatchingUp {
        read_index: u8,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct DestinationReplica {
    copied_size: u8,
    is_recovering: bool,
}

/// One transition. An index names one of a cell's sorted replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// The source commits its next entry.
    Commit,
    /// The destination commits the activation.
    Activate,
    /// A client accepts a head of the destination, and the old client sends its nonce.
    SendNonce,
    /// The source's data becomes unavailable to the destination. Its replicas may still run.
    DeleteSource,
    /// All hosts of the destination lose power.
    RebootDestination,
    /// The source replica takes a step.
    Source(usize, SourceStep),
    /// The destination replica takes a step.
    Destination(usize, DestinationStep),
}

/// A step of a source replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SourceStep {
    /// It applies the next committed entry.
    Apply,
    /// It restarts from a disk from before the seal. If `true`, its earlier process is only paused.
    Restart(bool),
    /// It completes log recovery, and obtains a ReadIndex.
    RecoverLog,
    /// It states that it has applied the seal.
    State,
    /// It signs the old client's nonce.
    Sign,
}

/// A step of a destination replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DestinationStep {
    /// It copies the next entry from either cell.
    Copy,
    /// It becomes the first leader.
    Lead,
    /// It restarts from an empty disk.
    LoseDisk,
    /// It completes log recovery.
    RecoverLog,
}

impl MoveModel {
    /// Visits every reachable state, or stops at a counterexample.
    pub fn check_exhaustively(self, thread_count: usize) -> ModelReport {
        search_model(self, thread_count)
    }

    /// Returns `condition`, or `true` if the `rule` that demands it is broken.
    fn allows(&self, rule: MoveRule, condition: bool) -> bool {
        condition || self.broken_rule == Some(rule)
    }

    fn can_sign(&self, replica: SourceReplica) -> bool {
        replica.phase == Phase::Waiting { has_paused_signer: true }
            || (!replica.is_fenced
                && self.allows(MoveRule::StopSigning, replica.applied_size < SEALED_SIZE)
                && self.allows(MoveRule::AwaitCatchUp, replica.phase == Phase::Active))
    }

    fn can_activate(&self, state: &State) -> bool {
        let statement_count = state.sources.iter().filter(|it| it.has_stated).count();
        let holders = state.destinations.iter().filter(|replica| {
            !replica.is_recovering
                && state.inherited_size.is_some_and(|it| replica.copied_size >= it)
        });
        holders.count() >= QUORUM
            && self.allows(MoveRule::CollectStatements, statement_count >= QUORUM)
    }

    fn step_source(&self, state: &State, index: usize, step: SourceStep) -> Option<SourceReplica> {
        let mut replica = state.sources[index];
        let is_waiting = matches!(replica.phase, Phase::Waiting { .. });
        let is_sealed = replica.applied_size >= SEALED_SIZE;
        match step {
            SourceStep::Apply
                if replica.applied_size < state.committed_size
                    && self.allows(MoveRule::StopAtSeal, !is_sealed) =>
            {
                replica.applied_size += 1;
            }
            SourceStep::Restart(is_paused) => {
                replica.phase =
                    Phase::Waiting { has_paused_signer: is_paused && self.can_sign(replica) };
                replica.applied_size = 0;
            }
            SourceStep::RecoverLog if is_waiting => {
                replica.phase = Phase::CatchingUp { read_index: state.committed_size };
            }
            SourceStep::State => {
                replica.has_stated |= is_sealed
                    && self.allows(MoveRule::StateAfterRecovery, !is_waiting)
                    && self.allows(MoveRule::WithholdWhenFenced, !replica.is_fenced);
            }
            SourceStep::Sign => replica.has_signed |= state.is_nonce_sent && self.can_sign(replica),
            _ => return None,
        }
        if matches!(replica.phase, Phase::CatchingUp { read_index } if replica.applied_size >= read_index)
        {
            replica.phase = Phase::Active;
        }
        Some(replica)
    }

    fn step_destination(&self, state: &mut State, index: usize, step: DestinationStep) {
        let sources = state.sources.iter().filter(|_| !state.is_source_deleted);
        let peers = state.destinations.iter().map(|it| it.copied_size);
        let available_size = sources.map(|it| it.applied_size).chain(peers).max().unwrap_or(0);
        let replica = &mut state.destinations[index];
        match step {
            DestinationStep::Copy => {
                replica.copied_size = available_size.min(replica.copied_size + 1)
            }
            DestinationStep::Lead => {
                if !replica.is_recovering
                    && self.allows(MoveRule::CampaignAfterSeal, replica.copied_size >= SEALED_SIZE)
                {
                    state.inherited_size.get_or_insert(replica.copied_size);
                }
            }
            DestinationStep::LoseDisk => (replica.copied_size, replica.is_recovering) = (0, true),
            DestinationStep::RecoverLog => {
                replica.is_recovering &=
                    state.is_activated && Some(replica.copied_size) < state.inherited_size;
            }
        }
    }
}

impl State {
    /// A source disk that has recovered the seal counts as good, although it never signs again.
    fn is_within_fault_model(&self) -> bool {
        let sources = self.sources.iter().filter(|replica| match replica.phase {
            Phase::Active => false,
            Phase::Waiting { .. } => true,
            Phase::CatchingUp { .. } => replica.applied_size < SEALED_SIZE,
        });
        let destinations = self.destinations.iter().filter(|replica| replica.is_recovering);
        sources.count().max(destinations.count()) <= BAD_DISK_COUNT_MAX
    }
}

/// Lists the first index of each run of equal `replicas`. The others have the same successors.
fn list_distinct_indexes(replicas: &[impl PartialEq]) -> impl Iterator<Item = usize> {
    (0..replicas.len()).filter(|&index| index == 0 || replicas[index] != replicas[index - 1])
}

impl Model for MoveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.sources.iter_mut().rev().take(self.fenced_count).for_each(|it| it.is_fenced = true);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::{Activate, Commit, DeleteSource, RebootDestination, SendNonce};
        use DestinationStep::{Copy, Lead, LoseDisk};
        use SourceStep::{Apply, RecoverLog, Restart, Sign};
        actions.extend([Commit, Activate, SendNonce, DeleteSource, RebootDestination]);
        for index in list_distinct_indexes(&state.sources) {
            let steps = [Apply, Restart(false), Restart(true), RecoverLog, SourceStep::State, Sign];
            actions.extend(steps.map(|step| Action::Source(index, step)));
        }
        for index in list_distinct_indexes(&state.destinations) {
            let steps = [Copy, Lead, LoseDisk, DestinationStep::RecoverLog];
            actions.extend(steps.map(|step| Action::Destination(index, step)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Commit => next.committed_size = (state.committed_size + 1).min(SEALED_SIZE + 1),
            Action::Activate => next.is_activated |= self.can_activate(state),
            Action::SendNonce => {
                next.is_nonce_sent |= state.inherited_size.is_some()
                    && self.allows(MoveRule::AwaitActivation, state.is_activated);
            }
            Action::DeleteSource => {
                next.is_source_deleted |=
                    self.allows(MoveRule::DeleteAfterActivation, state.is_activated);
            }
            Action::RebootDestination if self.broken_rule == Some(MoveRule::PersistCopy) => {
                next.destinations.iter_mut().for_each(|replica| replica.copied_size = 0);
            }
            Action::RebootDestination => {}
            Action::Source(index, step) => {
                next.sources[index] = self.step_source(state, index, step)?
            }
            Action::Destination(index, step) => self.step_destination(&mut next, index, step),
        }
        if next == *state || !next.is_within_fault_model() {
            return None;
        }
        next.sources.sort_unstable();
        next.destinations.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESHNESS, |_, state: &State| {
                state.sources.iter().filter(|replica| replica.has_signed).count() < QUORUM
            }),
            Property::always(CONTINUITY, |_, state: &State| {
                let is_inherited =
                    |it: &SourceReplica| Some(it.applied_size) <= state.inherited_size;
                !state.is_activated || state.sources.iter().all(is_inherited)
            }),
            Property::always(DURABILITY, |_, state: &State| {
                !state.is_source_deleted
                    || state.destinations.iter().any(|it| it.copied_size >= SEALED_SIZE)
            }),
            Property::always(FENCING, |model: &Self, state: &State| {
                !state.is_nonce_sent || model.fenced_count < QUORUM
            }),
            Property::sometimes(REACHABILITY, |model: &Self, state: &State| {
                match model.fenced_count < QUORUM {
                    true => state.is_nonce_sent && state.is_source_deleted,
                    false => state.inherited_size.is_some(),
                }
            }),
        ]
    }
}
