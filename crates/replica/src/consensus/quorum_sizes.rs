//! Observes which sizes a quorum has applied, and exchanges signed statements of them.
//!
//! A leaf takes effect when a third replica applies it, not when the first does: until then, a
//! certificate may still lack it. So a node signs the third-highest of the commit positions that the
//! members have reported, never its own. A member reports only an active replica, and only reports of
//! one epoch are combined. A quorum size therefore implies what a certified head does about the past:
//! three members had applied it while active, and at least two of them if one member lies.
//!
//! Reports travel only in frames that are sent anyway. A missing or old one lowers the result, which
//! is always safe.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{NodeId, ShardId, SignedSizes, SizeStatement};
use freshledger_wire::{AvoidedShares, Greeting};

use super::Consensus;
use super::frame::{PeerMessage, SizeReport};
use crate::BrokenVariant;

/// The least time between two signatures. One takes 9 microseconds of the core's thread.
const SIGNATURE_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct SizeReports {
    /// The last report of each other member. It counts only in its epoch.
    received: BTreeMap<NodeId, SizeReport>,
    own: Option<SizeReport>,
    /// The tick at which each peer was sent `own`.
    sent_ticks: BTreeMap<NodeId, u64>,
    next_signature_time: Duration,
}

impl Consensus {
    /// Builds the frame for a new client connection, with the statement that covers the most leaves.
    pub fn build_greeting(&self) -> Greeting {
        let sizes = self.compute_quorum_sizes(&self.list_applied_sizes());
        let statements = self.iter_reports().map(|report| &report.statement);
        let statement = statements.max_by_key(|statement| {
            let pairs = statement.sizes.iter().zip(&sizes);
            pairs.map(|(signed, own)| u128::from(*signed.min(own))).sum::<u128>()
        });
        let mut shares = self.context.slow_members.list_new_client_shares();
        shares.0.extend(self.list_silent_peers().map(|peer| (peer, AvoidedShares::DOWN)));
        Greeting {
            statement: statement.cloned(),
            sizes,
            shares: Some(shares),
            has_complete_filter: None,
            learners: self.context.learners.find_advertised(),
            gateways: None,
        }
    }

    pub(super) fn handle_size_report(&mut self, from: NodeId, report: SizeReport) {
        let cell = &self.context.cell;
        if (report.epoch, report.statement.signer) == (cell.epoch, from)
            && cell.find_member(from).is_some()
            && [&report.applied_sizes, &report.statement.sizes].map(Vec::len)
                == [cell.shards.len(); 2]
        {
            self.record_lease_sizes(from, &report.applied_sizes);
            self.size_reports.received.insert(from, report);
        }
    }

    /// Adds the node's report to the frames that are due. A frame may be lost, so an unchanged
    /// report is repeated once in each tick.
    pub(super) fn attach_size_reports(&mut self) {
        if !self.context.outbox.has_due_frame() {
            return;
        }
        self.update_own_report();
        let (SizeReports { own, sent_ticks, .. }, tick) =
            (&mut self.size_reports, self.context.tick);
        self.context.outbox.extend_due_frames(|peer| {
            let report = own.as_ref().filter(|_| sent_ticks.insert(peer, tick) != Some(tick))?;
            Some(PeerMessage::SizeReport(Box::new(report.clone())))
        });
    }

    fn update_own_report(&mut self) {
        let applied_sizes = self.list_applied_sizes();
        let sizes = self.compute_quorum_sizes(&applied_sizes);
        let (context, reports) = (&mut self.context, &mut self.size_reports);
        let (epoch, now) = (context.cell.epoch, context.now.monotonic);
        let reusable = reports.own.as_ref().filter(|own| {
            own.epoch == epoch
                && (own.statement.sizes == sizes || now < reports.next_signature_time)
        });
        let statement = reusable.map(|own| own.statement.clone()).unwrap_or_else(|| {
            reports.next_signature_time = now + SIGNATURE_INTERVAL;
            context.counters.statement_count += 1;
            let (cluster_id, shards) = (context.root_key.to_cluster_id(), context.cell.shards);
            let statement = SizeStatement { cluster_id, epoch, shards, sizes: &sizes };
            let signature = context.signing_key.sign(&statement);
            SignedSizes { signer: context.node, sizes, signature }
        });
        let report = Some(SizeReport { epoch, applied_sizes, statement });
        if report != reports.own {
            reports.own = report;
            reports.sent_ticks.clear();
        }
    }

    fn iter_reports(&self) -> impl Iterator<Item = &SizeReport> {
        self.size_reports.received.values().filter(|report| report.epoch == self.context.cell.epoch)
    }

    fn list_applied_sizes(&self) -> Vec<u64> {
        let get_size = |shard: ShardId| match self.is_active(shard) {
            true => self.replicas.get(shard).applied_size(),
            false => 0,
        };
        self.context.cell.shards.iter().map(get_size).collect()
    }

    fn compute_quorum_sizes(&self, applied_sizes: &[u64]) -> Vec<u64> {
        if BrokenVariant::OwnSizesAsQuorumSizes.is_enabled() {
            return applied_sizes.to_vec();
        }
        let reports: Vec<_> = self.iter_reports().collect();
        let compute_size = |(index, &own_size): (usize, &u64)| {
            let mut sizes = [0; CELL_SIZE];
            sizes[0] = own_size;
            for (size, report) in sizes[1..].iter_mut().zip(&reports) {
                *size = report.applied_sizes[index];
            }
            sizes.sort_unstable();
            sizes[CELL_SIZE - QUORUM]
        };
        applied_sizes.iter().enumerate().map(compute_size).collect()
    }
}
