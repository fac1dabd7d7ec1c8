//! Where a restore's time goes: the bare round trip, and the stages of its requests in the nodes.

use std::ops::Range;
use std::time::Duration;

use freshledger_service::StageTimes;
use serde::{Serialize, Serializer};

use crate::{CallKind, CallSummary, Recording};

const STAGE_COUNT: usize = StageTimes::NAMES.len();

/// The mean time of some requests in each of [`StageTimes::NAMES`], in milliseconds.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct StageSummary(pub [f64; STAGE_COUNT]);

impl StageSummary {
    /// Summarizes those of `sorted_requests` that lie between two `percentiles`.
    fn new(sorted_requests: &[[Duration; STAGE_COUNT]], percentiles: Range<usize>) -> Self {
        let count = sorted_requests.len();
        let requests = &sorted_requests
            [count * percentiles.start / 100..(count * percentiles.end).div_ceil(100)];
        Self(std::array::from_fn(|index| {
            let total: Duration = requests.iter().map(|stages| stages[index]).sum();
            (total / requests.len().max(1) as u32).as_micros() as f64 / 1e3
        }))
    }
}

impl Serialize for StageSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(StageTimes::NAMES.into_iter().zip(self.0))
    }
}

/// The figures that `journal/restore-waits.md` has for real machines.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct TraceSummary {
    /// A datagram every 2 ms from the first load host to one node and back.
    pub bare_round_trip: CallSummary,
    /// The restores' requests between the 45th and the 55th percentile of the time in a node.
    pub median_stages_ms: StageSummary,
    /// The slowest 1% of them.
    pub slowest_stages_ms: StageSummary,
}

impl TraceSummary {
    pub(crate) fn new(recording: &Recording, period: &Range<Duration>) -> Self {
        let records = recording.restore_stages.iter().filter(|(time, _)| period.contains(time));
        let mut requests: Vec<_> = records.map(|(_, stages)| stages.to_array()).collect();
        requests.sort_by_key(|stages| stages.iter().sum::<Duration>());
        Self {
            bare_round_trip: recording.summarize_calls(&[CallKind::Probe], period),
            median_stages_ms: StageSummary::new(&requests, 45..55),
            slowest_stages_ms: StageSummary::new(&requests, 99..100),
        }
    }
}
