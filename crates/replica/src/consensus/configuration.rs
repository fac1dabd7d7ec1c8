//! The sequence of voter configurations through which a shard passes.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Cell, Epoch, NodeId, ShardId};

use crate::ShardVersion;

/// An epoch leaf starts the joint configuration of `epoch - 1` and `epoch`, and the activation leaf
/// ends it. The derived order is the order in the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Configuration {
    pub(super) epoch: Epoch,
    pub(super) is_activated: bool,
}

impl Configuration {
    pub(super) fn from_version(version: &ShardVersion) -> Self {
        Self { epoch: version.head.epoch, is_activated: version.is_activated }
    }

    /// Returns the configuration in which exactly the members of `cell` vote and sign.
    pub(super) fn from_cell(cell: &Cell) -> Self {
        Self { epoch: cell.epoch, is_activated: true }
    }

    /// Returns the oldest epoch whose members vote.
    pub(super) fn oldest_epoch(self) -> Epoch {
        Epoch(self.epoch.0.saturating_sub((!self.is_activated).into()))
    }

    pub(super) fn compute_successor(self) -> Self {
        Self { epoch: self.oldest_epoch().next(), is_activated: !self.is_activated }
    }
}

/// Returns the voters of `shard` in `epoch`, or `None` if `cell` is older than that. A Raft group
/// never spans cells, so the shard's epochs in other cells have the nearest voters of this one.
pub(super) fn list_voters(cell: &Cell, shard: ShardId, epoch: Epoch) -> Option<Vec<NodeId>> {
    let epoch = if cell.shards.contains(shard) { epoch } else { epoch.min(cell.epoch) };
    let epoch = epoch.max(cell.first_epoch());
    Some(cell.list_epoch_members(epoch)?.iter().map(|member| member.id).collect())
}
