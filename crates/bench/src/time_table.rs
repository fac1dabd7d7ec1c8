//! The readable table of where a herd's time went.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use crate::host_figures::HostFigures;
use crate::latencies::LatencyFigures;
use crate::node_histograms::HistogramFigures;
use crate::report::RunFigures;
use crate::restore_profile::{PHASES, RestoreProfile};

const CPU_STATES: [&str; 5] = ["user", "kernel", "iowait", "idle", "steal"];
const THREAD_ROW_COUNT: usize = 6;

pub(crate) fn write_time_table(formatter: &mut Formatter<'_>, run: &RunFigures) -> fmt::Result {
    let Some(profile) = &run.restores else { return Ok(()) };
    write_phases(formatter, run, profile)?;
    write_node_stages(formatter, run)?;
    let period = format!("the first {:.1} s, until 90% had ended", profile.mostly_ready_seconds);
    write_hosts(formatter, run, &period)?;
    write_threads(formatter, run)?;
    write_slowest(formatter, run, profile)
}

fn write_cells(
    formatter: &mut Formatter<'_>,
    label: &str,
    cells: impl IntoIterator<Item = impl fmt::Display>,
) -> fmt::Result {
    write!(formatter, "  {label:<30}")?;
    cells.into_iter().try_for_each(|cell| write!(formatter, " {cell:>9}"))?;
    writeln!(formatter)
}

fn format_number(value: Option<f64>) -> String {
    value.map_or("infinite".to_owned(), |value| format!("{value:.1}"))
}

fn get_value(values: &BTreeMap<String, f64>, name: &str) -> f64 {
    values.get(name).copied().unwrap_or(0.0)
}

fn list_percentiles(figures: &LatencyFigures) -> [Option<f64>; 4] {
    [figures.p50_ms, figures.p90_ms, figures.p99_ms, figures.max_ms]
}

fn write_phases(
    formatter: &mut Formatter<'_>,
    run: &RunFigures,
    profile: &RestoreProfile,
) -> fmt::Result {
    writeln!(formatter)?;
    write_cells(formatter, "a restore, ms", ["median", "90%", "p99", "last"])?;
    let durations = PHASES.into_iter().zip(&profile.durations);
    let ends = ["first request sent at", "last response at", "ready at"].into_iter();
    let floor = run.floor.iter().map(|floor| ("the floor is ready at", &floor.latency));
    for (label, figures) in durations.chain(ends.zip(&profile.ends)).chain(floor) {
        write_cells(formatter, label, list_percentiles(figures).map(format_number))?;
    }
    let Some(floor) = &run.floor else { return Ok(()) };
    let pairs =
        list_percentiles(&profile.ends[2]).into_iter().zip(list_percentiles(&floor.latency));
    let ratios = pairs.map(|(time, floor)| match floor {
        Some(floor) => format_number(time.map(|time| time / floor)),
        None => "unknown".to_owned(),
    });
    write_cells(formatter, "times the floor", ratios)?;
    writeln!(
        formatter,
        "  the floor has 4 trips and {:.0} KB, against {:.0} KB; {} of its restores and {} of its \
         fleet's calls failed",
        floor.response_bytes_per_call / 1e3,
        profile.all.response_bytes / 1e3,
        floor.latency.failed_count,
        floor.failed_fleet_call_count,
    )
}

/// Writes whichever histograms of restores and of no class the nodes export.
fn write_node_stages(formatter: &mut Formatter<'_>, run: &RunFigures) -> fmt::Result {
    let mut stages = BTreeMap::<&str, Vec<&HistogramFigures>>::new();
    for (name, figures) in run.nodes.values().flat_map(|node| &node.histograms) {
        if name.contains("/restore") || !name.contains('/') {
            stages.entry(name).or_default().push(figures);
        }
    }
    if !stages.is_empty() {
        writeln!(formatter)?;
        write_cells(formatter, "in the nodes, ms", ["mean", "its worst", "worst p99", "count"])?;
    }
    for (name, nodes) in stages {
        let count: u64 = nodes.iter().map(|node| node.count).sum();
        let mean = nodes.iter().map(|it| it.mean_ms * it.count as f64).sum::<f64>() / count as f64;
        let worst_mean = nodes.iter().map(|node| node.mean_ms).reduce(f64::max);
        let worst_p99 = nodes.iter().try_fold(0.0, |worst, it| Some(it.p99_ms?.max(worst)));
        let times = [Some(mean), worst_mean, worst_p99].map(format_number);
        let label = name.replace("_seconds", "").replace(char::is_control, " ");
        write_cells(formatter, &label, times.into_iter().chain([count.to_string()]))?;
    }
    Ok(())
}

fn write_hosts(formatter: &mut Formatter<'_>, run: &RunFigures, period: &str) -> fmt::Result {
    writeln!(formatter, "\n  hosts in {period}; CPU in cores, bare trips to a majority in ms")?;
    let columns = ["MB/s sent", "packets/s", "resent/s", "disk busy", "trip mean", "trip p99"];
    write_cells(formatter, "", CPU_STATES.into_iter().chain(columns))?;
    let mut parts = Vec::from_iter(&run.part_hosts);
    parts.sort_by(|(_, left), (_, right)| {
        get_value(&right.cores, "idle").total_cmp(&get_value(&left.cores, "idle"))
    });
    let parts = [("median", parts.get(parts.len() / 2)), ("least idle", parts.last())];
    let parts = parts.into_iter().take(run.part_hosts.len()).filter_map(|(rank, part)| {
        part.map(|(index, host)| (format!("load machine {index}, {rank}"), *host))
    });
    let nodes = run.node_hosts.iter().map(|(node_id, host)| (format!("node {node_id}"), host));
    for (label, HostFigures { cores, rates, peer_trips, .. }) in nodes.chain(parts) {
        let mut cells = Vec::from(CPU_STATES.map(|it| format!("{:.2}", get_value(cores, it))));
        cells.extend([
            format!("{:.1}", get_value(rates, "sent_bytes") / 1e6),
            format!("{:.0}", get_value(rates, "packets")),
            format!("{:.0}", get_value(rates, "retransmissions")),
            format!("{:.0}%", get_value(rates, "disk_busy") * 100.0),
        ]);
        if peer_trips.completed_count > 0 {
            cells.extend([peer_trips.mean_ms, peer_trips.p99_ms].map(format_number));
        }
        write_cells(formatter, &label, cells)?;
    }
    Ok(())
}

fn write_threads(formatter: &mut Formatter<'_>, run: &RunFigures) -> fmt::Result {
    let mut threads = BTreeMap::<&str, [f64; 3]>::new();
    for host in run.node_hosts.values() {
        for (name, running) in &host.running_threads {
            let [mean, highest, runnable] = threads.entry(name).or_default();
            *mean += running / run.node_hosts.len() as f64;
            *highest = highest.max(*running);
            *runnable += get_value(&host.runnable_threads, name) / run.node_hosts.len() as f64;
        }
    }
    let mut threads = Vec::from_iter(threads);
    threads.sort_by(|(_, left), (_, right)| right[0].total_cmp(&left[0]));
    if !threads.is_empty() {
        writeln!(formatter)?;
        write_cells(formatter, "threads of a node's host", ["running", "its worst", "runnable"])?;
    }
    threads.into_iter().take(THREAD_ROW_COUNT).try_for_each(|(name, values)| {
        let label = name.replace(char::is_control, " ");
        write_cells(formatter, &label, values.map(|value| format!("{value:.2}")))
    })
}

fn write_slowest(
    formatter: &mut Formatter<'_>,
    run: &RunFigures,
    profile: &RestoreProfile,
) -> fmt::Result {
    writeln!(formatter)?;
    let columns = ["connect", "responses", "verify", "requests", "retries", "KB"];
    write_cells(formatter, "why the last were last; means", columns)?;
    for (label, means) in [("all", &profile.all), ("the slowest", &profile.slowest)] {
        let counts = [means.request_count, means.retry_count, means.response_bytes / 1e3];
        let cells = means.phase_ms.into_iter().chain(counts).map(Some).map(format_number);
        write_cells(formatter, &format!("{label} {}", means.restore_count), cells)?;
    }
    for (label, concentration, hosts) in [
        ("load machine", profile.slowest_part, Some(&run.part_hosts)),
        ("node", profile.slowest_node, Some(&run.node_hosts)),
        ("second", profile.slowest_second, None),
    ] {
        let Some(it) = concentration.filter(|it| it.overall_share < 0.999) else { continue };
        let (slowest, overall) = (100.0 * it.slowest_share, 100.0 * it.overall_share);
        let host = hosts.and_then(|hosts| hosts.get(&it.id));
        let steal = host.map(|it| format!("; its steal was {:.1}", get_value(&it.cores, "steal")));
        writeln!(
            formatter,
            "  {label} {} had {slowest:.0}% of the slowest, and {overall:.0}% of all{}",
            it.id,
            steal.unwrap_or_default()
        )?;
    }
    Ok(())
}
