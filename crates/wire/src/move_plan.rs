//! What operators and nodes derive from a manifest to move shards.

use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::{Cell, InputError, Manifest, Member, MovePhase, ShardId, ShardMask};

/// The steps of a move, and each cell's part in them.
pub trait MovePlan: Sized {
    /// Returns the next version, in which a new cell of `members` copies an even share of the shards.
    fn begin_move(&self, members: Vec<Member>) -> Result<Self, InputError>;

    /// Returns the next version, in which the source cells delete the shards that they handed over.
    /// Before the handover, it cancels the move.
    fn finish_move(&self) -> Result<Self, InputError>;

    /// Returns the shards that the members of a cell store: its own, and those that it is handing
    /// over. No later version adds any.
    fn get_hosted_shards(&self, cell_index: usize) -> ShardMask;

    /// Iterates over the members of the cells with which a cell has a move in progress.
    fn list_move_partners(&self, cell_index: usize) -> impl Iterator<Item = &Member>;

    /// Returns the cell from which `shard` is moving to the cell at `cell_index`.
    fn find_move_source(&self, cell_index: usize, shard: ShardId) -> Option<&Cell>;
}

impl MovePlan for Manifest {
    fn begin_move(&self, members: Vec<Member>) -> Result<Self, InputError> {
        self.check_move_complete()?;
        let mut remaining = Vec::from_iter(self.cells.iter().map(|cell| (cell.shards, cell.epoch)));
        let (mut shards, mut epoch) = (ShardMask::EMPTY, FIRST_EPOCH);
        for _ in 0..usize::from(self.shard_count) / (self.cells.len() + 1) {
            let largest = remaining.iter_mut().max_by_key(|(shards, _)| shards.len());
            let (source_shards, source_epoch) = largest.expect("a manifest has a cell");
            // The order of succession of a shard depends only on its cell's lower shards.
            let shard = source_shards.iter().last().expect("a cell has a shard");
            source_shards.remove(shard);
            shards.insert(shard);
            epoch = epoch.max(source_epoch.next());
        }
        if shards.is_empty() {
            let reason =
                format!("each of the {} shards already has its own cell", self.shard_count);
            return Err(InputError::new("shards", reason));
        }
        let cell = Cell { epoch, shards, members, replacements: Vec::new() };
        self.clone().enter_phase(MovePhase::Copying(Box::new(cell)))
    }

    fn finish_move(&self) -> Result<Self, InputError> {
        if self.move_phase == MovePhase::Complete {
            return Err(InputError::new("move_phase", "no move is in progress"));
        }
        self.clone().enter_phase(MovePhase::Complete)
    }

    fn get_hosted_shards(&self, cell_index: usize) -> ShardMask {
        let own_shards = self.find_cell(cell_index).map_or(ShardMask::EMPTY, |cell| cell.shards);
        let outgoing = self.list_pending_moves().into_iter().filter(|it| it.source == cell_index);
        outgoing.fold(own_shards, |shards, shard_move| shards | shard_move.shards)
    }

    fn list_move_partners(&self, cell_index: usize) -> impl Iterator<Item = &Member> {
        let pairs = self.list_pending_moves().into_iter();
        let pairs = pairs.flat_map(|it| [(it.source, it.destination), (it.destination, it.source)]);
        let partners = pairs.filter(move |(own_index, _)| *own_index == cell_index);
        partners.filter_map(|(_, index)| self.find_cell(index)).flat_map(|cell| &cell.members)
    }

    fn find_move_source(&self, cell_index: usize, shard: ShardId) -> Option<&Cell> {
        let mut moves = self.list_pending_moves().into_iter();
        let found = moves.find(|it| it.destination == cell_index && it.shards.contains(shard));
        self.cells.get(found?.source)
    }
}
