//! A table of a run, with one row for each interval.

use std::ops::Range;
use std::time::Duration;

use crate::{CallKind, Counter, Gauge, Recording};

const COLUMN_WIDTH_MIN: usize = 6;

/// Splits the time until `end` into periods of `length`.
pub(crate) fn split_period(
    end: Duration,
    length: Duration,
) -> impl Iterator<Item = Range<Duration>> {
    let periods = (0..).map(move |index| length * index..length * (index + 1));
    periods.take_while(move |period| period.start < end)
}

fn list_columns(recording: &Recording, period: &Range<Duration>) -> Vec<(&'static str, f64)> {
    let [checks, writes, restores] = [CallKind::CHECKS, CallKind::WRITES, &[CallKind::Restore]]
        .map(|kinds| recording.summarize_calls(kinds, period));
    let sum_counter = |counter| recording.sum_counter(counter, period) as f64;
    let find_maximum = |gauge| recording.find_maximum(gauge, period) as f64;
    vec![
        ("time_ms", period.start.as_millis() as f64),
        ("checks/s", recording.compute_goodput(CallKind::CHECKS, period)),
        ("check_p50", checks.p50_ms),
        ("check_p99", checks.p99_ms),
        ("write_p99", writes.p99_ms),
        ("herd_p99", restores.p99_ms),
        ("failed", (checks.failed_count + writes.failed_count + restores.failed_count) as f64),
        ("requests", sum_counter(Counter::Requests)),
        ("to_slow", sum_counter(Counter::SlowNodeRequests)),
        ("retries", sum_counter(Counter::Retries)),
        ("hedges", sum_counter(Counter::Hedges)),
        ("refusals", sum_counter(Counter::Refusals)),
        ("notices", sum_counter(Counter::Notices)),
        ("reports", sum_counter(Counter::DownReports)),
        ("handshakes", sum_counter(Counter::Handshakes)),
        ("connections", find_maximum(Gauge::Connections)),
        ("MB", sum_counter(Counter::ResponseBytes) / 1e6),
        ("packets", sum_counter(Counter::Packets)),
        ("drops", sum_counter(Counter::Drops)),
        ("resent", sum_counter(Counter::Retransmissions)),
        ("link_ms", find_maximum(Gauge::LinkDelay) / 1e3),
        ("window_kB", find_maximum(Gauge::WindowBytes) / 1e3),
        ("waiting", find_maximum(Gauge::WaitingRequests)),
        ("avoided_%", find_maximum(Gauge::AvoidedPercent)),
        ("rounds", sum_counter(Counter::Rounds)),
        ("transfers", sum_counter(Counter::Transfers)),
        ("elections", sum_counter(Counter::Elections)),
    ]
}

/// Formats one row for each `interval`, which must be a positive multiple of 100 ms.
pub fn format_timeline(recording: &Recording, interval: Duration) -> String {
    let format_cell =
        |name: &str, text: &str| format!("{text:>0$}", name.len().max(COLUMN_WIDTH_MIN));
    let mut rows: Vec<Vec<String>> = Vec::new();
    for period in split_period(recording.get_duration(), interval) {
        let columns = list_columns(recording, &period);
        if rows.is_empty() {
            rows.push(columns.iter().map(|(name, _)| format_cell(name, name)).collect());
        }
        rows.push(
            columns.iter().map(|(name, value)| format_cell(name, &format!("{value:.0}"))).collect(),
        );
    }
    rows.iter().map(|row| row.join(" ") + "\n").collect()
}
