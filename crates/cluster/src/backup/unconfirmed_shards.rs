//! Finds the shards that a backup holds from before a [loss](crate::losses) was confirmed.

use freshledger_client::CertifiedHead;
use freshledger_protocol::{EpochStatement, Leaf, LeafContent};

use super::VerifiedBackup;
use crate::losses::Losses;
use crate::{ClusterDirectory, ClusterError};

/// The leaf by which the root key has activated the first epoch with only new members.
#[derive(Debug, Clone, Copy)]
pub(super) struct GenerationLeaf {
    index: u64,
    /// Whether the generation's manifest states an unconfirmed recovery, which only a confirmation ends.
    is_stated: bool,
}

/// Returns the last such leaf in `leaves`, which begin at `start_index`.
pub(super) fn find_generation_leaf(leaves: &[Leaf], start_index: u64) -> Option<GenerationLeaf> {
    let offset = leaves.iter().rposition(|leaf| {
        matches!(&leaf.content, LeafContent::Activation(_, signatures)
            if matches!(signatures[..], [(EpochStatement::ROOT_SIGNER, _)]))
    })?;
    let is_stated = leaves[..offset].last().is_some_and(|leaf| {
        matches!(&leaf.content, LeafContent::Epoch(it) if it.get_unverified().has_unconfirmed_recovery)
    });
    Some(GenerationLeaf { index: start_index + offset as u64, is_stated })
}

impl VerifiedBackup<'_> {
    /// Finds [`Self::get_unconfirmed_shards`], with the confirmations that `cluster` has recorded.
    pub fn find_unconfirmed_shards(
        &mut self,
        cluster: &ClusterDirectory,
    ) -> Result<(), ClusterError> {
        let losses = cluster.load_losses()?;
        for head in self.heads.heads() {
            if !self.is_confirmed(head, &losses)? {
                self.unconfirmed_shards.insert(head.shard);
            }
        }
        Ok(())
    }

    /// A head's own manifest counts, because that of a partial backup can be from after the confirmation.
    fn is_confirmed(&self, head: &CertifiedHead, losses: &Losses) -> Result<bool, ClusterError> {
        if head.manifest().has_unconfirmed_recovery {
            return Ok(false);
        }
        let leaf = self.shards[head.shard.index()].generation_leaf;
        let Some(GenerationLeaf { index, is_stated: false }) = leaf else { return Ok(true) };
        for confirmed in losses.list_confirmed_heads(head.shard).filter(|it| it.size > index) {
            if self.compute_log_root(head.shard, confirmed.size)? == Some(confirmed.log_root) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
