//! What a voter knows of its cell's spares, and its claims of empty ones.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::{Identity, NodeId, Signed, encode};

use super::message::LearnerMessage;
use crate::consensus::tuning::ELECTION_TICKS;
use crate::consensus::{Consensus, FrameError};

/// A spare can be promoted for this many ticks after its last report.
const REPORT_TICKS: u64 = 2 * ELECTION_TICKS;
/// A silent spare, or a claimed one that has yet to report, delays a further claim for this many.
const SILENCE_TICKS: u64 = 16 * ELECTION_TICKS;

/// A spare that the cell can promote: its host is enrolled, and its identity is unused.
#[derive(Debug, Clone)]
pub struct ReadySpare {
    /// The identity that a link would admit. The root key's signature is verified.
    pub identity: Signed<Identity>,
    /// For how long it has been ready.
    pub ready_for: Duration,
    /// The longest of its recent round trip to the members, its disk's sync and its wait for a CPU.
    pub delay: Duration,
}

struct SpareReport {
    identity: Signed<Identity>,
    /// `None` while it copies or lags.
    ready_for: Option<Duration>,
    delay: Duration,
    tick: u64,
}

#[derive(Default)]
pub(super) struct SparePool {
    reports: BTreeMap<NodeId, SpareReport>,
    /// The last attempt to claim each host.
    claims: BTreeMap<NodeId, Claim>,
}

#[derive(Clone, Copy)]
struct Claim {
    start_tick: u64,
    /// When the claim is sent again, unless it was answered.
    retry_tick: Option<u64>,
}

impl SparePool {
    pub(super) fn retain_spares(&mut self, tick: u64, may_follow: impl Fn(NodeId) -> bool) {
        self.reports.retain(|node, it| tick < it.tick + SILENCE_TICKS && may_follow(*node));
    }

    pub(super) fn list_spares(&self) -> impl Iterator<Item = NodeId> {
        self.reports.keys().copied()
    }

    pub(super) fn finish_claim(&mut self, node: NodeId) {
        self.claims.entry(node.to_host()).and_modify(|claim| claim.retry_tick = None);
    }

    fn list_pending_claims(&self, tick: u64) -> impl Iterator<Item = NodeId> {
        let claims = self.claims.iter().filter(move |(_, claim)| {
            claim.retry_tick.is_some() && tick < claim.start_tick + SILENCE_TICKS
        });
        claims.map(|(host, _)| *host)
    }
}

impl Consensus {
    /// Lists the spares that have recently reported that they are ready, in ascending order of id.
    pub fn list_ready_spares(&self) -> Vec<ReadySpare> {
        let reports = self.context.learners.spares.reports.iter().filter(|(node, report)| {
            self.context.tick < report.tick + REPORT_TICKS
                && self.may_follow(**node)
                && !self.has_seat(**node)
        });
        let spares = reports.filter_map(|(_, report)| {
            report.ready_for.map(|ready_for| ReadySpare {
                identity: report.identity.clone(),
                ready_for,
                delay: report.delay,
            })
        });
        spares.collect()
    }

    /// Returns whether any identity of the host of `node` is a member. The roster then admits no other.
    /// A host that has lost the keys of its seat runs as a spare with its next identity.
    fn has_seat(&self, node: NodeId) -> bool {
        self.context.cell.members.iter().any(|member| member.id.to_host() == node.to_host())
    }

    pub(super) fn handle_spare_report(
        &mut self,
        from: NodeId,
        identity: Signed<Identity>,
        ready_ms: Option<u64>,
        delay_micros: u64,
    ) -> Result<(), FrameError> {
        let (context, learners) = (&self.context, &self.context.learners);
        let is_known = learners.spares.reports.get(&from).is_some_and(|it| it.identity == identity);
        let is_valid = || {
            identity.verify(&context.root_key).is_ok_and(|it| {
                (it.cluster_id, it.member.id) == (context.root_key.to_cluster_id(), from)
            })
        };
        if learners.roster.is_learner(from) || !(is_known || is_valid()) {
            return Err(FrameError::UnexpectedMessage(from));
        }
        let ready_for = ready_ms.map(Duration::from_millis);
        let report = SpareReport {
            identity,
            ready_for,
            delay: Duration::from_micros(delay_micros),
            tick: context.tick,
        };
        self.context.learners.spares.reports.insert(from, report);
        self.context.learners.spares.finish_claim(from);
        Ok(())
    }

    /// Claims empty spares until the cell has `spare_count` spares.
    pub fn claim_spares(&mut self, spare_count: usize) {
        let tick = self.context.tick;
        let seated_count =
            self.context.learners.spares.list_spares().filter(|it| self.has_seat(*it)).count();
        let count_spares = |pool: &SparePool| {
            pool.reports.len() - seated_count + pool.list_pending_claims(tick).count()
        };
        while count_spares(&self.context.learners.spares) < spare_count
            && let Some(host) = self.choose_empty_spare()
        {
            tracing::info!(%host, "claiming an empty spare");
            let claim = Claim { start_tick: tick, retry_tick: Some(tick) };
            self.context.learners.spares.claims.insert(host, claim);
        }
        for host in Vec::from_iter(self.context.learners.spares.list_pending_claims(tick)) {
            let claim =
                self.context.learners.spares.claims.get_mut(&host).expect("it was just listed");
            if claim.retry_tick <= Some(tick) {
                claim.retry_tick = Some(tick + ELECTION_TICKS);
                self.send_claim(host);
            }
        }
    }

    /// Claims each absent host again that has been a member, since its disk may have lost the claim.
    /// The cell may need its vote, so this does not wait for a leader.
    pub(in crate::consensus) fn repeat_claims(&mut self) {
        let context = &self.context;
        let live_peers = self.peers.iter().copied().filter(|peer| !self.is_silent(*peer));
        let present = live_peers.chain(context.learners.spares.list_spares()).chain([context.node]);
        let present_hosts = Vec::from_iter(present.map(NodeId::to_host));
        let hosts = context.learners.roster.list_shared_spares().map(|it| it.host).filter(|host| {
            context.cell.find_member_of_any_epoch(*host).is_some() && !present_hosts.contains(host)
        });
        Vec::from_iter(hosts).into_iter().for_each(|host| self.send_claim(host));
    }

    fn send_claim(&mut self, host: NodeId) {
        let context = &mut self.context;
        let claim =
            LearnerMessage::Claim(context.cell_index as u32, context.manifest.clone().into());
        context.learners.outbox.send(host, claim);
    }

    /// Prefers an untried host, then a zone that answers, then the zone with the fewest nodes.
    fn choose_empty_spare(&self) -> Option<NodeId> {
        let context = &self.context;
        let (roster, pool) = (&context.learners.roster, &context.learners.spares);
        let spares = pool.list_spares().chain(pool.list_pending_claims(context.tick));
        let spares = Vec::from_iter(spares.filter_map(|node| roster.find_host(node)));
        let rank_zone = |zone: &str| {
            let members = context.cell.members.iter().filter(|member| member.zone == zone);
            let live_members =
                members.clone().filter(|it| it.id == context.node || !self.is_silent(it.id));
            let live_count = live_members.count()
                + spares.iter().filter(|spare| spare.location.zone == zone).count();
            (live_count == 0 && members.count() > 0, live_count)
        };
        let start_tick = |host| pool.claims.get(&host).map(|claim: &Claim| claim.start_tick);
        let candidates = roster.list_shared_spares().filter(|it| {
            // A host that was ever a member belongs to this cell already.
            context.cell.find_member_of_any_epoch(it.host).is_none()
                && !pool.reports.contains_key(&it.host)
                && start_tick(it.host).is_none_or(|tick| context.tick >= tick + SILENCE_TICKS)
        });
        // The hash makes cells that lose a zone together ask different hosts.
        let best = candidates.min_by_key(|it| {
            let order = hash_leaf(&encode(&(context.cell_index, it.host)));
            (start_tick(it.host), rank_zone(&it.zone), order)
        });
        best.map(|enrollment| enrollment.host)
    }
}
