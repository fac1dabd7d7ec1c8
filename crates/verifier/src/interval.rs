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
//! - below a quorum size that it had received by then, as [`crate::attested_sizes`] proves, or
//! - on that read's shard, and below that read's head.
//!
//! If this is true of every ordered pair in a set of witnesses, then the latest start precedes the
//! earliest of the reads' instants. All the witnesses held at that instant.
//!
//! Otherwise, repeat each *early* read, whose instant may precede a start. The client has by then
//! accepted a head above every start leaf, so the set passes unless a repeated read returns a new one.

use freshledger_protocol::Read;

use crate::evaluator::Witness;
use crate::{Certified, ReadResult};

/// Returns whether the interval of `witness` is proven to start before the instant of `result`.
fn starts_before(witness: &Witness<'_, Certified>, result: &ReadResult<Certified>) -> bool {
    let shard = witness.record.shard();
    witness.start_index.is_none_or(|start_index| match shard == result.shard() {
        true => start_index < result.size(),
        false => result.get_request_start().follows_leaf(shard, start_index),
    })
}

/// Lists the early reads of `witnesses`. If there is none, all of them held at one instant.
pub(crate) fn list_early_reads<'a>(
    witnesses: impl Iterator<Item = Witness<'a, Certified>> + Clone,
) -> impl Iterator<Item = &'a Read> {
    let others = witnesses.clone();
    witnesses
        .filter(move |witness| !others.clone().all(|other| starts_before(&other, witness.record)))
        .map(|witness| witness.record.read())
}
