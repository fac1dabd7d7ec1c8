//! The readable form of a report.

use std::fmt::{self, Display, Formatter};

use crate::breakdown::ByNode;
use crate::call_outcome::CallType;
use crate::latencies::LatencyFigures;
use crate::plan::Benchmark;
use crate::report::{Overhead, Report, RunFigures, StreamFigures, SystemReport};
use crate::system::Traffic;
use crate::time_table::write_time_table;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for system in self.list_systems() {
            write_system(formatter, system, self.plan.benchmark)?;
        }
        let Some(peer) = &self.peer else { return Ok(()) };
        let (ledger_calls, peer_calls) = (&self.ledger.median.calls, &peer.median.calls);
        let ratio = ledger_calls.operations_per_second / peer_calls.operations_per_second;
        let [ledger_p99, peer_p99] =
            [ledger_calls, peer_calls].map(|calls| format_ms(calls.latency.p99_ms));
        writeln!(
            formatter,
            "{ratio:.2}x the throughput of {}; p99 {ledger_p99} against {peer_p99}",
            peer.system
        )
    }
}

impl Display for LatencyFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50_ms, self.p99_ms, self.max_ms].map(format_ms);
        write!(formatter, "p50 {p50}, p99 {p99}, max {max}")
    }
}

impl Display for Traffic {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { request_count, retry_count, hedge_count, connection_count, .. } = self;
        write!(
            formatter,
            "{request_count} requests, {retry_count} retries, {hedge_count} hedges, \
             {connection_count} connections, {} follow-ups, {} signature checks, {:.1} MB received",
            self.follow_up_count,
            self.signature_count,
            self.response_bytes as f64 / 1e6
        )
    }
}

fn format_ms(milliseconds: Option<f64>) -> String {
    milliseconds.map_or("infinite".to_owned(), |ms| format!("{ms:.1} ms"))
}

fn write_row(formatter: &mut Formatter<'_>, label: &str, value: impl Display) -> fmt::Result {
    writeln!(formatter, "  {label:<19}{value}")
}

fn write_system(
    formatter: &mut Formatter<'_>,
    report: &SystemReport,
    benchmark: Benchmark,
) -> fmt::Result {
    let SystemReport { system, median, worst, runs } = report;
    match runs.len() {
        0 => writeln!(formatter, "{system}")?,
        run_count => writeln!(formatter, "{system}, median of {run_count} runs")?,
    }
    let all_runs = if runs.is_empty() { std::slice::from_ref(median) } else { runs };
    for part in all_runs.iter().flat_map(|run| &run.missing_parts) {
        write_row(formatter, "MISSING", part.replace(char::is_control, " "))?;
    }
    match benchmark {
        Benchmark::Herd(_) => {
            write_stream(formatter, "time to ready", "checks", &median.calls)?;
            let last_ready = format_ms(median.last_ready_ms);
            write_row(
                formatter,
                "",
                format_args!("last of {} clients ready at {last_ready}", median.client_count),
            )?;
        }
        Benchmark::Checks(_) => write_stream(formatter, "checks", "checks", &median.calls)?,
        Benchmark::Writes(_) => write_stream(formatter, "writes", "writes", &median.calls)?,
    }
    if let Some(writes) = &median.background_writes {
        write_stream(formatter, "background writes", "writes", writes)?;
        write_row(formatter, "revocations", &median.revocations)?;
        let streams = median.background_checks.iter().chain([&median.calls]);
        let probe_count: u64 = streams.map(|stream| stream.probe_count).sum();
        write_row(formatter, "freshness probes", probe_count)?;
    }
    if let Some(checks) = &median.background_checks {
        write_stream(formatter, "background checks", "checks", checks)?;
        let [median, worst] =
            [checks.median_second_p99_ms, checks.worst_second_p99_ms].map(format_ms);
        write_row(
            formatter,
            "",
            format_args!("p99 of the median second {median}, of the worst {worst}"),
        )?;
    }
    if let Some(listings) = &median.background_listings {
        write_stream(formatter, "listings", "items", listings)?;
    }
    write_call_types(formatter, median)?;
    write_usage(formatter, median)?;
    if let Some(RunFigures { calls, .. }) = worst {
        write_row(
            formatter,
            "worst run",
            format_args!("{}; {:.0}/s", calls.latency, calls.operations_per_second),
        )?;
    }
    write_samples(formatter, all_runs)?;
    write_time_table(formatter, median)
}

fn write_samples(formatter: &mut Formatter<'_>, runs: &[RunFigures]) -> fmt::Result {
    let streams = runs.iter().flat_map(|run| {
        let fleet = [&run.background_writes, &run.background_checks, &run.background_listings];
        fleet.into_iter().flatten().chain([&run.calls])
    });
    for stream in streams {
        for (label, samples) in
            [("wrong answer", &stream.wrong_samples), ("failure", &stream.failure_samples)]
        {
            samples.iter().try_for_each(|text| {
                write_row(formatter, label, text.replace(char::is_control, " "))
            })?;
        }
    }
    Ok(())
}

fn write_stream(
    formatter: &mut Formatter<'_>,
    label: &str,
    unit: &str,
    stream: &StreamFigures,
) -> fmt::Result {
    let StreamFigures { operations_per_second: rate, latency, wrong_count, .. } = stream;
    let LatencyFigures { completed_count, failed_count, .. } = latency;
    write_row(formatter, label, format_args!("{latency}; {rate:.0} {unit}/s"))?;
    write_row(
        formatter,
        "",
        format_args!(
            "{completed_count} calls completed, {failed_count} failed, {wrong_count} wrong answers"
        ),
    )?;
    let (gap_ms, shard_gap_ms) = (stream.longest_gap_ms, stream.longest_shard_gap_ms);
    write_row(
        formatter,
        "",
        format_args!("longest gap {gap_ms} ms, on one shard {shard_gap_ms} ms"),
    )
}

fn write_call_types(formatter: &mut Formatter<'_>, run: &RunFigures) -> fmt::Result {
    for (call_type, ByNode { all, by_initial_node, .. }) in &run.call_types {
        let Some(trip_count_max) = all.trip_counts.keys().last() else { continue };
        let label = match call_type {
            CallType::Restore => "each restore",
            CallType::Check => "each single check",
            CallType::CheckBatch => "each check batch",
            CallType::Listing => "each listing",
            CallType::Write => "each write call",
        };
        let counts = format!(
            "{:.2} requests, {:.0} bytes, {} trips at p99 and at most {trip_count_max}",
            all.requests_per_call, all.response_bytes_per_call, all.p99_trip_count
        );
        write_row(formatter, label, counts)?;
        let [unsent, response, finish] =
            [&all.unsent_wait, &all.response_wait, &all.finish_wait].map(|it| format_ms(it.p50_ms));
        let waits = format!("p50 {unsent} unsent, {response} for responses, {finish} to finish");
        write_row(formatter, "", waits)?;
        let p99s = by_initial_node
            .iter()
            .map(|(node, it)| format!("{node}: {}", format_ms(it.latency.p99_ms)));
        write_row(
            formatter,
            "",
            format_args!("p99 by initial node {}", Vec::from_iter(p99s).join(", ")),
        )?;
    }
    let Overhead { hedge_share, probe_share, retry_share, .. } = run.overhead;
    let [hedges, probes, retries] = [hedge_share, probe_share, retry_share].map(|it| 100.0 * it);
    let shares = format!("{hedges:.2}% hedges, {probes:.2}% probes, {retries:.2}% other retries");
    write_row(formatter, "of all requests", shares)
}

fn write_usage(formatter: &mut Formatter<'_>, run: &RunFigures) -> fmt::Result {
    let RunFigures { traffic, client_cpu_seconds, server, .. } = run;
    write_row(formatter, "clients", format_args!("{client_cpu_seconds:.1} CPU s, {traffic}"))?;
    run.fleet_traffic.iter().try_for_each(|traffic| write_row(formatter, "fleet", traffic))?;
    let Some(usage) = server else { return write_row(formatter, "servers", "no metrics") };
    let servers = format!(
        "{:.1} CPU s on {} nodes, at most {} MB each",
        usage.server_cpu_seconds,
        usage.scraped_node_count,
        usage.node_memory_bytes_max / 1_000_000,
    );
    write_row(formatter, "servers", servers)?;
    let events = format!(
        "{} rounds, {} signatures, {} elections, {} refusals",
        usage.round_count, usage.signature_count, usage.election_count, usage.refusal_count,
    );
    write_row(formatter, "", events)
}
