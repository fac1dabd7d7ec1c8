//! Keeps a history that a restore has discarded out of a partial backup.
//!
//! A shard that answers proves that it extends its head in the previous backup. A stale shard proves
//! nothing, and a restore since that head may have discarded it. A restore replaces every member, so
//! none has happened if a member of the head's manifest remains. Otherwise the head must be one at
//! which the last restore began, and which it recorded in the cluster directory.

use freshledger_client::{CertifiedHead, SavedHeads};
use freshledger_proof::Hash;
use freshledger_protocol::{Manifest, Member, PublicKey, ShardMask};
use serde::{Deserialize, Serialize};

use crate::files::{is_present, read_toml, write_toml};
use crate::{ClusterDirectory, ClusterError};

const RESTORED_HEADS_FILE: &str = "restored-heads.toml";

#[derive(Serialize, Deserialize)]
struct RestoredHeads {
    /// The keys of the members that the restore built.
    member_keys: Vec<PublicKey>,
    /// Indexed by shard.
    log_roots: Vec<Hash>,
}

fn list_member_keys(manifest: &Manifest) -> Vec<PublicKey> {
    manifest.members().map(|member| member.public_key).collect()
}

fn has_any_member(manifest: &Manifest, keys: &[PublicKey]) -> bool {
    manifest.members().any(|member| keys.contains(&member.public_key))
}

impl ClusterDirectory {
    /// Records that the members of `manifest` begin at `heads`.
    pub(super) fn save_restored_heads(
        &self,
        manifest: &Manifest,
        heads: &SavedHeads,
    ) -> Result<(), ClusterError> {
        let log_roots = heads.heads().iter().map(|head| head.log_root).collect();
        let record = RestoredHeads { member_keys: list_member_keys(manifest), log_roots };
        write_toml(&self.path.join(RESTORED_HEADS_FILE), &record)
    }

    /// Fails if a restore may have discarded the head of one of `stale_shards` in `heads`, whose
    /// manifest is the current one.
    pub(super) fn require_current_history(
        &self,
        heads: &SavedHeads,
        stale_shards: ShardMask,
    ) -> Result<(), ClusterError> {
        for head in heads.heads().iter().filter(|head| stale_shards.contains(head.shard)) {
            if !has_any_member(heads.manifest(), &list_member_keys(head.manifest()))
                && !self.is_restored_head(heads.manifest(), head)?
            {
                let reason = format!(
                    "shard {} is unavailable or fenced, and a restore may have discarded its head \
                     in this backup, which is unchanged; back up to the location that was \
                     restored, or repeat the command when every cell serves",
                    head.shard
                );
                return Err(ClusterError::Unavailable { reason });
            }
        }
        Ok(())
    }

    /// Returns whether the generation of `manifest` is known to have begun at `head`.
    fn is_restored_head(
        &self,
        manifest: &Manifest,
        head: &CertifiedHead,
    ) -> Result<bool, ClusterError> {
        Ok(self.load_restored_heads()?.is_some_and(|RestoredHeads { member_keys, log_roots }| {
            has_any_member(manifest, &member_keys)
                && log_roots.get(head.shard.index()) == Some(&head.log_root)
        }))
    }

    /// Returns whether the last restore is known to have built `member`.
    pub(crate) fn is_restored_member(&self, member: &Member) -> Result<bool, ClusterError> {
        Ok(self
            .load_restored_heads()?
            .is_some_and(|it| it.member_keys.contains(&member.public_key)))
    }

    fn load_restored_heads(&self) -> Result<Option<RestoredHeads>, ClusterError> {
        let path = self.path.join(RESTORED_HEADS_FILE);
        is_present(&path)?.then(|| read_toml(&path)).transpose()
    }
}
