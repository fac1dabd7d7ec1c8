//! The chains of parents that a call can have read, and the times by which it can have judged expiries.

use std::ops::RangeInclusive;

use freshledger_protocol::{ObjectStatus, UnixTime};

use super::Shard;
use crate::history::{History, Operation};
use crate::model::{ObjectId, ObjectState};

/// How far a node's clock may be ahead of the recording's. Scenarios step clocks by up to 3 s.
const CLOCK_LEAD_MS_MAX: u64 = 3_250;

/// A document and its ancestors, nearest first. In a cycle, the last one has a parent.
pub(super) type Chain = [(ObjectId, ObjectState)];

/// Returns the inherited status, or `None` for a cycle.
pub(super) fn find_status(chain: &Chain) -> Option<ObjectStatus> {
    let has_status = |status: &ObjectStatus| chain.iter().any(|(_, it)| it.status == *status);
    let status = [ObjectStatus::Deleted, ObjectStatus::Trashed].into_iter().find(has_status);
    chain.last()?.1.parent.is_none().then_some(status.unwrap_or(ObjectStatus::Active))
}

/// Returns the part of `chain` whose grants count: up to and including the first restricted document.
pub(super) fn select_granting_documents(chain: &Chain) -> &Chain {
    chain.split_inclusive(|(_, state)| state.is_restricted).next().unwrap_or_default()
}

/// Bounds the latest of the clocks of `operation`'s client, which is the recording's, and of its signers.
pub(super) fn compute_clock_times(
    history: &History,
    operation: &Operation,
) -> RangeInclusive<UnixTime> {
    let convert_time = |time_ns| (history.header.start_unix_ns + time_ns) / 1_000_000;
    UnixTime(convert_time(operation.start_ns))
        ..=UnixTime(convert_time(operation.end_ns) + CLOCK_LEAD_MS_MAX)
}

/// A call, with the shards that it may read.
#[derive(Clone, Copy)]
pub(super) struct CallContext<'a> {
    pub(super) history: &'a History,
    pub(super) shards: &'a [Shard<'a>],
    pub(super) operation: &'a Operation,
    /// The part of the call that is considered.
    pub(super) start_ns: u64,
    pub(super) end_ns: u64,
}

impl<'a> CallContext<'a> {
    pub(super) fn new(
        history: &'a History,
        shards: &'a [Shard<'a>],
        operation: &'a Operation,
    ) -> Self {
        Self { history, shards, operation, start_ns: operation.start_ns, end_ns: operation.end_ns }
    }

    /// Returns whether `object` can have satisfied `predicate` at one of `times` during the call.
    pub(super) fn is_state_possible(
        self,
        object: ObjectId,
        times: RangeInclusive<u64>,
        predicate: impl Fn(&ObjectState) -> bool,
    ) -> bool {
        let start_ns = self.start_ns.max(*times.start());
        let end_ns = self.end_ns.min(*times.end());
        let shard = &self.shards[self.history.header.compute_shard(object).index()];
        let mut revisions = shard.iter_current_revisions(object, start_ns..=end_ns);
        revisions.any(|(revision, _)| predicate(&revision.state))
    }

    /// Returns whether `predicate` holds for `chain` with ancestors that can each have been current
    /// at some time during the call.
    pub(super) fn is_chain_possible(
        self,
        chain: &Chain,
        predicate: &dyn Fn(&Chain) -> bool,
    ) -> bool {
        let (child, state) = chain[chain.len() - 1];
        let parent = state.parent.map(|index| ObjectId { index, ..child });
        let Some(parent) = parent.filter(|it| chain.iter().all(|(other, _)| other != it)) else {
            return predicate(chain);
        };
        self.is_state_possible(parent, 0..=u64::MAX, |state| {
            self.is_chain_possible(&[chain, &[(parent, *state)]].concat(), predicate)
        })
    }
}
