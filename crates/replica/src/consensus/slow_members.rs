//! Finds the members that are far slower than the others, and the share of clients that should avoid each.
//!
//! Every node compares the same reports, so all reach about the same result, the slow one included.
//! A member's round trip is the one that its peers measure, since a starved node cannot time itself.
//! `journal/slow-nodes.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use freshledger_wire::{AvoidedShares, SlowCause, SlowMember};

use super::Consensus;
use super::assessment::{
    Assessment, BALANCE_MARGIN_MICROS, Balance, Delays, QueueWaits, sum_load_waits,
};
use super::delays::{DelayMeter, DelayReport, ServiceDelays};
use super::quorum_delay::compute_quorum_delay;
use super::tuning::ELECTION_TICKS;

/// A member takes part in the comparison for this long after its last report has arrived.
const REPORT_TIMEOUT_TICKS: u64 = 2 * ELECTION_TICKS;

/// Fewer requests in a report do not show that the load is uneven.
const BALANCE_REQUEST_COUNT_MIN: u64 = 20;

/// Returns the lower and the upper median of `values`.
fn find_medians(values: impl Iterator<Item = u32>) -> [u32; 2] {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    [values.len().saturating_sub(1) / 2, values.len() / 2]
        .map(|index| values.get(index).copied().unwrap_or(0))
}

/// How long a read or a restore waits for its admission, by the members' last reports.
#[derive(Debug, Default)]
pub struct MemberQueueWaits {
    /// At this node.
    pub own: Duration,
    /// At each other member that reports and is not slow.
    pub peers: Vec<(NodeId, Duration)>,
}

#[derive(Debug, Default)]
pub(super) struct SlowMembers {
    /// Each member's last report, and the tick of its arrival.
    reports: BTreeMap<NodeId, (u64, DelayReport)>,
    assessments: BTreeMap<NodeId, Assessment>,
    /// Whether the runtime has yet to take the result of the last comparison.
    has_new_result: bool,
    pub(super) quorum_delay: Duration,
}

impl SlowMembers {
    pub(super) fn record_report(&mut self, member: NodeId, report: DelayReport, tick: u64) {
        self.reports.insert(member, (tick, report));
    }

    fn collect_delays(&self, member: NodeId, report: &DelayReport) -> Delays {
        let entries = self.reports.values().flat_map(|(_, report)| &report.round_trip_micros);
        let round_trips = entries.filter(|(peer, _)| *peer == member).map(|(_, micros)| *micros);
        // A slow observer measures a long round trip to everyone.
        let [round_trip, _] = find_medians(round_trips);
        std::array::from_fn(|index| report.local_micros.get(index).copied().unwrap_or(round_trip))
    }

    /// Must be called once in a heartbeat interval.
    pub(super) fn compare_members(&mut self, tick: u64) {
        self.has_new_result = true;
        self.reports.retain(|_, (report_tick, _)| tick < *report_tick + REPORT_TIMEOUT_TICKS);
        let members: BTreeMap<_, _> = (self.reports.iter())
            .map(|(&member, (_, report))| (member, self.collect_delays(member, report)))
            .filter(|_| self.reports.len() >= QUORUM)
            .collect();
        if !members.keys().eq(self.assessments.keys()) {
            self.assessments.values_mut().for_each(Assessment::delay_slowness);
        }
        // A member without a report is down, and that needs no share.
        self.assessments.retain(|member, _| members.contains_key(member));
        for (&member, delays) in &members {
            let medians = std::array::from_fn(|index| {
                let others = members.iter().filter(|(other, _)| **other != member);
                let [lower, upper] = find_medians(others.map(|(_, delays)| delays[index]));
                lower.midpoint(upper)
            });
            // An overload reaches the members' quantiles one after another.
            let is_network_busy = self
                .reports
                .iter()
                .any(|(other, (_, report))| *other != member && report.is_congested);
            let others = self.reports.iter().filter(|(other, _)| **other != member);
            let [lower, upper] = find_medians(others.map(|(_, (_, report))| report.queue_micros));
            let queue_waits = QueueWaits {
                member: self.reports[&member].1.queue_micros,
                others: lower.midpoint(upper),
            };
            let balance = self.assess_balance(member, &members);
            let assessment = self.assessments.entry(member).or_default();
            assessment.record_balance(balance);
            assessment.record_comparison(delays, &medians, queue_waits, is_network_busy);
        }
    }

    fn update_quorum_delay(&mut self, delays: &DelayMeter) {
        let reports =
            Vec::from_iter(self.reports.iter().map(|(&node, (_, report))| (node, report)));
        let round_trips = self.reports.keys().filter_map(|member| delays.find_round_trip(*member));
        let longest_micros = round_trips.max().unwrap_or(0);
        self.quorum_delay = compute_quorum_delay(self.quorum_delay, &reports, longest_micros);
    }

    fn assess_balance(&self, member: NodeId, members: &BTreeMap<NodeId, Delays>) -> Balance {
        let get_count = |node: NodeId| u64::from(self.reports[&node].1.request_count);
        let get_wait = |node: NodeId| sum_load_waits(&members[&node]);
        let mean = members.keys().map(|node| get_count(*node)).sum::<u64>() / members.len() as u64;
        let is_better = |other: NodeId| {
            get_count(other) < mean - mean / 4
                && get_wait(other) * 5 / 4 + BALANCE_MARGIN_MICROS < get_wait(member)
                && self.assessments.get(&other).is_some_and(|it| it.get_percent() == 0)
        };
        let get_cpu_wait = |node: NodeId| u64::from(members[&node][SlowCause::Cpu as usize]);
        let has_more_cpu =
            |other: NodeId| 3 * get_cpu_wait(other) + BALANCE_MARGIN_MICROS < get_cpu_wait(member);
        let list_others = || members.keys().copied().filter(|other| *other != member);
        if mean < BALANCE_REQUEST_COUNT_MIN {
            Balance::Even
        } else if get_count(member) > mean - mean / 4 && list_others().all(has_more_cpu) {
            Balance::CpuShortage
        } else if get_count(member) > mean + mean / 4 && list_others().any(is_better) {
            Balance::ExcessRequests
        } else {
            Balance::Even
        }
    }

    pub(super) fn is_slow(&self, member: NodeId) -> bool {
        self.assessments.get(&member).is_some_and(|assessment| assessment.is_slow)
    }

    /// Returns the present value of the delay by which `member` was last an outlier.
    pub(super) fn get_delay(&self, member: NodeId) -> Duration {
        Duration::from_micros(self.assessments.get(&member).map_or(0, |it| it.delay_micros).into())
    }

    /// Returns whether the shards of `member` would commit sooner under another leader. If no
    /// majority can do without its slow syncs, they would delay the election and every commit alike.
    pub(super) fn should_hand_over(&self, member: NodeId) -> bool {
        let fast_count = self.reports.keys().filter(|other| !self.is_slow(**other)).count();
        self.assessments.get(&member).is_some_and(|assessment| {
            assessment.is_slow && (assessment.cause != SlowCause::DiskSync || fast_count >= QUORUM)
        })
    }

    /// Returns how long the fastest majority of the reporting members takes for a WAL sync.
    pub(super) fn compute_majority_sync_delay(&self) -> Duration {
        let reports = self.reports.values().map(|(_, report)| report);
        let mut delays_micros =
            Vec::from_iter(reports.map(|it| it.local_micros[SlowCause::DiskSync as usize]));
        delays_micros.sort_unstable();
        Duration::from_micros(delays_micros.get(QUORUM - 1).copied().unwrap_or(0).into())
    }

    pub(super) fn list_shares(&self) -> AvoidedShares {
        let shares = self.assessments.iter().map(|(&node, it)| (node, it.get_percent()));
        AvoidedShares(shares.filter(|(_, percent)| *percent > 0).collect())
    }

    /// Returns the shares for new clients. Restores are few and matter most, so all of them avoid
    /// a slow member from a share of a quarter.
    pub(super) fn list_new_client_shares(&self) -> AvoidedShares {
        let mut shares = self.list_shares();
        for (node, percent) in shares.0.iter_mut().filter(|(node, _)| self.is_slow(*node)) {
            *percent = self.assessments[node].compute_percent(4.0);
        }
        shares
    }

    pub(super) fn list_slow_members(&self) -> Vec<SlowMember> {
        let slow = self.assessments.iter().filter(|(_, assessment)| assessment.is_slow);
        slow.map(|(&node, assessment)| SlowMember {
            node,
            cause: assessment.cause,
            delay_ms: (assessment.delay_micros / 1_000).into(),
            avoided_percent: assessment.get_percent(),
        })
        .collect()
    }
}

impl Consensus {
    /// Measures the node's delays for the heartbeat of the present tick, and compares the members.
    pub(super) fn compare_delays(&mut self) {
        let context = &mut self.context;
        let (node, tick, now) = (context.node, context.tick, context.now.monotonic);
        let sync_ticks =
            context.wal.find_oldest_unsynced_tick().map_or(0, |since| tick - since - 1);
        let sync_age = context.tuning.tick_interval() * sync_ticks as u32;
        context.delays.record_fastest_round_trip(context.detector.get_round_trip(now));
        context.delays.record_heartbeat(tick, now, sync_age);
        let delay = context.delays.find_queueing_delay();
        context.outbox.pacer.update_interval(delay, context.tuning.host_node_count);
        let was_slow = context.slow_members.is_slow(node);
        // A node that lacks CPU looks healthy without clients, so only their return shows that it is not.
        if was_slow {
            context.delays.report_recent_cpu_wait();
        }
        context.slow_members.record_report(node, context.delays.report.clone(), tick);
        context.slow_members.compare_members(tick);
        context.slow_members.update_quorum_delay(&context.delays);
        match (was_slow, context.slow_members.assessments.get(&node).filter(|it| it.is_slow)) {
            (false, Some(Assessment { cause, delay_micros, .. })) => {
                tracing::warn!(cause = cause.get_name(), delay_micros, "slower than its peers");
            }
            (true, None) => tracing::info!("no longer slower than its peers"),
            _ => {}
        }
    }

    /// Returns the shares once after each heartbeat. Answer with [`Self::handle_service_delays`].
    pub fn poll_avoided_shares(&mut self) -> Option<AvoidedShares> {
        let members = &mut self.context.slow_members;
        std::mem::take(&mut members.has_new_result).then(|| match members.quorum_delay {
            Duration::ZERO => members.list_shares(),
            // Clients would wait for that member at the two others too, and overload them.
            _ => AvoidedShares::default(),
        })
    }

    /// Returns the round trip that every round and commit needs because one of only three live
    /// members has a long network delay, or else zero.
    pub fn get_quorum_delay(&self) -> Duration {
        self.context.slow_members.quorum_delay
    }

    /// Returns the waits in the members' queues.
    pub fn get_queue_waits(&self) -> MemberQueueWaits {
        let (context, members) = (&self.context, &self.context.slow_members);
        let get_wait = |report: &DelayReport| Duration::from_micros(report.queue_micros.into());
        let peers = members.reports.iter().filter(|(peer, _)| {
            **peer != context.node
                && !members.is_slow(**peer)
                && !context.detector.is_silent(**peer, context.tick)
        });
        let peers = peers.map(|(peer, (_, report))| (*peer, get_wait(report))).collect();
        MemberQueueWaits { own: get_wait(&context.delays.report), peers }
    }

    /// Takes the runtime's measurements for the next heartbeat.
    pub fn handle_service_delays(&mut self, delays: ServiceDelays) {
        self.context.pacer.record_thread_wait(delays.thread_wait);
        let cpu_wait = delays.thread_wait.saturating_sub(delays.wakeup_time);
        self.context.outbox.pacer.record_cpu_wait(cpu_wait);
        self.context.delays.record_service_delays(delays);
    }

    /// Returns a key that sorts the peer which is likely to answer first before the others: whether
    /// it is silent, whether it is slow, and its usual round trip in microseconds.
    pub fn rank_peer(&self, peer: NodeId) -> (bool, bool, u32) {
        let context = &self.context;
        (
            context.detector.is_silent(peer, context.tick),
            context.slow_members.is_slow(peer),
            context.delays.find_round_trip(peer).unwrap_or(u32::MAX),
        )
    }
}
