//! The observer: it stands outside the system, never crashes, and checks every step.
//!
//! Linearizability needs no search, because the log is the witness. Order writes by leaf index and
//! place each read at its head's size. Results agree with that order if they equal the reference's.
//! The order respects real time if every head includes all heads accepted before its nonce was
//! sent, and if no leaf exists before its write was issued.

mod call_conditions;
mod chains;
mod clock_errors;
mod deadlines;
mod decision;
mod formats;
mod hierarchy;
mod history;
mod instants;
mod links;
mod listings;
mod losses;
mod positions;
mod reference;
mod required_roles;
mod send_times;
mod signatures;
mod stable_records;
mod true_leaf;
mod wall_clocks;
mod writes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use freshledger_protocol::wire::{ShardAnswer, ShardRequest};
use freshledger_protocol::{
    Certificate, EntryPosition, FormatVersion, Head, Leaf, LeafContent, NodeId, Nonce, ObjectKey,
    Outcome, Read, Rejection, ShardId, decode,
};
use freshledger_replica::certification::CommittedHead;
use freshledger_replica::{AppliedEntry, CommittedEntry};
use freshledger_verifier::ProvenRead;

pub use self::call_conditions::CANCELLATION_DELAY_MAX;
use self::call_conditions::CallConditions;
pub(crate) use self::call_conditions::{CallEnd, find_listed_link};
pub(crate) use self::chains::{find_new_parent, find_new_subgroup, remove_hints};
use self::deadlines::Deadlines;
pub(crate) use self::formats::check_entry_versions;
use self::history::ShardHistory;
pub(crate) use self::listings::ListedItem;
pub use self::listings::ListingQuery;
use self::true_leaf::LoggedWrite;
pub(crate) use self::wall_clocks::CheckTimes;
use self::wall_clocks::WallClocks;
use self::writes::Writes;
use crate::deployment::CREDENTIAL;
use crate::violation::{build_violation, check_property};
use crate::{Config, Counter, Statistics, Violation};

/// A position in the total order of all observed steps. It is finer than virtual time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timestamp(u64);

impl Timestamp {
    const NEVER: Self = Self(u64::MAX);
}

pub(crate) struct Observer {
    pub(crate) statistics: Statistics,
    pub(crate) deadlines: Deadlines,
    pub(crate) decisions: links::Decisions,
    window: u64,
    first_format_version: FormatVersion,
    now: Timestamp,
    shards: Vec<ShardHistory>,
    leaders: BTreeMap<(ShardId, u64), NodeId>,
    /// When a client sent each nonce.
    nonce_times: BTreeMap<[u8; 32], Timestamp>,
    writes: Writes,
    conditions: CallConditions,
    wall_clocks: WallClocks,
    /// See [`Self::record_role_end`].
    role_ends: BTreeMap<ObjectKey, Range<Duration>>,
}

impl Observer {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            statistics: Statistics::default(),
            deadlines: Deadlines::default(),
            decisions: Default::default(),
            window: config.window,
            first_format_version: config.format_version,
            now: Timestamp(0),
            shards: (0..config.shard_count).map(|_| ShardHistory::default()).collect(),
            leaders: BTreeMap::new(),
            nonce_times: BTreeMap::new(),
            writes: Writes::default(),
            conditions: CallConditions::default(),
            wall_clocks: WallClocks::default(),
            role_ends: BTreeMap::new(),
        }
    }

    pub(crate) fn take_timestamp(&mut self) -> Timestamp {
        self.now.0 += 1;
        self.now
    }

    pub(crate) fn list_committed_sizes(&self) -> Vec<u64> {
        self.shards.iter().map(ShardHistory::size).collect()
    }

    /// Returns the newest true head of `shard` whose size is at most `size_max`.
    pub(crate) fn find_committed_head(
        &self,
        shard: ShardId,
        size_max: u64,
    ) -> Option<CommittedHead> {
        self.shards[shard.index()].heads.range(..=size_max).next_back().map(|(_, head)| *head)
    }

    pub(crate) fn record_nonce(&mut self, process_id: u64, nonce: Nonce) -> Result<(), Violation> {
        self.wall_clocks.record_nonce(process_id, nonce);
        let now = self.take_timestamp();
        let previous = self.nonce_times.insert(nonce.0, now);
        check_property!(Freshness, previous.is_none(), "a client sent {nonce:?} twice");
        Ok(())
    }

    /// A gateway sends a round's nonce to each cell, and a replayed call can lead to it again.
    pub(crate) fn record_round_nonce(&mut self, nonce: Nonce) {
        let now = self.take_timestamp();
        self.nonce_times.entry(nonce.0).or_insert(now);
        self.wall_clocks.record_nonce(u64::MAX, nonce);
    }

    pub(crate) fn record_election(
        &mut self,
        node: NodeId,
        shard: ShardId,
        term: u64,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::Election, 1);
        let previous = self.leaders.insert((shard, term), node);
        check_property!(
            Agreement,
            previous.is_none(),
            "node {node} leads term {term} of shard {shard} after {previous:?}"
        );
        Ok(())
    }

    pub(crate) fn record_commit(
        &mut self,
        node: NodeId,
        shard: ShardId,
        entry: &CommittedEntry,
    ) -> Result<(), Violation> {
        self.shards[shard.index()].record_commit(node, entry)
    }

    /// Records that `node` applied an entry, after which its log holds `leaves`.
    pub(crate) fn record_apply(
        &mut self,
        node: NodeId,
        applied: &AppliedEntry,
        leaves: &[Bytes],
        now: Duration,
    ) -> Result<(), Violation> {
        let version = &applied.version;
        let shard = version.head.shard;
        let history = &mut self.shards[shard.index()];
        let is_first = history.record_head(node, version)?;
        if !is_first {
            return Ok(());
        }
        let mut logged_count = 0;
        for bytes in &leaves[history.leaves.len()..] {
            let leaf: Leaf = decode(bytes).expect("the state machine encoded the leaf");
            self.check_leaf_version(&leaf)?;
            self.deadlines.record_leaf(now, &leaf);
            self.decisions.record_leaf(&leaf)?;
            let is_from_generation = matches!(
                leaf.content,
                LeafContent::Write { credential, .. } if credential != CREDENTIAL.id
            );
            check_property!(
                Agreement,
                !is_from_generation || self.shards[shard.index()].loss.is_some(),
                "{leaf:?} has no client's credential, and shard {shard} has had no recovery"
            );
            if is_from_generation {
                self.shards[shard.index()].record_generation_write(&leaf);
                logged_count += 1;
            } else if let LeafContent::Write { write, outcome, .. } = &leaf.content {
                self.writes.record_leaf(write, *outcome)?;
                self.check_required_role(write, *outcome)?;
                let is_stale = *outcome == Outcome::Rejected(Rejection::StaleBase);
                self.statistics.add_count(Counter::StaleBaseWrite, is_stale.into());
                logged_count += 1;
                if !matches!(outcome, Outcome::Rejected(_)) {
                    let history = &self.shards[shard.index()];
                    let object =
                        history.find_object(&write.body.compute_object_key(), history.size());
                    let effect = object.compute_effect(&write.body);
                    self.deadlines.check_write(write, &effect, &leaf)?;
                    self.check_quiet_object(write, &effect, &leaf)?;
                }
            }
            self.shards[shard.index()].append_leaf(
                leaf.clone(),
                version.position.index,
                self.window,
            )?;
            if !is_from_generation {
                self.check_conditions(shard, &leaf)?;
                self.check_hierarchy(shard)?;
            }
        }
        let expired_count =
            applied.results.iter().filter(|result| result.leaf_index.is_none()).count();
        let duplicate_count = applied.results.len() - expired_count - logged_count;
        self.statistics.add_count(Counter::ExpiredWrite, expired_count as u64);
        self.statistics.add_count(Counter::DuplicateWrite, duplicate_count as u64);
        Ok(())
    }

    /// Checks that `head`, certified for a nonce sent at `sent_at`, is true and fresh.
    pub(crate) fn check_head(&self, sent_at: Timestamp, head: &Head) -> Result<(), Violation> {
        let Head { shard, size, .. } = *head;
        let history = &self.shards[shard.index()];
        check_property!(
            Consistency,
            history.heads.get(&size).map_or(size == 0, |expected| expected.head == *head),
            "{head:?} is not in the true history"
        );
        history.check_recovery(sent_at, head)?;
        self.check_freshness(sent_at, shard, size)
    }

    /// Checks that `size` includes every head of `shard` that a client accepted before `sent_at`.
    pub(crate) fn check_freshness(
        &self,
        sent_at: Timestamp,
        shard: ShardId,
        size: u64,
    ) -> Result<(), Violation> {
        let history = &self.shards[shard.index()];
        let accepted_size = history.find_accepted_size(sent_at);
        if size >= accepted_size {
            return Ok(());
        }
        let detail = format!(
            "shard {shard} was certified at size {size} after a client accepted size {accepted_size}"
        );
        let missed_leaves = history.leaves[size as usize..].iter();
        let mut missed_writes = missed_leaves
            .filter(|leaf| leaf.acknowledged_at < sent_at)
            .filter_map(|leaf| leaf.logged.as_ref());
        let is_revocation = |logged: &LoggedWrite| {
            logged.outcome == Outcome::Changed
                && logged.effect.as_ref().is_some_and(|effect| !effect.is_widening)
        };
        check_property!(Revocation, !missed_writes.clone().any(is_revocation), "{detail}");
        check_property!(Freshness, missed_writes.next().is_none(), "{detail}");
        Err(build_violation!(Linearizability, "{detail}"))
    }

    /// Checks a node's `answer` to `request`, which a client sent with `nonce`.
    pub(crate) fn check_answer(
        &mut self,
        nonce: Nonce,
        request: &ShardRequest,
        certificate: &Certificate,
        answer: &ShardAnswer,
    ) -> Result<(), Violation> {
        let (sent_at, Head { shard, size, .. }) = (self.nonce_times[&nonce.0], answer.head);
        self.check_head(sent_at, &answer.head)?;
        self.check_certificate(sent_at, certificate, &answer.head)?;
        self.wall_clocks.record_certificate(nonce, sent_at, certificate, shard);
        for (write, leaf_index) in request.writes.iter().zip(&answer.write_leaf_indexes) {
            let Some(leaf_index) = *leaf_index else { continue };
            let leaf = self.shards[shard.index()].leaves[..size as usize].get(leaf_index as usize);
            let logged = leaf.and_then(|leaf| leaf.logged.as_ref());
            check_property!(
                Durability,
                logged.is_some_and(|logged| logged.write == *write),
                "the log of size {size} lacks {write:?} at index {leaf_index}"
            );
        }
        Ok(())
    }

    pub(crate) fn record_acknowledgement(&mut self, shard: ShardId, leaf_index: u64) {
        self.statistics.add_count(Counter::AcknowledgedWrite, 1);
        self.record_acceptance(shard, leaf_index + 1);
        let leaf = &mut self.shards[shard.index()].leaves[leaf_index as usize];
        leaf.acknowledged_at = leaf.acknowledged_at.min(self.now);
    }

    pub(crate) fn record_acceptance(&mut self, shard: ShardId, size: u64) {
        let now = self.take_timestamp();
        let leaves = self.shards[shard.index()].leaves[..size as usize].iter_mut().rev();
        leaves
            .take_while(|leaf| leaf.accepted_at == Timestamp::NEVER)
            .for_each(|leaf| leaf.accepted_at = now);
    }

    pub(crate) fn check_read(&mut self, proven: &ProvenRead) -> Result<(), Violation> {
        self.statistics.add_count(Counter::ProvenRead, 1);
        let read = proven.read();
        let object = self.shards[proven.shard().index()].find_object(read.object(), proven.size());
        let is_covered = |entry: &EntryPosition| match read {
            Read::Header { .. } => false,
            Read::Entry { position, .. } => entry == position,
            Read::Access { position, .. } => {
                entry == position || *entry <= EntryPosition::LAST_INDIRECT
            }
            _ => unreachable!("applications do not send {read:?}"),
        };
        let expected = object.entries.iter().filter(|(position, _)| is_covered(position));
        let expected = expected.map(|(_, it)| (&it.principal, it.role, it.expires_at));
        let actual = proven.entries().iter().map(|it| (&it.principal, it.role, it.expires_at));
        let parent = proven.parent().map(|parent| &parent.document);
        check_property!(
            Linearizability,
            proven.status() == object.status
                && parent == object.parent.as_ref()
                && proven.header().is_some_and(|it| it.is_restricted()) == object.is_restricted
                && actual.eq(expected),
            "a read at size {} gave {:?}, {parent:?} and {:?}; expected {object:?}",
            proven.size(),
            proven.status(),
            proven.entries()
        );
        Ok(())
    }
}
