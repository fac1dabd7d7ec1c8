//! How a new cell avoids a second seal, which a source appends if three lost disks held the first.
//!
//! The source's later entries reuse indexes and terms of the new cell's log, so Raft cannot tell the two
//! logs apart. A new member therefore copies a shard only on one of two grounds:
//!
//! - Three source members report the shard. None does so while it lacks a reset, and at most two have
//!   not repeated log recovery, so the source has lost nothing that it has yet to record.
//! - All five new members *accept* the seal that the source states together with its resets. A member does so
//!   only while its log holds no activation, and first discards its statements for any other seal.
//!   So no other seal has a committed activation, or can get one.
//!
//! Otherwise the member [defers](super::deferred_entries) the source's entries, and appends only its own leader's.

use std::collections::BTreeMap;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{NodeId, ShardId};

use super::destination::SILENCE_TICKS;
use crate::consensus::Consensus;
use crate::consensus::context::Context;
use crate::consensus::learners::{LearnerMessage, RootPrefix, SourceReport, truncate_root};

/// A report counts for this many election timeouts after its ping. Ticks would omit a pause of the process.
const REPORT_AGE_TIMEOUTS_MAX: u32 = 3;

/// The log root of the seal that each member has accepted for a shard, with the tick of that message.
pub(super) type AcceptedSeals = BTreeMap<(ShardId, NodeId), (RootPrefix, u64)>;

impl Context {
    /// Returns whether the node may take entries, snapshots and commit indexes of `shard` from its source.
    pub(in crate::consensus) fn can_copy_shard(&self, shard: ShardId) -> bool {
        let Some(incoming) = self.moves.incoming.iter().find(|it| it.shards.contains_key(&shard))
        else {
            return false;
        };
        let age_max = REPORT_AGE_TIMEOUTS_MAX * self.tuning.election_timeout;
        let has_shard = |report: &SourceReport| {
            report.commit_indexes.contains_key(&shard)
                && report.requested_at.compute_age(self.now) <= age_max
        };
        incoming.reports.values().filter(|(report, _)| has_shard(report)).count() >= QUORUM
            || self.is_seal_accepted(shard)
    }

    /// Returns whether all members have recently accepted the same seal of `shard`.
    fn is_seal_accepted(&self, shard: ShardId) -> bool {
        let own_root = self.find_accepted_root(shard, self.node);
        let mut members = self.cell.members.iter();
        own_root.is_some() && members.all(|it| self.find_accepted_root(shard, it.id) == own_root)
    }

    /// An acceptance expires, because its member may since have received an activation from a leader.
    fn find_accepted_root(&self, shard: ShardId, member: NodeId) -> Option<RootPrefix> {
        let (log_root, tick) = self.moves.accepted_seals.get(&(shard, member))?;
        (self.tick < tick + SILENCE_TICKS).then_some(*log_root)
    }
}

impl Consensus {
    /// Accepts the seal of `shard` with `log_root`. The replica's log must hold no activation.
    pub(super) fn accept_seal(&mut self, shard: ShardId, log_root: RootPrefix) {
        let Context { moves, node, tick, .. } = &mut self.context;
        if truncate_root(&self.replicas.get(shard).get_applied_root().1) != log_root {
            moves.statements.remove(&shard);
            moves.resets.remove(&shard);
        }
        if let Some(statements) = moves.unconfirmed.get_mut(&shard) {
            statements.retain(|_, statement| statement.seal.log_root == log_root);
        }
        moves.accepted_seals.insert((shard, *node), (log_root, *tick));
    }

    /// Tells the other members which seals this node accepts. Runs once in each heartbeat interval.
    pub(super) fn announce_accepted_seals(&mut self) {
        let context = &self.context;
        let roots = self.replicas.iter().filter_map(|replica| {
            let log_root = context.find_accepted_root(replica.shard(), context.node)?;
            (!replica.has_logged_activation(&context.cell)).then_some((replica.shard(), log_root))
        });
        let roots = BTreeMap::from_iter(roots);
        for member in Vec::from_iter(self.list_other_members().filter(|_| !roots.is_empty())) {
            self.context.learners.outbox.send(member, LearnerMessage::AcceptedSeals(roots.clone()));
        }
    }

    pub(in crate::consensus) fn handle_accepted_seals(
        &mut self,
        from: NodeId,
        roots: &BTreeMap<ShardId, RootPrefix>,
    ) {
        let Context { moves, tick, .. } = &mut self.context;
        let entries = roots.iter().map(|(&shard, &log_root)| ((shard, from), (log_root, *tick)));
        moves.accepted_seals.extend(entries);
    }
}
