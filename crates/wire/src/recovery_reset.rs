//! The leaf that follows a loss of acknowledged writes before format version 5.
//!
//! The lost writes may include marks of the [account filter](freshledger_protocol::account_filter), or its
//! activation. So a reset lowers the stage `Complete`, and checks stop relying on the filter. From
//! then on the shard stores marks and requires permits. It does not raise a stage to `Required`,
//! which tells clients that all other shards store marks too.
//!
//! A reset travels like a change to the filter, so every client decodes its leaf.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::state::Key;
use freshledger_protocol::account_filter::build_filter_key;
use freshledger_protocol::{CredentialId, Head, ShardId, WriteBody, decode, encode};

use crate::filter_changes::{RESET_SECTION, build_filter_write, list_arguments};

const CHANGE_NAME: &str = "reset";

/// Bounds the heads of a history that release 0.3.0 discarded without new keys. The default bounds none.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct DiscardedHistory {
    epoch: u64,
    size: u64,
}

impl DiscardedHistory {
    /// Returns whether `head` may belong to that history.
    pub fn may_contain(self, head: &Head) -> bool {
        head.epoch.0 <= self.epoch && head.size <= self.size
    }

    fn merge_bounds(self, other: Self) -> Self {
        Self { epoch: self.epoch.max(other.epoch), size: self.size.max(other.size) }
    }
}

/// One reset of a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RecoveryReset {
    /// A random id. Only the first reset with it changes the stage.
    pub id: [u8; 16],
    /// The history that the recovery has discarded, if its extent is known.
    pub discarded: DiscardedHistory,
}

impl RecoveryReset {
    /// Returns the write of `resets` to `shard`, which needs [`CredentialId::RECOVERY`].
    pub fn build_write(shard: ShardId, shard_count: u8, resets: &[Self]) -> WriteBody {
        let ids = resets.iter().map(|it| format!("{CHANGE_NAME}:{}", hex::encode(encode(it))));
        build_filter_write(shard, shard_count, ids)
    }

    /// Lists the resets that `body` holds, if `credential` has sent it.
    pub fn list_resets(credential: CredentialId, body: &WriteBody) -> impl Iterator<Item = Self> {
        let body = (credential == CredentialId::RECOVERY).then_some(body);
        let arguments = body.into_iter().flat_map(list_arguments);
        arguments.filter_map(|(name, bytes)| decode(&bytes).ok().filter(|_| name == CHANGE_NAME))
    }
}

/// The state record of a shard's resets. A shard without any has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppliedResets {
    /// Their ids, in the order of the log.
    pub ids: Vec<[u8; 16]>,
    /// Covers all of their discarded histories.
    pub discarded: DiscardedHistory,
}

impl AppliedResets {
    /// Returns the state key of the record. No read covers it.
    pub fn compute_key() -> Key {
        build_filter_key(RESET_SECTION, &[])
    }

    /// Adds `reset`, and returns whether its id is new.
    pub fn add_reset(&mut self, reset: RecoveryReset) -> bool {
        self.discarded = self.discarded.merge_bounds(reset.discarded);
        let is_new = !self.ids.contains(&reset.id);
        self.ids.extend(is_new.then_some(reset.id));
        is_new
    }
}
