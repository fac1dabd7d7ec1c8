//! Moves of shards to a new cell, as the manifest records them.
//!
//! A move takes three versions of the manifest, one for each [`MovePhase`]. The source cells keep
//! their epochs. The new cell's first epoch is above all of theirs, so a shard's epoch still rises.

use crate::limits::FIRST_EPOCH;
use crate::manifest::{MovePhase, ShardMove};
use crate::{Cell, Epoch, InputError, Manifest, NodeId, ShardId, ShardMask};

impl Manifest {
    /// Returns the next version, in which the copying cell owns its shards.
    pub fn hand_over_shards(&self) -> Result<Self, InputError> {
        let no_cell = || InputError::new("move_phase", "no cell is copying shards");
        let mut manifest = self.clone();
        manifest.cells.push(self.find_copying_cell().ok_or_else(no_cell)?.clone());
        for shard_move in self.list_pending_moves() {
            let source = &mut manifest.cells[shard_move.source];
            source.shards = source.shards - shard_move.shards;
            manifest.moves.push(shard_move);
        }
        manifest.enter_phase(MovePhase::HandingOver)
    }

    /// Returns the next version, which is in `move_phase`.
    pub fn enter_phase(self, move_phase: MovePhase) -> Result<Self, InputError> {
        let manifest = Self { version: self.version + 1, move_phase, ..self };
        manifest.validate()?;
        Ok(manifest)
    }

    /// Fails while a move is in progress.
    pub fn check_move_complete(&self) -> Result<(), InputError> {
        match self.move_phase {
            MovePhase::Complete => Ok(()),
            _ => Err(InputError::new("move_phase", "shards are moving; finish `cluster add-cell`")),
        }
    }

    /// Returns whether a move has happened or begun. Programs below format version 3 cannot decode
    /// such a manifest.
    pub fn has_moves(&self) -> bool {
        !self.moves.is_empty() || self.move_phase != MovePhase::Complete
    }

    fn find_copying_cell(&self) -> Option<&Cell> {
        let MovePhase::Copying(cell) = &self.move_phase else { return None };
        Some(cell)
    }

    /// Iterates over `cells` and then the copying cell, if there is one.
    pub fn list_cells(&self) -> impl Iterator<Item = &Cell> {
        self.cells.iter().chain(self.find_copying_cell())
    }

    /// Returns the cell at `index` of [`Self::list_cells`].
    pub fn find_cell(&self, index: usize) -> Option<&Cell> {
        self.list_cells().nth(index)
    }

    /// Returns the index in [`Self::list_cells`] of the cell with the present or retired member `node`.
    pub fn find_host_cell(&self, node: NodeId) -> Option<usize> {
        self.list_cells().position(|cell| cell.find_member_of_any_epoch(node).is_some())
    }

    /// Lists the moves in progress, one for each source cell.
    pub fn list_pending_moves(&self) -> Vec<ShardMove> {
        let destination = self.list_cells().count().saturating_sub(1);
        match &self.move_phase {
            MovePhase::Complete => Vec::new(),
            MovePhase::Copying(copying) => {
                let moves = self.cells.iter().enumerate().map(|(source, cell)| {
                    let shards = cell.shards & copying.shards;
                    ShardMove { source, source_epoch: cell.epoch, destination, shards }
                });
                moves.filter(|it| !it.shards.is_empty()).collect()
            }
            MovePhase::HandingOver => {
                self.moves.iter().filter(|it| it.destination == destination).copied().collect()
            }
        }
    }

    /// Returns the first move of `shard` after `epoch` began.
    fn find_next_move(&self, shard: ShardId, epoch: Epoch) -> Option<&ShardMove> {
        self.moves.iter().find(|it| it.shards.contains(shard) && epoch <= it.source_epoch)
    }

    /// Returns the cell that hosted `shard` in `epoch`, or its present one for a future epoch.
    pub fn find_epoch_cell(&self, shard: ShardId, epoch: Epoch) -> Option<&Cell> {
        let source = self.find_next_move(shard, epoch).map(|it| it.source);
        self.cells.get(source.or_else(|| self.find_shard_cell(shard))?)
    }

    /// Returns the epoch of `shard` that follows `epoch`, if the manifest has one.
    pub fn find_next_epoch(&self, shard: ShardId, epoch: Epoch) -> Option<Epoch> {
        match self.find_next_move(shard, epoch).filter(|it| it.source_epoch == epoch) {
            Some(shard_move) => Some(self.cells.get(shard_move.destination)?.first_epoch()),
            None => (epoch < self.find_epoch_cell(shard, epoch)?.epoch).then(|| epoch.next()),
        }
    }

    /// Checks that undoing the moves, newest first, leads to cells that began in the first epoch,
    /// and that each move raises the epoch of its shards.
    pub(crate) fn validate_moves(&self) -> Result<(), InputError> {
        let build_error = |cell_index: usize| {
            InputError::new("moves", format!("they do not lead to cell {cell_index}"))
        };
        let mut masks = Vec::from_iter(self.cells.iter().map(|cell| cell.shards));
        for &ShardMove { source, source_epoch, destination, shards } in self.moves.iter().rev() {
            let is_valid = source < destination
                && masks.get(destination).is_some_and(|mask| (shards - *mask).is_empty())
                && self.cells[source].list_epoch_members(source_epoch).is_some()
                && source_epoch < self.cells[destination].first_epoch();
            if !is_valid {
                return Err(build_error(destination));
            }
            (masks[source], masks[destination]) =
                (masks[source] | shards, masks[destination] - shards);
        }
        let is_invalid = |(cell, mask): (&Cell, ShardMask)| {
            mask.is_empty() == (cell.first_epoch() == FIRST_EPOCH)
        };
        self.cells.iter().zip(masks).position(is_invalid).map(build_error).map_or(Ok(()), Err)
    }
}
