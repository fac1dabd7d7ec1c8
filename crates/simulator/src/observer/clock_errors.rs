//! Decides, from the hosts' true clock errors, when the documented assumption of an expiry has failed.

use std::time::Duration;

use freshledger_protocol::limits::{CLOCK_ERROR_MAX, QUORUM};

const SKEW_MS_MAX: u64 = CLOCK_ERROR_MAX.as_millis() as u64;

/// The lowest and the highest of some clock errors.
#[derive(Debug, Default, Clone, Copy)]
struct ErrorRange {
    lowest_ms: i64,
    highest_ms: i64,
}

impl ErrorRange {
    fn merge(self, other: Self) -> Self {
        Self {
            lowest_ms: self.lowest_ms.min(other.lowest_ms),
            highest_ms: self.highest_ms.max(other.highest_ms),
        }
    }

    fn exceeds_bound(self) -> bool {
        self.lowest_ms.abs_diff(self.highest_ms) > SKEW_MS_MAX
    }
}

/// The clocks from `time` until the next adjustment.
#[derive(Debug, Default, Clone, Copy)]
struct Adjustment {
    time: Duration,
    all: ErrorRange,
    /// Bounds the median of any five hosts.
    median: ErrorRange,
}

pub(crate) struct ClockErrors {
    adjustments: Vec<Adjustment>,
    /// When a cell that compares no clocks last added a leaf, after they had been beyond the bound.
    uncompared_at: Option<Duration>,
    /// When a node last reported that it accepts expiries.
    accepted_at: Duration,
}

impl Default for ClockErrors {
    fn default() -> Self {
        let adjustments = vec![Adjustment::default()];
        Self { adjustments, uncompared_at: None, accepted_at: Duration::ZERO }
    }
}

impl ClockErrors {
    /// Notes that the clocks have `errors_ms` from `time` on. `None` is a clock that runs fast.
    pub(crate) fn record_errors(&mut self, time: Duration, errors_ms: &[Option<i64>]) {
        let [mut ascending, mut descending] = [i64::MIN, i64::MAX]
            .map(|bound| Vec::from_iter(errors_ms.iter().map(|error| error.unwrap_or(bound))));
        ascending.sort_unstable();
        descending.sort_unstable_by(|left, right| right.cmp(left));
        let [all, median] = [0, QUORUM - 1]
            .map(|index| ErrorRange { lowest_ms: ascending[index], highest_ms: descending[index] });
        self.adjustments.push(Adjustment { time, all, median });
    }

    pub(crate) fn record_acceptance(&mut self, time: Duration) {
        self.accepted_at = time;
    }

    pub(super) fn record_uncompared_leaf(&mut self, time: Duration) {
        if exceeds_bound(&self.adjustments) {
            self.uncompared_at = Some(time);
        }
    }

    /// Returns whether an expiry that derives from a leaf of `sampled_at` or later may outlast a
    /// narrowing that began at `narrowing_start`.
    pub(super) fn may_extend_expiry(
        &self,
        sampled_at: Duration,
        narrowing_start: Duration,
    ) -> bool {
        let later_index = self.adjustments.partition_point(|it| it.time < sampled_at);
        let adjustments = &self.adjustments[later_index.saturating_sub(1)..];
        let is_undetected = narrowing_start <= self.accepted_at;
        self.uncompared_at >= Some(sampled_at)
            || is_undetected && exceeds_bound(adjustments) && has_median_lost_time(adjustments)
    }
}

fn exceeds_bound(adjustments: &[Adjustment]) -> bool {
    let ranges = adjustments.iter().map(|adjustment| adjustment.all);
    ranges.reduce(ErrorRange::merge).is_some_and(ErrorRange::exceeds_bound)
}

/// A median that stays within half of the bound of the true time does not count.
fn has_median_lost_time(adjustments: &[Adjustment]) -> bool {
    let mut highest_ms = i64::MIN;
    adjustments.iter().any(|Adjustment { median, .. }| {
        highest_ms = highest_ms.max(median.highest_ms);
        let error_ms = highest_ms.unsigned_abs().max(median.lowest_ms.unsigned_abs());
        median.lowest_ms < highest_ms && error_ms > SKEW_MS_MAX / 2
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies one of `steps_ms` each second. A narrowing begins after them, at 10 s.
    fn is_exempt(steps_ms: &[[i64; 5]], accepted_at_s: u64) -> bool {
        let mut errors = ClockErrors::default();
        for (time_s, errors_ms) in (0..).zip(steps_ms) {
            errors.record_errors(Duration::from_secs(time_s), &errors_ms.map(Some));
        }
        errors.record_acceptance(Duration::from_secs(accepted_at_s));
        errors.may_extend_expiry(Duration::from_millis(1_500), Duration::from_secs(10))
    }

    #[test]
    fn only_an_undetected_loss_of_the_median_beyond_the_bound_is_exempt() {
        let (right, slow) = ([0; 5], [-251, -251, -251, 0, 0]);
        assert!(is_exempt(&[right, right, slow], 10));
        assert!(!is_exempt(&[right, right, slow], 9));
        assert!(!is_exempt(&[right, slow, slow], 10));
        assert!(!is_exempt(&[right, slow, right], 10));
        assert!(!is_exempt(&[[9_000; 5], right, [-250; 5]], 10));
        assert!(!is_exempt(&[right, right, [-9_000, -9_000, 9_000, 0, 0]], 10));
    }
}
