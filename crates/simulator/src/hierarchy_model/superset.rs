//! One membership on the group's shard, and its reverse record on the member's.
//!
//! Indexes only matter by their order, so a flag replaces each comparison. That lets every actor
//! repeat its steps without a bound.

use stateright::{Model, Property};

use super::HierarchyVariant::*;
use super::{HierarchyModel, SUPERSET};
use crate::model::REACHABILITY;

pub(super) struct SupersetModel(pub(super) HierarchyModel);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    has_edge: bool,
    has_record: bool,
    is_record_permanent: bool,
    backfill: BackfillPhase,
    adders: [Adder; 2],
    /// The first removes the membership. The second only confirms its absence.
    pruners: [Pruner; 2],
    /// Whether a record has been pruned from a complete index.
    has_pruned: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum BackfillPhase {
    #[default]
    Absent,
    Begun,
    /// Its listing has found the membership.
    Listed,
    Written,
    Complete,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Adder {
    phase: AdderPhase,
    /// Whether a leaf has written the membership's key since the base.
    is_stale: bool,
    /// Whether the shard had no index at the base.
    has_early_base: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum AdderPhase {
    #[default]
    Idle,
    Rejected,
    /// It has made the record permanent, and chooses its base next.
    ChoosingBase,
    WritingRecord,
    Adding,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Pruner {
    phase: PrunerPhase,
    /// Whether the record has been written since the size that the prune names.
    is_outdated: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum PrunerPhase {
    #[default]
    Idle,
    WritingKey,
    Pruning,
}

/// The actor that takes its next step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    Adder(usize),
    /// The rejected adder makes the record permanent.
    KeepRecord(usize),
    Pruner(usize),
    Backfill,
}

impl SupersetModel {
    fn write_record(&self, state: &mut State) {
        if !(state.has_record && self.0.has_variant(UnrenewedIndex)) {
            state.pruners.iter_mut().for_each(|pruner| pruner.is_outdated = true);
        }
        state.has_record = true;
    }

    fn step_adder(&self, state: &mut State, index: usize) {
        let (adder, has_index) = (state.adders[index], state.backfill > BackfillPhase::Absent);
        state.adders[index] = match adder.phase {
            AdderPhase::Idle | AdderPhase::Rejected => {
                let is_reissue = adder.phase == AdderPhase::Rejected;
                let phase =
                    match has_index && !(is_reissue && self.0.has_variant(ReissueWithoutRecord)) {
                        true => AdderPhase::WritingRecord,
                        false => AdderPhase::Adding,
                    };
                Adder { phase, is_stale: false, has_early_base: !has_index }
            }
            AdderPhase::ChoosingBase => Adder { phase: AdderPhase::Adding, ..Adder::default() },
            AdderPhase::WritingRecord => {
                self.write_record(state);
                Adder { phase: AdderPhase::Adding, ..adder }
            }
            AdderPhase::Adding => {
                let is_early = adder.has_early_base
                    && has_index
                    && !self.0.has_variant(AdditionBeforeBackfill);
                let is_stale = adder.is_stale && !self.0.has_variant(BaseAfterReverse);
                if !state.has_edge && (is_stale || is_early) {
                    Adder { phase: AdderPhase::Rejected, ..Adder::default() }
                } else {
                    state.has_edge = true;
                    write_key(state);
                    Adder::default()
                }
            }
        };
    }

    fn step_pruner(&self, state: &mut State, index: usize) {
        let pruner = state.pruners[index];
        let is_remover = index == 0;
        state.pruners[index] = match pruner.phase {
            PrunerPhase::Idle => Pruner { phase: PrunerPhase::WritingKey, is_outdated: false },
            PrunerPhase::WritingKey if state.has_edge && !is_remover => Pruner::default(),
            PrunerPhase::WritingKey => {
                state.has_edge = false;
                if is_remover || !self.0.has_variant(PruneWithoutConfirmation) {
                    write_key(state);
                }
                Pruner { phase: PrunerPhase::Pruning, ..pruner }
            }
            PrunerPhase::Pruning => {
                let ignores_index = self.0.has_variant(PruneAtCurrentIndex)
                    || (is_remover && self.0.has_variant(SizeAfterRemoval));
                if state.has_record
                    && !state.is_record_permanent
                    && (!pruner.is_outdated || ignores_index)
                {
                    state.has_record = false;
                    state.has_pruned |= state.backfill == BackfillPhase::Complete;
                }
                Pruner::default()
            }
        };
    }

    fn step_backfill(&self, state: &mut State) {
        state.backfill = match state.backfill {
            BackfillPhase::Absent => BackfillPhase::Begun,
            BackfillPhase::Begun if state.has_edge => BackfillPhase::Listed,
            BackfillPhase::Begun => BackfillPhase::Written,
            BackfillPhase::Listed => {
                self.write_record(state);
                BackfillPhase::Written
            }
            BackfillPhase::Written | BackfillPhase::Complete => BackfillPhase::Complete,
        };
    }
}

fn write_key(state: &mut State) {
    state.adders.iter_mut().for_each(|adder| adder.is_stale = true);
}

impl Model for SupersetModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend((0..2).flat_map(|index| {
            [Action::Adder(index), Action::KeepRecord(index), Action::Pruner(index)]
        }));
        actions.push(Action::Backfill);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Adder(index) => self.step_adder(&mut state, index),
            Action::KeepRecord(index) => {
                let is_due = state.adders[index].phase == AdderPhase::Rejected;
                (is_due && state.backfill > BackfillPhase::Absent).then_some(())?;
                (state.has_record, state.is_record_permanent) = (true, true);
                state.adders[index].phase = AdderPhase::ChoosingBase;
            }
            Action::Pruner(index) => self.step_pruner(&mut state, index),
            Action::Backfill => self.step_backfill(&mut state),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SUPERSET, |_, state: &State| {
                state.has_record || !state.has_edge || state.backfill < BackfillPhase::Complete
            }),
            Property::sometimes(REACHABILITY, |_, state: &State| {
                state.has_pruned && state.has_edge
            }),
        ]
    }
}
