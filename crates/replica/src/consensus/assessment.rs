//! Turns the comparisons of one member with the others into the share of clients that avoid it.
//!
//! The share rises within 350 ms for an outlier and falls the more slowly the longer it was one, so
//! a short stall is soon forgotten and a flapping member stays avoided.

use freshledger_protocol::{AvoidedShares, SlowCause};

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
/// A member's own clients can cause this wait on its link. Such a delay must last for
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

/// A member's delays in microseconds, by the index of the [`SlowCause`].
pub(super) type Delays = [u32; SlowCause::ALL.len()];

/// Returns the delay above which a member is an outlier, given the `median` of the others. Under
/// load, the delays of healthy hosts differ by a factor of 2.
fn compute_threshold(cause: SlowCause, median: u32, is_slow: bool) -> f32 {
    let (factor, margin_micros) = match cause {
        // The wait falls as clients leave, and would otherwise settle just below the threshold.
        SlowCause::Cpu if is_slow => (1.5, 2_000.0),
        SlowCause::Cpu => (3.0, 6_000.0),
        SlowCause::RoundTrip => (3.0, 20_000.0),
        SlowCause::DiskSync | SlowCause::DiskRead => (3.0, 25_000.0),
        // The others retransmit too, for their peer's losses.
        SlowCause::PacketLoss => (1.0, 3_000.0),
    };
    factor * median as f32 + margin_micros
}

fn is_network(cause: SlowCause) -> bool {
    matches!(cause, SlowCause::PacketLoss | SlowCause::RoundTrip)
}

/// Returns the time that `cause` adds to the slower requests of a member with these `delays`.
fn estimate_wait(cause: SlowCause, delays: &Delays) -> u32 {
    // The delay of losses is a mean, and a few requests bear all of it.
    let factor = if cause == SlowCause::PacketLoss { 10 } else { 1 };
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
        (self.level.clamp(self.balance_level, 1.0) * f32::from(AvoidedShares::PERCENT_MAX)) as u8
    }

    pub(super) fn delay_slowness(&mut self) {
        self.outlier_count = -SETTLING_HEARTBEATS;
    }

    pub(super) fn record_balance(&mut self, is_overloaded: bool) {
        let step = if is_overloaded { BALANCE_STEP } else { -BALANCE_STEP / 4.0 };
        self.balance_level = (self.balance_level + step).clamp(0.0, 1.0);
    }

    /// Takes the member's `delays`, and the `medians` of the other members' delays. While
    /// `is_network_busy`, its network counts only after [`OVERLOAD_ONSET_HEARTBEATS`].
    pub(super) fn record_comparison(
        &mut self,
        delays: &Delays,
        medians: &Delays,
        is_network_busy: bool,
    ) {
        let excesses = SlowCause::ALL.map(|cause| {
            let threshold = compute_threshold(cause, medians[cause as usize], self.is_slow);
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
        let headroom = 1.0 - congestion as f32 / waits.fold(CONGESTED_MICROS, u32::max) as f32;
        let excess = outliers.map(|(_, excess)| *excess).fold(0.0, f32::max);
        if headroom <= 0.0 {
            self.level -= 1.0 / self.return_heartbeats - headroom.max(-1.0) / RETURN_HEARTBEATS_MIN;
            self.delay_slowness();
        } else if excess > 0.0 {
            if self.streak_count > REPORT_DELAY_HEARTBEATS || is_network(self.cause) {
                self.level += LEVEL_STEP * excess.min(headroom);
            }
            self.return_heartbeats =
                RETURN_HEARTBEATS_MAX.min(self.return_heartbeats + RETURN_FACTOR);
            let may_be_load =
                is_network(self.cause) && estimate_wait(self.cause, delays) < QUEUE_MICROS_MAX;
            let count_min = if may_be_load { LOADED_HEARTBEATS } else { SLOW_HEARTBEATS };
            self.outlier_count = count_min.min(self.outlier_count + 1);
            self.is_slow |= self.outlier_count == count_min && self.level >= SLOW_LEVEL;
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
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn congestion_of_another_member_hides_a_long_round_trip_only_at_first() {
        let mut assessment = Assessment::default();
        let percents = [0; 3].map(|_| {
            for _ in 0..19 {
                assessment.record_comparison(&[0, 0, 0, 0, 300_000], &[0, 0, 0, 0, 30_000], true);
            }
            assessment.get_percent()
        });
        assert_eq!((percents, assessment.is_slow), ([0, 100, 100], true));
    }
}
