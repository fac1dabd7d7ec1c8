//! Proves that witnesses from different reads all held at one instant.
//!
//! Each shard is linearizable: its leaves take effect one at a time, and a read returns a head that
//! was current at some instant between the sending of its nonce and its delivery. Call that the
//! read's instant. It lies within the call. Parallel reads have different instants in an unknown
//! order, even under one nonce and one certificate.
//!
//! A [`Witness`] held without interruption in the interval from its start leaf to its read's instant.
//! That interval starts before another read's instant if its start leaf is
//!
//! - below a head that the client had accepted before it sent that read's nonce, or
//! - below an anchor of that read's round, as [`crate::anchor`] proves, or
//! - below a quorum size that it had received by then, as [`crate::attested_sizes`] proves, or
//! - on that read's shard, and below that read's head.
//!
//! If this is true of every ordered pair in a set of witnesses, then the latest start precedes the
//! earliest of the reads' instants. All the witnesses held at that instant.
//!
//! Otherwise, repeat each *early* read, whose instant may precede a start. The client has by then
//! accepted a head above every start leaf, so the set passes unless a repeated read returns a new one.

use freshledger_protocol::{Read, ShardId};
use smallvec::SmallVec;

use crate::evaluator::Witness;

/// What is known about the instant at which a read's head was current.
pub trait ReadInstant {
    /// Returns the head's shard.
    fn get_shard(&self) -> ShardId;

    /// Returns the head's size.
    fn get_size(&self) -> u64;

    /// Returns whether leaf `leaf_index` of another `shard` is proven to precede the instant.
    fn follows_leaf(&self, shard: ShardId, leaf_index: u64) -> bool;
}

/// Lists the early reads of `witnesses`. If there is none, all of them held at one instant.
pub(crate) fn list_early_reads<'a, Proof: ReadInstant>(
    witnesses: &[Witness<'a, Proof>],
) -> Vec<&'a Read> {
    // A shard's leaves take effect in order, so only its latest start matters.
    let mut latest_starts = SmallVec::<[(ShardId, u64); 8]>::new();
    for witness in witnesses {
        let (shard, Some(index)) = (witness.record.proof.get_shard(), witness.start_index) else {
            continue;
        };
        match latest_starts.iter_mut().find(|(other, _)| *other == shard) {
            Some((_, latest_index)) => *latest_index = index.max(*latest_index),
            None => latest_starts.push((shard, index)),
        }
    }
    let follows_all_starts = |instant: &Proof| {
        latest_starts.iter().all(|&(shard, index)| match shard == instant.get_shard() {
            true => index < instant.get_size(),
            false => instant.follows_leaf(shard, index),
        })
    };
    let records = witnesses.iter().map(|witness| witness.record);
    records
        .filter(|record| !follows_all_starts(&record.proof))
        .map(|record| record.read())
        .collect()
}
