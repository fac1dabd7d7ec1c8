//! The [resets](RecoveryReset) that a replica must apply before it signs again.
//!
//! Two recoveries require one: a lossy branch of log recovery, and a start on other disks than
//! those that the node [has fenced](super::fence_record). The requirement is in the WAL before the
//! replica takes part in Raft, and in its recovery reports until its state holds the reset's id.
//! A recovering replica inherits it from every report.
//!
//! After a lossy branch, at most two members have not repeated log recovery. Every later quorum of
//! reports includes another one, which either passes on the requirement, or has applied the reset,
//! so that ReadIndex catch-up covers it. So no three members sign a head before the reset.
//!
//! A replica with a requirement votes, leads and forwards as usual. It proposes the resets itself
//! once it has caught up.
//!
//! Evidence within the bound of a discarded history fences nothing. So the requirement lasts until the
//! log is longer than that bound, and the replica repeats the last reset until then. Every head that
//! the cell certifies afterward can prove another rollback.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    Command, CredentialId, Head, RequestId, ShardId, ShardMask, Write, encode,
};
use freshledger_wire::{DiscardedHistory, RecoveryReset, ReplicaState};
use rand::RngExt;

use super::Consensus;
use super::configuration::Configuration;
use super::tuning::ELECTION_TICKS;
use crate::{HeadComparison, HeadConflict, VerifiedHead};

/// The repetitions of resets that a member proposes at once, for all of its shards.
const PADDING_LEAF_COUNT_MAX: u64 = 2_048;

/// A reset that a shard must apply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RequiredReset {
    pub(super) shard: ShardId,
    pub(super) reset: RecoveryReset,
    /// The certified head that the fenced disks lacked. Disks that lack it too are fenced again.
    pub(super) head: Option<Head>,
}

#[derive(Default)]
pub(super) struct Resets {
    pending: Vec<RequiredReset>,
    /// The shards in `pending`.
    shards: ShardMask,
    /// The heads in `pending` that the log is known to contain.
    found_heads: Vec<Head>,
    /// The head that the runtime is comparing with the log.
    compared_head: Option<Head>,
    /// After an error, no comparison starts before this tick.
    retry_tick: u64,
}

impl Resets {
    pub(super) fn list_pending(&self) -> &[RequiredReset] {
        &self.pending
    }

    fn find_uncompared_head(&self, shard: ShardId) -> Option<Head> {
        let mut heads = self.pending.iter().filter(|it| it.shard == shard).filter_map(|it| it.head);
        heads.find(|head| !self.found_heads.contains(head))
    }
}

/// All commands with the same `resets` and `padding_index` add one leaf, whichever member makes them.
pub(super) fn encode_reset_command(
    base: &Head,
    shard_count: u8,
    resets: &[RecoveryReset],
    padding_index: Option<u64>,
) -> Vec<u8> {
    let body = RecoveryReset::build_write(base.shard, shard_count, resets);
    let digest = hash_leaf(&encode(&(&body, padding_index)));
    let request_id = RequestId(*digest.first_chunk().expect("a digest has 32 bytes"));
    let request_id = request_id.with_expiry(0);
    let write = Write { request_id, base_size: base.size, if_version: None, actor: None, body };
    encode(&Command::Write(CredentialId::RECOVERY, write))
}

/// Returns the `padding_index` of `count` leaves that follow a log of `size`. Members of different
/// sizes share all but the first. That one has never been applied, so the log grows even if the others
/// are duplicates, as after the loss of an earlier batch's first part.
fn list_padding_indexes(size: u64, count: u64) -> impl Iterator<Item = u64> {
    (size..size + count).map(move |index| if index == size { u64::MAX - size } else { index })
}

impl Consensus {
    /// Returns whether `shard` has a pending reset. A fenced one never applies it, and signs nothing.
    pub(super) fn awaits_reset(&self, shard: ShardId) -> bool {
        self.resets.shards.contains(shard) && !self.get_fenced_shards().contains(shard)
    }

    /// Returns the shards with an applied or a pending reset.
    pub(super) fn get_reset_shards(&self) -> ShardMask {
        let applied = self.replicas.iter().filter(|it| !it.get_resets().ids.is_empty());
        applied.map(|replica| replica.shard()).chain(self.resets.shards.iter()).collect()
    }

    /// Adds those of `resets` that a hosted shard has not applied.
    pub(super) fn require_resets(&mut self, resets: impl IntoIterator<Item = RequiredReset>) {
        for required in resets {
            if self.is_pending(&required) && !self.resets.pending.contains(&required) {
                self.resets.pending.push(required);
                self.resets.shards.insert(required.shard);
                self.is_node_state_dirty = true;
            }
        }
    }

    /// Requires a reset that is appended after this instant, in place of earlier ones of its kind.
    pub(super) fn require_reset_after_loss(&mut self, shard: ShardId) {
        tracing::warn!(%shard, "recovering from three or more damaged disks; the account filter will be reset");
        let discarded = DiscardedHistory::default();
        self.resets.pending.retain(|it| it.shard != shard || it.reset.discarded != discarded);
        let reset = RecoveryReset { id: self.context.rng.random(), discarded };
        self.require_resets([RequiredReset { shard, reset, head: None }]);
    }

    pub(super) fn is_unapplied(&self, required: &RequiredReset) -> bool {
        let replica = self.replicas.find(required.shard);
        replica.is_some_and(|it| !it.get_resets().ids.contains(&required.reset.id))
    }

    fn is_pending(&self, required: &RequiredReset) -> bool {
        self.is_unapplied(required) || self.count_missing_leaves(required.shard) > 0
    }

    /// Returns how many leaves the log of `shard` needs to be longer than its discarded histories.
    fn count_missing_leaves(&self, shard: ShardId) -> u64 {
        let replica = self.replicas.find(shard);
        replica
            .map_or(0, |it| it.get_resets().discarded.count_missing_leaves(&it.get_applied_head()))
    }

    pub(super) fn remove_applied_resets(&mut self) {
        let mut pending = std::mem::take(&mut self.resets.pending);
        self.is_node_state_dirty |= pending.extract_if(.., |it| !self.is_pending(it)).count() > 0;
        self.resets.shards = pending.iter().map(|it| it.shard).collect();
        self.resets.pending = pending;
    }

    /// Returns the WAL's second trailer. It stays after the resets are applied, so that a program
    /// which would ignore their leaves refuses the WAL.
    pub(super) fn build_reset_trailer(&self) -> Option<Vec<RequiredReset>> {
        let has_applied = self.replicas.iter().any(|it| !it.get_resets().ids.is_empty());
        (has_applied || !self.resets.pending.is_empty()).then(|| self.resets.pending.clone())
    }

    /// Lists the unfenced shards with a pending reset whose replicas have caught up.
    fn list_caught_up_shards(&self) -> Vec<ShardId> {
        let shards = (self.resets.shards & self.context.cell.shards) - self.get_fenced_shards();
        let configuration = Configuration::from_cell(&self.context.cell);
        let is_caught_up = |shard: &ShardId| {
            let replica = self.replicas.get(*shard);
            replica.state() == ReplicaState::Active && replica.configuration() == configuration
        };
        shards.iter().filter(is_caught_up).collect()
    }

    /// Proposes nothing while a recorded head of any shard may still fence the cell.
    pub(super) fn propose_resets(&mut self) {
        let shards = self.list_caught_up_shards();
        let mut pending_shards = (self.resets.shards & self.context.cell.shards).iter();
        if shards.is_empty()
            || pending_shards.any(|shard| self.resets.find_uncompared_head(shard).is_some())
        {
            return;
        }
        // A fence of release 0.2.0 has no head, so these may be the old disks, and all evidence counts.
        let is_verified = !self.resets.found_heads.is_empty()
            || self.replicas.iter().any(|it| it.get_resets().discarded != Default::default());
        let select_bound = |reset: RecoveryReset| match is_verified {
            true => reset,
            false => RecoveryReset { discarded: DiscardedHistory::default(), ..reset },
        };
        let padding_count_max = PADDING_LEAF_COUNT_MAX / shards.len() as u64;
        for shard in shards {
            let pending = self.resets.pending.iter().filter(|it| it.shard == shard);
            let unapplied = pending.filter(|it| self.is_unapplied(it));
            let resets = BTreeSet::from_iter(unapplied.map(|it| select_bound(it.reset)));
            if !resets.is_empty() {
                self.propose_reset_leaf(shard, &Vec::from_iter(resets), None);
                continue;
            }
            let replica = self.replicas.get(shard);
            let (applied, size) = (replica.get_resets(), replica.applied_size());
            let Some(&id) = applied.ids.last() else { continue };
            let reset = RecoveryReset { id, discarded: applied.discarded };
            let count = self.count_missing_leaves(shard).min(padding_count_max);
            for index in list_padding_indexes(size, count) {
                self.propose_reset_leaf(shard, &[reset], Some(index));
            }
        }
    }

    fn propose_reset_leaf(
        &mut self,
        shard: ShardId,
        resets: &[RecoveryReset],
        padding_index: Option<u64>,
    ) {
        let base = self.replicas.get(shard).get_applied_head();
        let command = encode_reset_command(&base, self.context.shard_count, resets, padding_index);
        self.propose(shard, command);
    }

    /// See [`Node::poll_recorded_head`](crate::Node::poll_recorded_head).
    pub(crate) fn poll_recorded_head(&mut self) -> Option<HeadComparison> {
        let resets = &self.resets;
        if resets.pending.is_empty()
            || resets.compared_head.is_some()
            || self.context.tick < resets.retry_tick
        {
            return None;
        }
        let mut shards = self.list_caught_up_shards().into_iter();
        let head = shards.find_map(|shard| resets.find_uncompared_head(shard))?;
        self.resets.compared_head = Some(head);
        let applied = self.replicas.get(head.shard).get_applied_head();
        let (reported, discarded) = (VerifiedHead(head), DiscardedHistory::default());
        Some(HeadComparison { reported, applied, discarded })
    }

    /// See [`Node::handle_recorded_head`](crate::Node::handle_recorded_head).
    pub(crate) fn handle_recorded_head(&mut self, result: Result<Option<HeadConflict>, Refusal>) {
        let head = self.resets.compared_head.take();
        match result {
            Ok(Some(conflict)) => self.handle_head_conflict(conflict),
            Ok(None) => self.resets.found_heads.extend(head),
            Err(_) => self.resets.retry_tick = self.context.tick + ELECTION_TICKS,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_ends_after_the_first_part_of_a_batch_is_lost() {
        let expected_size = 10;
        let mut applied = BTreeSet::from_iter(list_padding_indexes(0, expected_size).skip(4));
        for _ in 0..expected_size {
            let size = applied.len() as u64;
            applied.extend(list_padding_indexes(size, expected_size - size));
        }
        assert_eq!(applied.len() as u64, expected_size);
    }
}
