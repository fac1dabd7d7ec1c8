//! A mergeable latency distribution in which a failure counts as infinite.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Buckets keep this many leading bits of a value, so a percentile is at most 0.8% too high.
const PRECISION_BITS: u32 = 8;

/// A sparse log-linear histogram of calls. A run keeps one for every interval of its timeline.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latencies {
    /// Completed calls, by the upper bound of their bucket in microseconds.
    buckets: BTreeMap<u64, u64>,
    pub(crate) failed_count: u64,
}

impl Latencies {
    /// Records a call's latency, or `None` for a call that failed.
    pub(crate) fn record_call(&mut self, latency: Option<Duration>) {
        let Some(latency) = latency else {
            self.failed_count += 1;
            return;
        };
        let micros = (latency.as_micros() as u64).max(1);
        let bucket_width = 1 << (micros.ilog2() + 1).saturating_sub(PRECISION_BITS);
        *self.buckets.entry(micros.next_multiple_of(bucket_width)).or_default() += 1;
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.failed_count += other.failed_count;
        for (micros, count) in &other.buckets {
            *self.buckets.entry(*micros).or_default() += count;
        }
    }

    pub(crate) fn count_completed(&self) -> u64 {
        self.buckets.values().sum()
    }

    /// Returns the `quantile` of all calls, or `None` if it is infinite or there was no call.
    pub(crate) fn compute_quantile_ms(&self, quantile: f64) -> Option<f64> {
        self.find_quantile_ms(quantile, self.count_completed() + self.failed_count)
    }

    /// Returns the `quantile` of the calls that completed.
    pub(crate) fn compute_completed_quantile_ms(&self, quantile: f64) -> Option<f64> {
        self.find_quantile_ms(quantile, self.count_completed())
    }

    fn compute_mean_ms(&self) -> Option<f64> {
        let total_micros: u64 = self.buckets.iter().map(|(micros, count)| micros * count).sum();
        total_micros.checked_div(self.count_completed()).map(|micros| micros as f64 / 1e3)
    }

    fn find_quantile_ms(&self, quantile: f64, call_count: u64) -> Option<f64> {
        let rank = (quantile * call_count as f64).ceil() as u64;
        let mut cumulative_count = 0;
        self.buckets.iter().find_map(|(micros, count)| {
            cumulative_count += count;
            (cumulative_count >= rank).then_some(*micros as f64 / 1e3)
        })
    }
}

#[derive(Debug, Clone, Default, Serialize)]
pub(crate) struct LatencyFigures {
    pub(crate) completed_count: u64,
    pub(crate) failed_count: u64,
    /// Of the completed calls.
    pub(crate) mean_ms: Option<f64>,
    pub(crate) p50_ms: Option<f64>,
    pub(crate) p90_ms: Option<f64>,
    pub(crate) p99_ms: Option<f64>,
    pub(crate) max_ms: Option<f64>,
}

impl From<&Latencies> for LatencyFigures {
    fn from(latencies: &Latencies) -> Self {
        Self {
            completed_count: latencies.count_completed(),
            failed_count: latencies.failed_count,
            mean_ms: latencies.compute_mean_ms(),
            p50_ms: latencies.compute_quantile_ms(0.5),
            p90_ms: latencies.compute_quantile_ms(0.9),
            p99_ms: latencies.compute_quantile_ms(0.99),
            max_ms: latencies.compute_quantile_ms(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_latencies(milliseconds: impl Iterator<Item = u64>) -> Latencies {
        let mut latencies = Latencies::default();
        milliseconds.for_each(|ms| latencies.record_call(Some(Duration::from_millis(ms))));
        latencies
    }

    #[test]
    fn quantiles_are_never_too_low_and_within_one_percent() {
        let latencies = build_latencies(1..=10_000);
        for (quantile, expected) in [(0.5, 5_000.0), (0.99, 9_900.0), (1.0, 10_000.0)] {
            let actual = latencies.compute_quantile_ms(quantile).unwrap();
            assert!((expected..expected * 1.01).contains(&actual), "{quantile}: {actual}");
        }
    }

    #[test]
    fn failures_count_as_infinite() {
        let mut latencies = build_latencies(std::iter::repeat_n(1, 99));
        latencies.record_call(None);
        assert_eq!(latencies.compute_quantile_ms(0.99), Some(1.0));
        assert_eq!(latencies.compute_quantile_ms(1.0), None);
        latencies.record_call(None);
        assert_eq!(latencies.compute_quantile_ms(0.99), None);
        assert_eq!(latencies.compute_completed_quantile_ms(0.99), Some(1.0));
    }

    #[test]
    fn merging_equals_recording_together() {
        let mut merged = build_latencies(1..700);
        merged.merge(&build_latencies(700..2_000));
        assert_eq!(merged, build_latencies(1..2_000));
    }
}
