//! Turns the comparisons of one member with the others into the share of clients that avoid it.
//!
//! The share rises within 350 ms for an outlier and falls the more slowly the longer it was one, so
//! a short stall is soon forgotten and a flapping member stays avoided.

use freshledger_wire::{AvoidedShares, SlowCause};

use super::delays::CONGESTED_MICROS;

/// In one heartbeat, the level of a member at twice its threshold or more rises by this.
const LEVEL_STEP: f32 = 0.25;
/// When all members become slow together, their reports show it up to this much later than the first.
const REPORT_DELAY_HEARTBEATS: u32 = 3;
/// An overload has reached every member's quantiles after this long.
const OVERLOAD_ONSET_HEARTBEATS: u32 = 20;
/// A level above 1 delays the return of the first client.
const LEVEL_MAX: f32 = 1.25;
/// A member at this level counts as slow and leads no shard, once it has been an outlier for
/// [`SLOW_HEARTBEATS`]. It stays so until the level is 0.
const SLOW_LEVEL: f32 = 0.25;
const SLOW_HEARTBEATS: i32 = 8;
/// A member's own clients can cause this wait. On its link, such a delay must last for
/// [`LOADED_HEARTBEATS`] instead, in which they have left.
const QUEUE_MICROS_MAX: u32 = 70_000;
const LOADED_HEARTBEATS: i32 = 40;
/// Those begin this much later after the cell was congested, or a member failed or returned. The queues of
/// the members then drain at different times, and load must not move leaderships.
const SETTLING_HEARTBEATS: i32 = 30;
/// A level falls by 1 in this many heartbeats, plus [`RETURN_FACTOR`] for each one as an outlier.
const RETURN_HEARTBEATS_MIN: f32 = 20.0;
const RETURN_FACTOR: f32 = 4.0;
const RETURN_HEARTBEATS_MAX: f32 = 300.0;
/// It falls this much faster while the other members wait [`BALANCE_MARGIN_MICROS`] longer.
const NEEDED_RETURN_SPEED: f32 = 4.0;
/// A smaller difference of two members' waits does not show that moving clients would shorten them.
pub(super) const BALANCE_MARGIN_MICROS: u64 = 1_500;

/// In one heartbeat, the share that evens out the load rises by this, or falls by a quarter of it.
const BALANCE_STEP: f32 = 0.003;

/// In one heartbeat, the limit of a share changes by at most this.
const LIMIT_STEP: f32 = 0.05;

/// Whether some of a member's clients would wait less at the other members.
#[derive(Debug, Clone, Copy)]
pub(super) enum Balance {
    Even,
    /// It has a quarter more requests than the mean, and they wait a quarter longer than at a member
    /// that has a quarter fewer and that no client avoids.
    ExcessRequests,
    /// It waits over three times as long for a CPU as every other member, so a burst would build a
    /// queue. This ends once it has a quarter fewer requests than the mean.
    CpuShortage,
}

/// The wait for the window in microseconds: at one member, and the median of the others.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct QueueWaits {
    pub(super) member: u32,
    pub(super) others: u32,
}

/// A member's delays in microseconds, by the index of the [`SlowCause`].
pub(super) type Delays = [u32; SlowCause::ALL.len()];

/// Returns the delay above which a member is an outlier, given the `medians` of the others. Under
/// load, the delays of healthy hosts differ by a factor of 2.
fn compute_threshold(cause: SlowCause, medians: &Delays, is_slow: bool) -> f32 {
    let (factor, margin_micros) = match cause {
        // The wait falls as clients leave, and would otherwise settle just below the threshold.
        SlowCause::Cpu if is_slow => (1.5, 2_000.0),
        SlowCause::Cpu => (3.0, 6_000.0),
        SlowCause::RoundTrip => (3.0, 20_000.0),
        SlowCause::DiskSync | SlowCause::DiskRead => (3.0, 25_000.0),
        // The others retransmit too, for their peer's losses.
        SlowCause::PacketLoss => (1.0, 3_000.0),
    };
    // If all members wait for a CPU or a disk, chance decides whose pings or reads meet those waits.
    let common_wait = match cause {
        SlowCause::RoundTrip => medians[SlowCause::Cpu as usize],
        SlowCause::DiskRead => medians[SlowCause::DiskSync as usize],
        _ => 0,
    };
    (factor * medians[cause as usize] as f32).max(common_wait as f32) + margin_micros
}

fn is_network(cause: SlowCause) -> bool {
    matches!(cause, SlowCause::PacketLoss | SlowCause::RoundTrip)
}

/// Returns the time that `cause` adds to the slower requests of a member with these `delays`.
fn estimate_wait(cause: SlowCause, delays: &Delays) -> u32 {
    // The delay of losses is a mean, and a few requests bear all of it. Its rate includes empty
    // acknowledgements, which are never retransmitted, so a loss of 5% appears as 3.3%.
    let factor = if cause == SlowCause::PacketLoss { 15 } else { 1 };
    delays[cause as usize].saturating_mul(factor)
}

/// Returns the sum of the delays that grow with a member's load.
pub(super) fn sum_load_waits(delays: &Delays) -> u64 {
    [SlowCause::Cpu, SlowCause::RoundTrip].iter().map(|it| u64::from(delays[*it as usize])).sum()
}

/// The history of one member's comparisons.
#[derive(Debug, Clone, Copy)]
pub(super) struct Assessment {
    /// Up to 1, the share of its clients that should avoid it.
    level: f32,
    return_heartbeats: f32,
    /// The largest share that the other members can take. It does not affect [`Self::is_slow`].
    share_limit: f32,
    /// Whether its queue has lasted since the other members had queues too.
    has_backlog: bool,
    /// The share that should avoid it because it has more clients than others, which wait less.
    balance_level: f32,
    /// Its heartbeats as an outlier, less those since. It is negative after a disturbance of the cell.
    outlier_count: i32,
    /// Its consecutive heartbeats as an outlier.
    streak_count: u32,
    pub(super) is_slow: bool,
    /// The cause by which it was last an outlier, and the present delay of that cause.
    pub(super) cause: SlowCause,
    pub(super) delay_micros: u32,
}

impl Default for Assessment {
    fn default() -> Self {
        Self {
            level: 0.0,
            share_limit: 1.0,
            has_backlog: false,
            balance_level: 0.0,
            return_heartbeats: RETURN_HEARTBEATS_MIN,
            outlier_count: -SETTLING_HEARTBEATS,
            streak_count: 0,
            is_slow: false,
            cause: SlowCause::Cpu,
            delay_micros: 0,
        }
    }
}

impl Assessment {
    pub(super) fn get_percent(&self) -> u8 {
        self.compute_percent(1.0)
    }

    /// Returns `factor` times the share, within its limit.
    pub(super) fn compute_percent(&self, factor: f32) -> u8 {
        let share = self.share_limit.min(factor * self.level.max(self.balance_level));
        (share * f32::from(AvoidedShares::PERCENT_MAX)) as u8
    }

    pub(super) fn delay_slowness(&mut self) {
        self.outlier_count = -SETTLING_HEARTBEATS;
    }

    pub(super) fn record_balance(&mut self, balance: Balance) {
        let step = match balance {
            // An outlier's clients leave anyway, and return sooner.
            Balance::CpuShortage if self.level <= self.balance_level => 10.0 * BALANCE_STEP,
            Balance::CpuShortage | Balance::ExcessRequests => BALANCE_STEP,
            Balance::Even => -BALANCE_STEP / 4.0,
        };
        self.balance_level = (self.balance_level + step).clamp(0.0, 1.0);
    }

    /// Takes the member's `delays`, and the `medians` of the other members' delays. While
    /// `is_network_busy`, its network counts only after [`OVERLOAD_ONSET_HEARTBEATS`].
    pub(super) fn record_comparison(
        &mut self,
        delays: &Delays,
        medians: &Delays,
        queue_waits: QueueWaits,
        is_network_busy: bool,
    ) {
        let excesses = SlowCause::ALL.map(|cause| {
            let threshold = compute_threshold(cause, medians, self.is_slow);
            (cause, delays[cause as usize] as f32 / threshold - 1.0)
        });
        let is_outlier = excesses.iter().any(|(_, excess)| *excess > 0.0);
        self.streak_count = if is_outlier { self.streak_count.saturating_add(1) } else { 0 };
        let is_network_busy = is_network_busy && self.streak_count < OVERLOAD_ONSET_HEARTBEATS;
        let outliers = excesses
            .iter()
            .filter(|(cause, excess)| *excess > 0.0 && !(is_network(*cause) && is_network_busy));
        self.cause = outliers.clone().next().map_or(self.cause, |(cause, _)| *cause);
        self.delay_micros = delays[self.cause as usize];

        // Clients that leave must not wait longer at the other members than they did here.
        let waits = outliers.clone().map(|(cause, _)| estimate_wait(*cause, delays));
        let congestion =
            medians[SlowCause::Cpu as usize].max(medians[SlowCause::RoundTrip as usize]);
        let wait = waits.fold(CONGESTED_MICROS, u32::max) as f32;
        let headroom = 1.0 - congestion as f32 / wait;
        self.record_queue_waits(queue_waits, wait);
        let excess = outliers.map(|(_, excess)| *excess).fold(0.0, f32::max);
        if headroom <= 0.0 {
            self.level -= 1.0 / self.return_heartbeats - headroom.max(-1.0) / RETURN_HEARTBEATS_MIN;
            self.delay_slowness();
        } else if excess > 0.0 {
            let is_lasting = self.streak_count > REPORT_DELAY_HEARTBEATS;
            if is_lasting && self.cause == SlowCause::PacketLoss {
                // At any rate above the threshold, the p99 of its clients is a retransmission timeout.
                self.level += LEVEL_STEP * headroom;
            } else if self.is_slow || is_lasting || is_network(self.cause) {
                self.level += LEVEL_STEP * excess.min(headroom);
            }
            self.return_heartbeats =
                RETURN_HEARTBEATS_MAX.min(self.return_heartbeats + RETURN_FACTOR);
            self.count_outlier(estimate_wait(self.cause, delays));
        } else {
            let is_needed =
                sum_load_waits(medians) > sum_load_waits(delays) + BALANCE_MARGIN_MICROS;
            self.level -=
                if is_needed { NEEDED_RETURN_SPEED } else { 1.0 } / self.return_heartbeats;
            self.outlier_count -= self.outlier_count.signum();
        }
        self.level = self.level.clamp(0.0, LEVEL_MAX);
        if self.level == 0.0 {
            (self.is_slow, self.return_heartbeats) = (false, RETURN_HEARTBEATS_MIN);
            self.share_limit = 1.0;
        }
    }

    /// `added_micros` is the time that the member's other delays add to its requests.
    fn record_queue_waits(&mut self, QueueWaits { member, others }: QueueWaits, added_micros: f32) {
        let (own_wait, other_wait) = (added_micros + member as f32, others as f32);
        let limit_step = LIMIT_STEP * (own_wait - other_wait) / own_wait.max(other_wait);
        self.share_limit = (self.share_limit + limit_step).clamp(0.0, 1.0);
        self.has_backlog =
            member > CONGESTED_MICROS && (self.has_backlog || others > CONGESTED_MICROS);
    }

    /// Counts a heartbeat in which [`Self::cause`] adds `wait_micros` to the member's requests.
    fn count_outlier(&mut self, wait_micros: u32) {
        let may_be_load = wait_micros < QUEUE_MICROS_MAX && self.cause != SlowCause::DiskSync;
        if may_be_load && self.has_backlog {
            return self.delay_slowness();
        }
        let count_min =
            if may_be_load && is_network(self.cause) { LOADED_HEARTBEATS } else { SLOW_HEARTBEATS };
        self.outlier_count = count_min.min(self.outlier_count + 1);
        self.is_slow |= self.outlier_count == count_min && self.level >= SLOW_LEVEL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share and the slowness after 5 s of equal comparisons with each of `queue_waits`.
    fn assess_member(delays: Delays, medians: Delays, queue_waits: &[(u32, u32)]) -> (u8, bool) {
        let mut assessment = Assessment::default();
        for &(member, others) in queue_waits.iter().flat_map(|waits| [waits; 100]) {
            assessment.record_comparison(&delays, &medians, QueueWaits { member, others }, false);
        }
        (assessment.get_percent(), assessment.is_slow)
    }

    #[test]
    fn last_member_to_drain_its_queue_after_an_overload_is_not_slow() {
        let (overload, own_queue, no_queue) = ((500_000, 500_000), (500_000, 0), (0, 0));
        for (delays, queue_waits, is_slow) in [
            ([0, 0, 0, 0, 45_000], [overload, own_queue], false),
            ([38_000, 0, 0, 0, 0], [overload, own_queue], false),
            ([38_000, 0, 0, 0, 0], [overload, no_queue], true),
            ([38_000, 0, 0, 0, 0], [own_queue, own_queue], true),
            ([0, 0, 0, 0, 300_000], [overload, own_queue], true),
        ] {
            let result = assess_member(delays, [0; 5], &queue_waits);
            assert_eq!(result, (100, is_slow), "{delays:?} and {queue_waits:?}");
        }
    }

    #[test]
    fn round_trip_that_the_cpu_wait_of_all_members_explains_moves_no_client() {
        for (round_trip, expected) in [(34_000, (0, false)), (300_000, (100, true))] {
            let (delays, medians) = ([30_000, 0, 0, 0, round_trip], [30_000, 0, 0, 0, 2_000]);
            assert_eq!(assess_member(delays, medians, &[(0, 0)]), expected);
        }
    }

    #[test]
    fn congestion_of_another_member_hides_a_long_round_trip_only_at_first() {
        let mut assessment = Assessment::default();
        let percents = [0; 3].map(|_| {
            for _ in 0..19 {
                let (delays, medians) = ([0, 0, 0, 0, 300_000], [0, 0, 0, 0, 30_000]);
                assessment.record_comparison(&delays, &medians, QueueWaits::default(), true);
            }
            assessment.get_percent()
        });
        assert_eq!((percents, assessment.is_slow), ([0, 100, 100], true));
    }
}
