//! Where the restores' time went, and what the slowest ones have in common.
//!
//! - `durations`: percentiles of each of [`PHASES`]. A phase that did not end is infinite.
//! - `ends`: of the time from a restore's schedule to the end of each phase.
//! - `mostly_ready_seconds`: the time from the start until 90% of the restores had ended.
//! - `all`, `slowest`: means over all restores, and over the slowest 1% and every failed one.
//! - `slowest_part`, `slowest_node`, `slowest_second`: the load machine, the serving node and the
//!   second of arrival whose share of the slowest restores most exceeds its share of all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::call_outcome::CallOutcome;
use crate::latencies::{Latencies, LatencyFigures};

/// Until the first request, from there to the last frame, and from there to the end.
pub(crate) const PHASES: [&str; 3] = ["connecting", "responses", "verifying"];

/// One restore.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RestoreSample {
    /// The index of the `--part` that ran it.
    pub(crate) part_index: u64,
    /// From the start of the run to its schedule.
    offset: Duration,
    /// From its schedule to the end of each phase. A phase that it never left ends with the call.
    ends: [Duration; 3],
    is_failed: bool,
    node_ids: Vec<u32>,
    request_count: f64,
    retry_count: f64,
    response_bytes: f64,
}

impl RestoreSample {
    pub(crate) fn new(run_start: Instant, call: &Range<Instant>, outcome: &CallOutcome) -> Self {
        let record = outcome.trace.as_ref().map(|(_, record)| record.clone()).unwrap_or_default();
        let is_failed = !outcome.errors.is_empty();
        let ends = [record.first_sent_at, record.last_received_at.filter(|_| !is_failed), None];
        Self {
            part_index: 0,
            offset: call.start - run_start,
            ends: ends.map(|end| end.unwrap_or(call.end) - call.start),
            is_failed,
            node_ids: record.nodes.iter().map(|traffic| traffic.node.0).collect(),
            request_count: record.nodes.iter().map(|traffic| traffic.request_count).sum(),
            retry_count: record.nodes.iter().map(|traffic| traffic.retry_count).sum(),
            response_bytes: record.nodes.iter().map(|traffic| traffic.response_bytes).sum(),
        }
    }

    fn get_duration(&self, phase_index: usize) -> Duration {
        let start = phase_index.checked_sub(1).map_or(Duration::ZERO, |index| self.ends[index]);
        self.ends[phase_index].saturating_sub(start)
    }

    fn has_finished(&self, phase_index: usize) -> bool {
        !self.is_failed || self.ends[phase_index] < self.ends[2]
    }
}

/// Means over some restores.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct RestoreMeans {
    pub(crate) restore_count: usize,
    pub(crate) phase_ms: [f64; 3],
    pub(crate) request_count: f64,
    pub(crate) retry_count: f64,
    pub(crate) response_bytes: f64,
}

impl RestoreMeans {
    fn new(samples: &[&RestoreSample]) -> Self {
        let compute_mean = |get_value: &dyn Fn(&RestoreSample) -> f64| {
            samples.iter().map(|sample| get_value(sample)).sum::<f64>() / samples.len() as f64
        };
        Self {
            restore_count: samples.len(),
            phase_ms: [0, 1, 2]
                .map(|index| 1e3 * compute_mean(&|it| it.get_duration(index).as_secs_f64())),
            request_count: compute_mean(&|sample| sample.request_count),
            retry_count: compute_mean(&|sample| sample.retry_count),
            response_bytes: compute_mean(&|sample| sample.response_bytes),
        }
    }
}

/// A part, a node or a second, with its shares of the slowest restores and of all.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub(crate) struct Concentration {
    pub(crate) id: u64,
    pub(crate) slowest_share: f64,
    pub(crate) overall_share: f64,
}

fn find_concentration(
    slowest: &[&RestoreSample],
    all: &[&RestoreSample],
    list_ids: fn(&RestoreSample) -> Vec<u64>,
) -> Option<Concentration> {
    let [slowest_shares, overall_shares] = [slowest, all].map(|samples| {
        let mut shares = BTreeMap::<u64, f64>::new();
        for id in samples.iter().flat_map(|sample| list_ids(sample)) {
            *shares.entry(id).or_default() += 1.0 / samples.len() as f64;
        }
        shares
    });
    let compute_excess = |it: &Concentration| it.slowest_share - it.overall_share;
    (slowest_shares.into_iter())
        .map(|(id, slowest_share)| Concentration {
            id,
            slowest_share,
            overall_share: overall_shares[&id],
        })
        .max_by(|left, right| compute_excess(left).total_cmp(&compute_excess(right)))
}

#[derive(Debug, Clone, Serialize)]
pub(crate) struct RestoreProfile {
    pub(crate) durations: [LatencyFigures; 3],
    pub(crate) ends: [LatencyFigures; 3],
    pub(crate) mostly_ready_seconds: f64,
    pub(crate) all: RestoreMeans,
    pub(crate) slowest: RestoreMeans,
    pub(crate) slowest_part: Option<Concentration>,
    pub(crate) slowest_node: Option<Concentration>,
    pub(crate) slowest_second: Option<Concentration>,
}

impl RestoreProfile {
    /// Returns `None` without `samples`.
    pub(crate) fn new(samples: &[RestoreSample]) -> Option<Self> {
        let mut all = Vec::from_iter(samples);
        all.sort_by_key(|sample| sample.offset + sample.ends[2]);
        let mostly_ready = all.get((all.len() * 9).div_ceil(10).checked_sub(1)?)?;
        let mostly_ready_seconds = (mostly_ready.offset + mostly_ready.ends[2]).as_secs_f64();
        all.sort_by_key(|sample| std::cmp::Reverse((sample.is_failed, sample.ends[2])));
        let failed_count = all.partition_point(|sample| sample.is_failed);
        let slowest = &all[..failed_count.max(all.len().div_ceil(100))];
        let compute_figures = |get_time: fn(&RestoreSample, usize) -> Duration| {
            [0, 1, 2].map(|index| {
                let mut latencies = Latencies::default();
                for sample in samples {
                    latencies
                        .record_call(sample.has_finished(index).then(|| get_time(sample, index)));
                }
                LatencyFigures::from(&latencies)
            })
        };
        let list_nodes = |it: &RestoreSample| it.node_ids.iter().map(|id| u64::from(*id)).collect();
        Some(Self {
            durations: compute_figures(RestoreSample::get_duration),
            ends: compute_figures(|sample, index| sample.ends[index]),
            mostly_ready_seconds,
            all: RestoreMeans::new(&all),
            slowest: RestoreMeans::new(slowest),
            slowest_part: find_concentration(slowest, &all, |it| vec![it.part_index]),
            slowest_node: find_concentration(slowest, &all, list_nodes),
            slowest_second: find_concentration(slowest, &all, |it| vec![it.offset.as_secs()]),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowest_restores_name_their_node_and_a_failure_ends_no_later_phase() {
        let build_sample = |index: u32| RestoreSample {
            ends: if index < 3 { [1, 200, 200] } else { [1, 4, 6] }.map(Duration::from_millis),
            is_failed: index < 3,
            node_ids: vec![1, if index < 50 { 7 } else { 8 }],
            ..RestoreSample::default()
        };
        let profile = RestoreProfile::new(&Vec::from_iter((0..100).map(build_sample))).unwrap();
        assert_eq!(profile.durations.each_ref().map(|it| it.failed_count), [0, 3, 3]);
        assert_eq!(
            profile.durations.map(|it| it.p50_ms.map(f64::round)),
            [1.0, 3.0, 2.0].map(Some)
        );
        assert_eq!(profile.slowest.restore_count, 3);
        assert_eq!(profile.slowest_node.map(|it| it.id), Some(7));
        assert_eq!(profile.mostly_ready_seconds, 0.006);
        assert!(RestoreProfile::new(&[]).is_none());
    }
}
