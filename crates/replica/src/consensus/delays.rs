//! Measures a node's own delays and its round trips to each peer, once in a heartbeat interval.
//!
//! Each figure is a quantile of the last [`SAMPLE_COUNT`] samples, so one stall changes none of them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::NodeId;
use freshledger_wire::SlowCause;
use freshledger_wire::schedule::ZONE_ROUND_TRIP_MAX;

/// A longer round trip or wait for a CPU indicates an overload.
pub(super) const CONGESTED_MICROS: u32 = 25_000;
/// 600 ms by default.
const SAMPLE_COUNT: usize = 12;
/// The stalls of a healthy host rarely reach this many consecutive samples.
const RELAPSE_SAMPLE_COUNT: usize = 3;
/// A pong is timed only if its ping is among this many newest ones.
const TIMED_PING_COUNT: usize = 64;
/// The estimate of a peer's distance rises by at most this with each pong, or 1.2 ms in a minute.
const DISTANCE_STEP: Duration = Duration::from_micros(1);
/// A longer wait for the window counts as this, so that no queue sends clients back to a hung disk.
const QUEUE_WAIT_MAX: Duration = Duration::from_secs(2);
/// The causes that a node measures itself: all that precede [`SlowCause::RoundTrip`].
const LOCAL_CAUSE_COUNT: usize = SlowCause::RoundTrip as usize;

/// What the runtime has measured outside the core since the previous heartbeat.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ServiceDelays {
    /// The mean wait of a certified request for a client thread, or the total wait of the core's
    /// thread for a CPU if that is longer.
    pub thread_wait: Duration,
    /// The part of `thread_wait` that an idle host would need too, to wake the core's thread so often.
    pub wakeup_time: Duration,
    /// The requests in that mean: those that were the only one of their connection.
    pub request_count: u32,
    /// The age of the oldest unfinished read of state pages.
    pub disk_read_age: Duration,
    /// The mean delay that retransmissions add to a TCP segment of a client.
    pub retransmission_delay: Duration,
    /// The reads and restores that now wait for the window.
    pub queued_count: u32,
    /// Those that the window has admitted after a wait.
    pub dequeued_count: u32,
}

/// One member's delays, in microseconds.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct DelayReport {
    /// By the index of the [`SlowCause`].
    pub(super) local_micros: [u32; LOCAL_CAUSE_COUNT],
    /// The part of the round trip to each peer that its distance does not explain.
    pub(super) round_trip_micros: Vec<(NodeId, u32)>,
    /// Whether even its fastest peer was late at one of the last two heartbeats. This shows an
    /// overload sooner than any quantile.
    pub(super) is_congested: bool,
    /// The sum of [`ServiceDelays::request_count`] over the samples.
    pub(super) request_count: u32,
    /// The wait of a read or a restore for the window, which keeps an overload out of the other delays.
    pub(super) queue_micros: u32,
}

#[derive(Debug, Default)]
struct Samples(VecDeque<u32>);

impl Samples {
    fn push(&mut self, sample: Duration) {
        self.push_value(sample.as_micros().try_into().unwrap_or(u32::MAX));
    }

    fn push_value(&mut self, value: u32) {
        self.0.truncate(SAMPLE_COUNT - 1);
        self.0.push_front(value);
    }

    /// Returns the value that `count` samples reach. Missing samples count as zero.
    fn find_reached_by(&self, count: usize) -> u32 {
        let mut sorted = [0; SAMPLE_COUNT];
        sorted.iter_mut().zip(&self.0).for_each(|(slot, sample)| *slot = *sample);
        sorted.sort_unstable();
        sorted[SAMPLE_COUNT - count]
    }

    fn sum_values(&self) -> u32 {
        self.0.iter().copied().fold(0, u32::saturating_add)
    }

    fn find_median(&self) -> u32 {
        self.find_reached_by(SAMPLE_COUNT / 2)
    }

    /// A node that is stopped for half of the time answers every second ping at once.
    fn find_upper_quartile(&self) -> u32 {
        self.find_reached_by(SAMPLE_COUNT / 4)
    }
}

#[derive(Debug, Default)]
struct PeerSamples {
    round_trips: Samples,
    /// The round trip without a queue.
    distance: Option<Duration>,
    /// The node's tick at the last pong.
    pong_tick: u64,
}

#[derive(Debug, Default)]
pub(super) struct DelayMeter {
    local: [Samples; LOCAL_CAUSE_COUNT],
    peers: BTreeMap<NodeId, PeerSamples>,
    fastest_round_trips: Samples,
    request_counts: Samples,
    queued_counts: Samples,
    dequeued_counts: Samples,
    /// The tick and the time of each recent ping, newest first.
    pings: VecDeque<(u64, Duration)>,
    /// Of the core's thread, since the previous heartbeat.
    longest_stall: Duration,
    service_delays: ServiceDelays,
    /// As of the last heartbeat.
    pub(super) report: DelayReport,
}

impl DelayMeter {
    /// Records a tick that came `lateness` after its deadline, and `gap` after the previous input.
    pub(super) fn record_tick(&mut self, lateness: Duration, gap: Duration) {
        // The stall began before the deadline. In an idle core, most of the gap is no stall.
        self.longest_stall = self.longest_stall.max(gap.min(3 * lateness));
    }

    pub(super) fn record_service_delays(&mut self, delays: ServiceDelays) {
        self.service_delays = delays;
    }

    /// Records the present round trip to the fastest peer, once for each heartbeat.
    pub(super) fn record_fastest_round_trip(&mut self, round_trip: Duration) {
        self.fastest_round_trips.push(round_trip);
    }

    /// Returns by how much the present `round_trip` to the fastest peer, or a lasting recent one, exceeds
    /// what the load of a healthy cell causes.
    pub(super) fn find_congestion(&self, round_trip: Duration) -> Duration {
        let recent = Duration::from_micros(self.fastest_round_trips.find_upper_quartile().into());
        round_trip
            .max(recent)
            .saturating_sub(Duration::from_micros(2 * u64::from(CONGESTED_MICROS)))
    }

    /// Returns the same excess for the recent pongs of the fastest peer that has lately sent any.
    pub(super) fn find_answered_congestion(&self) -> Duration {
        let newest_tick = self.peers.values().map(|samples| samples.pong_tick).max().unwrap_or(0);
        let peers =
            self.peers.values().filter(|it| it.pong_tick + TIMED_PING_COUNT as u64 > newest_tick);
        let micros = peers.map(|samples| samples.round_trips.find_upper_quartile()).min();
        Duration::from_micros(micros.unwrap_or(0).saturating_sub(2 * CONGESTED_MICROS).into())
    }

    /// Returns the part of the usual round trip to the fastest peer that its distance does not explain.
    pub(super) fn find_queueing_delay(&self) -> Duration {
        let distance = self.peers.values().filter_map(|samples| samples.distance).min();
        let round_trip = Duration::from_micros(self.fastest_round_trips.find_median().into());
        distance.map_or(Duration::ZERO, |distance| round_trip.saturating_sub(distance))
    }

    /// Records the ping of `tick`, and updates the report. `sync_age` is that of the oldest unsynced record.
    pub(super) fn record_heartbeat(&mut self, tick: u64, now: Duration, sync_age: Duration) {
        self.pings.truncate(TIMED_PING_COUNT - 1);
        self.pings.push_front((tick, now));
        let service @ ServiceDelays { thread_wait, disk_read_age, retransmission_delay, .. } =
            std::mem::take(&mut self.service_delays);
        self.request_counts.push_value(service.request_count);
        self.queued_counts.push_value(service.queued_count);
        self.dequeued_counts.push_value(service.dequeued_count);
        let cpu_wait = thread_wait.max(std::mem::take(&mut self.longest_stall));
        let delays = [cpu_wait, sync_age, disk_read_age, self.limit_loss(retransmission_delay)];
        self.local.iter_mut().zip(delays).for_each(|(samples, delay)| samples.push(delay));
        let round_trips = self.peers.iter().map(|(&peer, samples)| {
            let distance_micros = samples.distance.unwrap_or_default().as_micros() as u32;
            (peer, samples.round_trips.find_upper_quartile().saturating_sub(distance_micros))
        });
        self.report = DelayReport {
            local_micros: self.local.each_ref().map(Samples::find_median),
            round_trip_micros: round_trips.collect(),
            request_count: self.request_counts.sum_values(),
            queue_micros: self.estimate_queue_wait(now).as_micros() as u32,
            is_congested: self
                .fastest_round_trips
                .0
                .iter()
                .take(2)
                .any(|it| *it > CONGESTED_MICROS),
        };
    }

    /// A full link drops packets too. That is load, which the round trip already shows. So during
    /// congestion, `retransmission_delay` counts only up to its earlier median.
    fn limit_loss(&self, retransmission_delay: Duration) -> Duration {
        let find_median = |cause: SlowCause| self.local[cause as usize].find_median();
        let round_trip = self.fastest_round_trips.find_reached_by(2);
        if round_trip.saturating_sub(find_median(SlowCause::Cpu)) <= CONGESTED_MICROS {
            return retransmission_delay;
        }
        retransmission_delay.min(Duration::from_micros(find_median(SlowCause::PacketLoss).into()))
    }

    /// Divides the length of the queue by the rate at which requests have left it.
    fn estimate_queue_wait(&self, now: Duration) -> Duration {
        let start = self.pings.get(SAMPLE_COUNT).map_or(now, |(_, sent_at)| *sent_at);
        let total_wait = (now - start) * self.queued_counts.find_median();
        QUEUE_WAIT_MAX.min(total_wait / self.dequeued_counts.sum_values().max(1))
    }

    /// Raises the reported CPU wait to the one that the last [`RELAPSE_SAMPLE_COUNT`] samples reach.
    pub(super) fn report_recent_cpu_wait(&mut self) {
        let index = SlowCause::Cpu as usize;
        let recent = self.local[index].0.iter().take(RELAPSE_SAMPLE_COUNT).min();
        let reported = &mut self.report.local_micros[index];
        *reported = recent.copied().unwrap_or(0).max(*reported);
    }

    pub(super) fn record_pong(&mut self, peer: NodeId, ping_tick: u64, tick: u64, now: Duration) {
        let Some((_, sent_at)) = self.pings.iter().find(|(other, _)| *other == ping_tick) else {
            return;
        };
        let samples = self.peers.entry(peer).or_default();
        // After a pause, a peer answers all of its pings at once. That is one stall.
        if std::mem::replace(&mut samples.pong_tick, tick) != tick {
            samples.round_trips.push(now - *sent_at);
            let distance_max = samples.distance.map_or(Duration::MAX, |it| it + DISTANCE_STEP);
            samples.distance = Some((now - *sent_at).min(distance_max).min(ZONE_ROUND_TRIP_MAX));
        }
    }

    /// Returns how long syncs or reads have waited for the disk during half of the samples.
    pub(super) fn get_disk_wait_ms(&self) -> u64 {
        let get_delay = |cause: SlowCause| self.report.local_micros[cause as usize];
        (get_delay(SlowCause::DiskSync).max(get_delay(SlowCause::DiskRead)) / 1_000).into()
    }

    /// Returns the upper quartile of the whole round trip to `peer`, in microseconds.
    pub(super) fn find_round_trip(&self, peer: NodeId) -> Option<u32> {
        Some(self.peers.get(&peer)?.round_trips.find_upper_quartile())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the reported loss in ms after 1 s of each of `periods`: a round trip, a CPU wait and a loss.
    fn measure_loss(periods: &[[u64; 3]]) -> u32 {
        let mut meter = DelayMeter::default();
        for (period, tick) in periods.iter().flat_map(|period| [period; 20]).zip(0..) {
            let [round_trip, thread_wait, retransmission_delay] = period.map(Duration::from_millis);
            meter.record_fastest_round_trip(round_trip);
            meter.record_service_delays(ServiceDelays {
                thread_wait,
                retransmission_delay,
                ..ServiceDelays::default()
            });
            meter.record_heartbeat(tick, Duration::from_millis(50 * tick), Duration::ZERO);
        }
        meter.report.local_micros[SlowCause::PacketLoss as usize] / 1_000
    }

    #[test]
    fn congestion_hides_only_the_loss_that_begins_with_it() {
        assert_eq!(measure_loss(&[[1, 0, 0], [40, 0, 7]]), 0);
        assert_eq!(measure_loss(&[[1, 0, 7], [40, 0, 20]]), 7);
        assert_eq!(measure_loss(&[[1, 0, 7], [40, 0, 0]]), 0);
        assert_eq!(measure_loss(&[[1, 0, 0], [40, 30, 7]]), 7);
    }
}
