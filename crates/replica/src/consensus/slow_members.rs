//! Finds the members that are far slower than the others, and the share of clients that should avoid each.
//!
//! Every node compares the same reports, so all reach about the same result, the slow one included.
//! A member's round trip is the one that its peers measure, since a starved node cannot time itself.
//! `journal/slow-nodes.md` has the measurements.

use std::collections::BTreeMap;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{AvoidedShares, NodeId, SlowCause, SlowMember};

use super::Consensus;
use super::delays::{CONGESTED_MICROS, DelayReport, ServiceDelays};
use super::tuning::ELECTION_TICKS;

/// A member takes part in the comparison for this long after its last report has arrived.
const REPORT_TIMEOUT_TICKS: u64 = 2 * ELECTION_TICKS;
/// In one heartbeat, the level of a member at twice its threshold or more rises by this.
const LEVEL_STEP: f32 = 0.25;
/// A level above 1 delays the return of the first client.
const LEVEL_MAX: f32 = 1.25;
/// A member at this level counts as slow and leads no shard, once it has been an outlier for
/// [`SLOW_HEARTBEATS`]. It stays so until the level is 0.
const SLOW_LEVEL: f32 = 0.5;
const SLOW_HEARTBEATS: i32 = 8;
/// A member's own clients can queue this much on its link. Such a round trip must last for
/// [`LOADED_HEARTBEATS`] instead, in which they have left.
const QUEUE_MICROS_MAX: u32 = 100_000;
const LOADED_HEARTBEATS: i32 = 40;
/// Those begin this much later after the cell was congested, or a member failed or returned. The queues of
/// the members then drain at different times, and load must not move leaderships.
const SETTLING_HEARTBEATS: i32 = 30;
/// A level falls by 1 in this many heartbeats, plus [`RETURN_FACTOR`] for each one as an outlier.
const RETURN_HEARTBEATS_MIN: f32 = 20.0;
const RETURN_FACTOR: f32 = 4.0;
const RETURN_HEARTBEATS_MAX: f32 = 600.0;

/// A member's delays in microseconds, by the index of the [`SlowCause`].
type Delays = [u32; SlowCause::ALL.len()];

/// Returns the delay above which a member is an outlier, given the `median` of the others. Under
/// load, the delays of healthy hosts differ by a factor of 2.
fn compute_threshold(cause: SlowCause, median: u32) -> f32 {
    let (factor, margin_micros) = match cause {
        SlowCause::Cpu => (3.0, 6_000.0),
        SlowCause::RoundTrip => (3.0, 20_000.0),
        SlowCause::DiskSync | SlowCause::DiskRead => (3.0, 25_000.0),
        // The others retransmit too, for their peer's losses.
        SlowCause::PacketLoss => (1.5, 2_500.0),
    };
    factor * median as f32 + margin_micros
}

/// Returns the time that `cause` adds to the slower requests of a member with these `delays`.
fn estimate_wait(cause: SlowCause, delays: &Delays) -> u32 {
    // The delay of losses is a mean, and a few requests bear all of it.
    let factor = if cause == SlowCause::PacketLoss { 10 } else { 1 };
    delays[cause as usize].saturating_mul(factor)
}

/// Returns the lower and the upper median of `values`.
fn find_medians(values: impl Iterator<Item = u32>) -> [u32; 2] {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    [values.len().saturating_sub(1) / 2, values.len() / 2]
        .map(|index| values.get(index).copied().unwrap_or(0))
}

/// The history of one member's comparisons.
#[derive(Debug, Clone, Copy)]
struct Assessment {
    /// Up to 1, the share of its clients that should avoid it.
    level: f32,
    return_heartbeats: f32,
    /// Its heartbeats as an outlier, less those since. It is negative after a disturbance of the cell.
    outlier_count: i32,
    is_slow: bool,
    /// The cause by which it was last an outlier, and the present delay of that cause.
    cause: SlowCause,
    delay_micros: u32,
}

impl Default for Assessment {
    fn default() -> Self {
        Self {
            level: 0.0,
            return_heartbeats: RETURN_HEARTBEATS_MIN,
            outlier_count: -SETTLING_HEARTBEATS,
            is_slow: false,
            cause: SlowCause::Cpu,
            delay_micros: 0,
        }
    }
}

impl Assessment {
    fn get_percent(&self) -> u8 {
        (self.level.min(1.0) * f32::from(AvoidedShares::PERCENT_MAX)) as u8
    }

    /// Takes the member's `delays`, and the `medians` of the other members' delays. While
    /// `is_network_busy`, its network does not count.
    fn record_comparison(&mut self, delays: &Delays, medians: &Delays, is_network_busy: bool) {
        let excesses = SlowCause::ALL.map(|cause| {
            let threshold = compute_threshold(cause, medians[cause as usize]);
            (cause, delays[cause as usize] as f32 / threshold - 1.0)
        });
        let outliers = excesses.iter().filter(|(cause, excess)| {
            let is_network = matches!(cause, SlowCause::PacketLoss | SlowCause::RoundTrip);
            *excess > 0.0 && !(is_network && is_network_busy)
        });
        self.cause = outliers.clone().next().map_or(self.cause, |(cause, _)| *cause);
        self.delay_micros = delays[self.cause as usize];

        // Clients that leave must not wait longer at the other members than they did here.
        let waits = outliers.clone().map(|(cause, _)| estimate_wait(*cause, delays));
        let congestion =
            medians[SlowCause::Cpu as usize].max(medians[SlowCause::RoundTrip as usize]);
        let headroom = 1.0 - congestion as f32 / waits.fold(CONGESTED_MICROS, u32::max) as f32;
        let excess = outliers.map(|(_, excess)| *excess).fold(0.0, f32::max);
        if headroom <= 0.0 {
            self.level -= 1.0 / self.return_heartbeats - headroom.max(-1.0) / RETURN_HEARTBEATS_MIN;
            self.outlier_count = -SETTLING_HEARTBEATS;
        } else if excess > 0.0 {
            self.level += LEVEL_STEP * excess.min(headroom);
            self.return_heartbeats =
                RETURN_HEARTBEATS_MAX.min(self.return_heartbeats + RETURN_FACTOR);
            let may_be_load =
                self.cause == SlowCause::RoundTrip && self.delay_micros < QUEUE_MICROS_MAX;
            let count_min = if may_be_load { LOADED_HEARTBEATS } else { SLOW_HEARTBEATS };
            self.outlier_count = count_min.min(self.outlier_count + 1);
            self.is_slow |= self.outlier_count == count_min && self.level >= SLOW_LEVEL;
        } else {
            self.level -= 1.0 / self.return_heartbeats;
            self.outlier_count -= self.outlier_count.signum();
        }
        self.level = self.level.clamp(0.0, LEVEL_MAX);
        if self.level == 0.0 {
            (self.is_slow, self.return_heartbeats) = (false, RETURN_HEARTBEATS_MIN);
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct SlowMembers {
    /// Each member's last report, and the tick of its arrival.
    reports: BTreeMap<NodeId, (u64, DelayReport)>,
    assessments: BTreeMap<NodeId, Assessment>,
    /// Whether the runtime has yet to take the result of the last comparison.
    has_new_result: bool,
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
            self.assessments.values_mut().for_each(|it| it.outlier_count = -SETTLING_HEARTBEATS);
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
            let assessment = self.assessments.entry(member).or_default();
            assessment.record_comparison(delays, &medians, is_network_busy);
        }
    }

    pub(super) fn is_slow(&self, member: NodeId) -> bool {
        self.assessments.get(&member).is_some_and(|assessment| assessment.is_slow)
    }

    /// Returns whether the shards of `member` would commit sooner under another leader. If no
    /// majority can do without its slow syncs, they would delay the election and every commit alike.
    pub(super) fn should_hand_over(&self, member: NodeId) -> bool {
        let fast_count = self.reports.keys().filter(|other| !self.is_slow(**other)).count();
        self.assessments.get(&member).is_some_and(|assessment| {
            assessment.is_slow && (assessment.cause != SlowCause::DiskSync || fast_count >= QUORUM)
        })
    }

    pub(super) fn list_shares(&self) -> AvoidedShares {
        let shares = self.assessments.iter().map(|(&node, it)| (node, it.get_percent()));
        AvoidedShares(shares.filter(|(_, percent)| *percent > 0).collect())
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
        let was_slow = context.slow_members.is_slow(node);
        context.slow_members.record_report(node, context.delays.report.clone(), tick);
        context.slow_members.compare_members(tick);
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
        std::mem::take(&mut members.has_new_result).then(|| members.list_shares())
    }

    /// Takes the runtime's measurements for the next heartbeat.
    pub fn handle_service_delays(&mut self, delays: ServiceDelays) {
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
