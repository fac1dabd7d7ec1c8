//! Commands in several copies of a cluster directory, which hold two cells that also replace members.
//!
//! A command may stall forever before any step, and any directory may release any version.

use stateright::{Model, Property};

use super::{ChainModel, ChainVariant, HELD_EPOCHS, ONE_MANIFEST_CHAIN};
use crate::model::REACHABILITY;

const CELL_COUNT: usize = 2;
const COMMAND_COUNT_MAX: usize = 3;
const VERSION_MAX: u8 = 4;

#[derive(Debug, Clone, Copy)]
pub(super) struct HoldModel(pub(super) ChainModel);

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    cells: [Cell; CELL_COUNT],
    /// The last manifest that cell 0 has held.
    committed: Manifest,
    /// Each command's manifest, and the number of cells that have yet to hold it. Sorted.
    commands: Vec<(Manifest, usize)>,
    /// The highest version whose release cell 0 has confirmed. It also confirms all lower ones.
    released_version: u8,
    has_forked: bool,
    has_committed_old_epoch: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Cell {
    epoch: u8,
    is_held: bool,
    hold_version: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Manifest {
    version: u8,
    /// Cell 0 commits one manifest for each version, so that stands for a digest.
    previous_version: u8,
    epochs: [u8; CELL_COUNT],
    is_moving: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    /// A command reads the cells, and builds the next phase of a move with this version.
    Begin(u8),
    /// The command at this index holds its next cell, in descending order.
    Hold(usize),
    Release {
        cell: usize,
        version: u8,
    },
    Decide(usize),
}

impl State {
    fn list_epochs(&self) -> [u8; CELL_COUNT] {
        self.cells.map(|cell| cell.epoch)
    }
}

impl HoldModel {
    fn hold_next_cell(&self, state: &mut State, command_index: usize) -> Option<()> {
        let (manifest, remaining_count) = &mut state.commands[command_index];
        *remaining_count = remaining_count.checked_sub(1)?;
        let (manifest, index) = (*manifest, *remaining_count);
        let is_successor = manifest.previous_version == state.committed.version;
        let cell = &mut state.cells[index];
        let is_accepted = manifest.epochs[index] == cell.epoch
            && manifest.version > cell.hold_version
            && (index != 0
                || is_successor
                || self.0.has_variant(ChainVariant::HoldWithoutPrevious));
        (cell.is_held, cell.hold_version) = (true, manifest.version);
        if index == 0 {
            state.has_forked |= !is_successor;
            state.has_committed_old_epoch |= manifest.epochs != state.list_epochs();
            state.committed = manifest;
        }
        is_accepted.then_some(())
    }

    fn release_cell(&self, state: &mut State, index: usize, version: u8) -> Option<()> {
        let is_accepted = match index {
            0 => !state.committed.is_moving || version < state.cells[0].hold_version,
            _ => {
                version <= state.released_version
                    || self.0.has_variant(ChainVariant::ReleaseWithoutFirstCell)
            }
        };
        if index == 0 {
            state.released_version = state.released_version.max(version);
        }
        let cell = &mut state.cells[index];
        cell.is_held &= version < cell.hold_version;
        cell.hold_version = cell.hold_version.max(version);
        is_accepted.then_some(())
    }
}

impl Model for HoldModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.commands.len() < COMMAND_COUNT_MAX {
            actions.extend((state.committed.version + 1..=VERSION_MAX).map(Action::Begin));
        }
        actions.extend((0..state.commands.len()).map(Action::Hold));
        for cell in 0..CELL_COUNT {
            actions.extend((1..=VERSION_MAX).map(|version| Action::Release { cell, version }));
            actions.extend((state.cells[cell].epoch == 0).then_some(Action::Decide(cell)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Begin(version) => {
                let Manifest { version: previous_version, is_moving, .. } = state.committed;
                let (epochs, is_moving) = (state.list_epochs(), !is_moving);
                next.commands
                    .push((Manifest { version, previous_version, epochs, is_moving }, CELL_COUNT));
            }
            Action::Hold(index) => self.hold_next_cell(&mut next, index)?,
            Action::Release { cell, version } => self.release_cell(&mut next, cell, version)?,
            Action::Decide(cell) => {
                let is_held = state.cells[cell].is_held
                    && !self.0.has_variant(ChainVariant::DecideDuringHold);
                next.cells[cell].epoch += u8::from(!is_held);
            }
        }
        next.commands.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_MANIFEST_CHAIN, |_, state: &State| !state.has_forked),
            Property::always(HELD_EPOCHS, |_, state: &State| {
                !state.has_committed_old_epoch
                    && (!state.committed.is_moving || state.committed.epochs == state.list_epochs())
            }),
            // A move has ended, and a cell has then replaced a member.
            Property::sometimes(REACHABILITY, |_, state: &State| {
                state.committed.previous_version > 0
                    && state.committed.epochs != state.list_epochs()
            }),
        ]
    }
}
