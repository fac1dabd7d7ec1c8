//! Keeps the time that a restore or a recovery reports at or before every write that it may lack.
//!
//! A leaf's time bounds the lost writes only if its log has every earlier write. That is untrue after a
//! rollback, and from the start of a generation until the operator has repeated that generation's lost
//! writes, and confirmed it. A manifest states only some of those intervals, and not the sizes at which
//! they end. So the cluster directory records the reported times, and the heads at each confirmation.

use freshledger_proof::Hash;
use freshledger_protocol::limits::{CELL_SIZE, FIRST_EPOCH};
use freshledger_protocol::{Head, Manifest, ShardId, ShardMask, ShardMove};
use serde::{Deserialize, Serialize};

use crate::files::{is_present, read_toml, write_toml};
use crate::{ClusterDirectory, ClusterError};

const LOSSES_FILE: &str = "losses.toml";

/// The losses of the generations that this directory has started or confirmed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Losses {
    unconfirmed: Vec<UnconfirmedLoss>,
    /// The oldest come first.
    confirmed: Vec<ConfirmedHead>,
    /// A confirmation does not end these, because the earlier backups remain.
    #[serde(default)]
    rollbacks: Vec<Rollback>,
}

/// A recovery has found evidence of a rollback of `shard`.
#[derive(Debug, Serialize, Deserialize)]
struct Rollback {
    shard: u8,
    /// The first epoch with only the members of that recovery.
    end_epoch: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct UnconfirmedLoss {
    shard: u8,
    /// No lost write precedes this Unix time. It is `None` if none is known.
    time_ms: Option<u64>,
}

/// A prefix of a shard's log that has the repeated writes of every generation in it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ConfirmedHead {
    shard: u8,
    pub(crate) size: u64,
    pub(crate) log_root: Hash,
}

impl Losses {
    pub(crate) fn has_unconfirmed_loss(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    /// Sets the loss of each shard in `times_ms`. Such a time must cover the shard's earlier losses too.
    pub(crate) fn set_unconfirmed_losses(
        &mut self,
        times_ms: impl IntoIterator<Item = (ShardId, Option<u64>)>,
    ) {
        for (ShardId(shard), time_ms) in times_ms {
            self.unconfirmed.retain(|it| it.shard != shard);
            self.unconfirmed.push(UnconfirmedLoss { shard, time_ms });
        }
    }

    /// Records that `shards` may be rolled back before their epochs in `manifest`, which recovers them.
    pub(crate) fn add_rollbacks(&mut self, manifest: &Manifest, shards: ShardMask) {
        for cell in &manifest.cells {
            let build_rollback = |ShardId(shard)| Rollback { shard, end_epoch: cell.epoch.0 };
            self.rollbacks.extend((cell.shards & shards).iter().map(build_rollback));
        }
    }

    /// Returns whether `head` precedes the recovery from a rollback of its shard.
    pub(crate) fn may_be_rolled_back(&self, head: &Head) -> bool {
        self.rollbacks.iter().any(|it| it.shard == head.shard.0 && head.epoch.0 < it.end_epoch)
    }

    /// Ends every unconfirmed loss. `heads` must have been fetched after the last repeated write.
    pub(crate) fn confirm_losses(&mut self, heads: impl IntoIterator<Item = Head>) {
        self.unconfirmed.clear();
        self.confirmed.extend(heads.into_iter().map(|Head { shard, size, log_root, .. }| {
            ConfirmedHead { shard: shard.0, size, log_root }
        }));
    }

    /// Iterates over the heads of `shard` at each confirmation, the newest first.
    pub(crate) fn list_confirmed_heads(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = &ConfirmedHead> {
        self.confirmed.iter().rev().filter(move |it| it.shard == shard.0)
    }

    /// Lowers `last_leaf_ms` to a time that no write precedes which the log of `head` lacks. `manifest` is
    /// the newest one before the recovery.
    pub(crate) fn bound_loss_time(
        &self,
        manifest: &Manifest,
        head: &Head,
        last_leaf_ms: Option<u64>,
    ) -> Option<u64> {
        // A repeated write follows leaves that are later than the original one.
        if self.list_confirmed_heads(head.shard).next().is_some_and(|it| it.size > head.size) {
            return None;
        }
        // A generation takes one epoch for each member.
        let may_have_generation = head.epoch.0 >= FIRST_EPOCH.0 + CELL_SIZE as u64;
        match self.unconfirmed.iter().find(|it| it.shard == head.shard.0) {
            Some(loss) => loss.time_ms.min(last_leaf_ms),
            None if manifest.has_unconfirmed_recovery && may_have_generation => None,
            None => last_leaf_ms,
        }
    }
}

impl ClusterDirectory {
    pub(crate) fn load_losses(&self) -> Result<Losses, ClusterError> {
        let path = self.path.join(LOSSES_FILE);
        if is_present(&path)? { read_toml(&path) } else { Ok(Losses::default()) }
    }

    /// The caller holds the lock of the nodes.
    pub(crate) fn update_losses(
        &self,
        update: impl FnOnce(&mut Losses),
    ) -> Result<(), ClusterError> {
        let mut losses = self.load_losses()?;
        update(&mut losses);
        write_toml(&self.path.join(LOSSES_FILE), &losses)
    }
}

/// Returns the shards that may lack writes, if a rollback is proven of `fenced_shards`.
///
/// All shards of a cell share its disks, and nothing dates the rollback. So the result has every shard that
/// has been in a cell with one of `fenced_shards`.
pub(crate) fn find_rolled_back_shards(manifest: &Manifest, fenced_shards: ShardMask) -> ShardMask {
    let mut hosted_shards = Vec::from_iter(manifest.cells.iter().map(|cell| cell.shards));
    for &ShardMove { source, shards, .. } in &manifest.moves {
        hosted_shards[source] = hosted_shards[source] | shards;
    }
    hosted_shards.retain(|shards| !(*shards & fenced_shards).is_empty());
    hosted_shards.into_iter().fold(ShardMask::EMPTY, |all, shards| all | shards)
}
