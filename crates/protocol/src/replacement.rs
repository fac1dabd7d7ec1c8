//! A cell's history of replaced members, from which the members of every epoch follow.

use crate::limits::FIRST_EPOCH;
use crate::manifest::Replacement;
use crate::{Cell, Epoch, InputError, Manifest, Member, NodeId};

impl Cell {
    /// Returns the epoch of the cell's founding members.
    pub fn first_epoch(&self) -> Epoch {
        Epoch(self.epoch.0.saturating_sub(self.replacements.len() as u64))
    }

    /// Returns the members in `epoch`, or `None` if the cell has not had that epoch.
    pub fn list_epoch_members(&self, epoch: Epoch) -> Option<Vec<&Member>> {
        let first_undone = usize::try_from(epoch.0.checked_sub(self.first_epoch().0)?).ok()?;
        let mut members: Vec<&Member> = self.members.iter().collect();
        for Replacement { retired, successor } in
            self.replacements.get(first_undone..)?.iter().rev()
        {
            *members.iter_mut().find(|member| member.id == *successor)? = retired;
        }
        Some(members)
    }

    /// Iterates over the nodes that are members in `epoch` or in any later one.
    pub fn list_members_since(&self, epoch: Epoch) -> impl Iterator<Item = &Member> {
        let replacements =
            self.replacements.iter().skip(epoch.0.saturating_sub(self.first_epoch().0) as usize);
        self.members.iter().chain(replacements.map(|replacement| &replacement.retired))
    }

    /// Returns the present or retired member with id `node`.
    pub fn find_member_of_any_epoch(&self, node: NodeId) -> Option<&Member> {
        self.list_members_since(FIRST_EPOCH).find(|member| member.id == node)
    }

    /// Starts the next epoch, in which `successor` has the index of the member `retired`.
    pub(crate) fn replace_member(
        &mut self,
        retired: NodeId,
        successor: Member,
    ) -> Result<(), InputError> {
        let not_member = || InputError::new("node", format!("node {retired} is not a member"));
        let slot = self.members.iter_mut().find(|it| it.id == retired).ok_or_else(not_member)?;
        let successor_id = successor.id;
        let retired = std::mem::replace(slot, successor);
        self.replacements.push(Replacement { retired, successor: successor_id });
        self.epoch = self.epoch.next();
        Ok(())
    }

    /// Returns this cell as it was before its last replacement, if it has had one.
    pub fn undo_replacement(&self) -> Option<Self> {
        let mut cell = self.clone();
        let Replacement { retired, successor } = cell.replacements.pop()?;
        *cell.members.iter_mut().find(|member| member.id == successor)? = retired;
        cell.epoch = Epoch(cell.epoch.0.checked_sub(1)?);
        Some(cell)
    }

    /// Returns whether this cell has the history of members and keys of `older`, and no further shard.
    pub fn extends(&self, older: &Self) -> bool {
        let is_same = |(a, b): (&Member, &Member)| (a.id, a.public_key) == (b.id, b.public_key);
        let members = self.list_epoch_members(older.epoch);
        (self.shards - older.shards).is_empty()
            && self.first_epoch() == older.first_epoch()
            && self.replacements.starts_with(&older.replacements)
            && members.is_some_and(|members| members.into_iter().zip(&older.members).all(is_same))
    }
}

impl Manifest {
    /// Returns the next version, in which `successor` replaces the member `retired`.
    pub fn replace_member(&self, retired: NodeId, successor: Member) -> Result<Self, InputError> {
        self.check_move_complete()?;
        let mut manifest = self.clone();
        // Any cell reports a node that is no member.
        manifest.cells[self.find_node_cell(retired).unwrap_or(0)]
            .replace_member(retired, successor)?;
        manifest.version += 1;
        manifest.validate()?;
        Ok(manifest)
    }

    /// Returns an id that no present or retired member has.
    pub fn compute_unused_node_id(&self) -> NodeId {
        NodeId(self.list_all_members().map(|member| member.id.0).max().unwrap_or(0) + 1)
    }

    /// Checks that each history leads back to its cell's first epoch, and reuses no id or key.
    pub(crate) fn validate_replacements(&self) -> Result<(), InputError> {
        for (cell_index, cell) in self.cells.iter().enumerate() {
            let is_destination = self.moves.iter().any(|it| it.destination == cell_index);
            if (cell.first_epoch() != FIRST_EPOCH && !is_destination)
                || cell.list_epoch_members(cell.first_epoch()).is_none()
            {
                let reason = format!(
                    "they and the moves do not lead cell {cell_index} to epoch {}",
                    cell.epoch
                );
                return Err(InputError::new("replacements", reason));
            }
        }
        let replacements = self
            .cells
            .iter()
            .flat_map(|cell| cell.replacements.iter().zip(std::iter::repeat(cell)));
        for (Replacement { retired, .. }, cell) in replacements {
            let is_same = |member: &&Member| {
                member.id == retired.id || member.public_key == retired.public_key
            };
            // Links may have admitted one identity to two cells.
            let use_count = match self.is_chained {
                true => cell.list_members_since(FIRST_EPOCH).filter(is_same).count(),
                false => self.list_all_members().filter(is_same).count(),
            };
            if use_count > 1 {
                let reason = format!("the id or key of retired node {} is used again", retired.id);
                return Err(InputError::new("replacements", reason));
            }
        }
        Ok(())
    }

    fn list_all_members(&self) -> impl Iterator<Item = &Member> {
        self.list_cells().flat_map(|cell| cell.list_members_since(FIRST_EPOCH))
    }
}
