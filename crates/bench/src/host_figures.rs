//! How a host spent a period of the run.
//!
//! - `cores`: its CPU time for each second, as `user`, `kernel` (mostly the network), `iowait`,
//!   `idle` and `steal`. On one machine, every node shows the same.
//! - `rates`: for each second, on its busiest interface or disk: `sent_bytes`, `received_bytes`,
//!   `packets`, `dropped_packets`, `retransmissions`, `disk_busy` (seconds), `disk_reads`,
//!   `disk_read_bytes` and `disk_written_bytes`.
//! - `running_threads`, `runnable_threads`: by name, the mean number of threads on a CPU, and of
//!   those that waited for one.
//! - `peer_trips`, `timer_delays`: bare round trips to a majority of the cell, and the lateness
//!   of a timer, both in the probe. Neither passes a thread or a socket of the node.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::host_sampler::HostSample;
use crate::latencies::{Latencies, LatencyFigures};

#[derive(Debug, Clone, Default, Serialize)]
pub(crate) struct HostFigures {
    pub(crate) cores: BTreeMap<String, f64>,
    pub(crate) rates: BTreeMap<String, f64>,
    pub(crate) running_threads: BTreeMap<String, f64>,
    pub(crate) runnable_threads: BTreeMap<String, f64>,
    pub(crate) peer_trips: LatencyFigures,
    pub(crate) timer_delays: LatencyFigures,
}

impl HostFigures {
    /// Summarizes the `samples` whose middle is within the first `period_seconds` of the run.
    pub(crate) fn new(samples: &[HostSample], period_seconds: f64) -> Self {
        let is_in_period = |sample: &&HostSample| {
            (0.0..=period_seconds).contains(&(sample.end_seconds - sample.duration_seconds / 2.0))
        };
        let (mut totals, mut seconds) = (BTreeMap::<&str, f64>::new(), 0.0);
        let [mut peer_trips, mut timer_delays] = [(); 2].map(|()| Latencies::default());
        for sample in samples.iter().filter(is_in_period) {
            seconds += sample.duration_seconds;
            peer_trips.merge(&sample.peer_trips);
            timer_delays.merge(&sample.timer_delays);
            for (name, increase) in &sample.increases {
                *totals.entry(name).or_default() += increase;
            }
        }
        let (peer_trips, timer_delays) = ((&peer_trips).into(), (&timer_delays).into());
        let mut figures = Self { peer_trips, timer_delays, ..Self::default() };
        for (name, total) in totals {
            let (rates, key) = match name.split_once('/').unwrap_or((name, "")) {
                ("cpu", state) => (&mut figures.cores, state),
                ("running", thread_name) => (&mut figures.running_threads, thread_name),
                ("runnable", thread_name) => (&mut figures.runnable_threads, thread_name),
                (kind, _device) => (&mut figures.rates, kind),
            };
            let rate = rates.entry(key.to_owned()).or_default();
            *rate = rate.max(total / seconds);
        }
        figures
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_cover_only_the_period_and_the_busiest_device() {
        let build_sample = |(end_seconds, value): (f64, f64)| HostSample {
            end_seconds,
            duration_seconds: 0.5,
            increases: [("cpu/steal", 1.0), ("sent_bytes/a", 10.0), ("sent_bytes/b", 3.0)]
                .map(|(name, factor)| (name.to_owned(), factor * value))
                .into(),
            ..HostSample::default()
        };
        let samples = [(0.0, 99.0), (0.5, 1.0), (1.0, 2.0), (1.5, 99.0)].map(build_sample);
        let figures = HostFigures::new(&samples, 1.0);
        assert_eq!((figures.cores["steal"], figures.rates["sent_bytes"]), (3.0, 30.0));
    }
}
