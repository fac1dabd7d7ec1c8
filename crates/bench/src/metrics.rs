//! Scrapes the servers' Prometheus metrics during a run.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::measurement::{NodeFigures, ServerUsage};
use crate::node_histograms::NodeHistograms;

/// A node that stops answering keeps its counts up to its last scrape.
const SCRAPE_INTERVAL: Duration = Duration::from_secs(1);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
/// The first scrape must be complete when an instant herd arrives.
const FIRST_SCRAPE_LEAD: Duration = Duration::from_millis(30);
const MEMORY_GAUGE: &str = "process_resident_memory_bytes";
/// CPU seconds, rounds, signatures, elections and refusals, under their names in either system.
const COUNTERS: [&[&str]; 5] = [
    &["process_cpu_seconds_total"],
    &["freshledger_rounds_total"],
    &["freshledger_signatures_total"],
    &["freshledger_elections_total", "etcd_server_leader_changes_seen_total"],
    &["freshledger_refusals_total"],
];

/// Returns the body of `http://address/metrics`, or `None` if there is no successful response.
pub(crate) fn fetch_metrics(address: &str) -> Option<String> {
    let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
    let agent = config.timeout_global(Some(SCRAPE_TIMEOUT)).build().new_agent();
    agent.get(format!("http://{address}/metrics")).call().ok()?.body_mut().read_to_string().ok()
}

/// Sums the samples of the metric `name` over all their labels.
pub(crate) fn sum_samples(page: &str, name: &str) -> f64 {
    let parse_value = |line: &str| {
        let sample = line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
        sample.rsplit(' ').next()?.parse::<f64>().ok()
    };
    page.lines().filter_map(parse_value).sum()
}

#[derive(Debug, Default)]
struct NodeUsage {
    scrape_count: u64,
    previous: [f64; COUNTERS.len()],
    increase: [f64; COUNTERS.len()],
    memory_bytes_max: u64,
    histograms: NodeHistograms,
}

impl NodeUsage {
    fn record_scrape(&mut self, page: &str) {
        for (index, names) in COUNTERS.iter().enumerate() {
            let value: f64 = names.iter().map(|name| sum_samples(page, name)).sum();
            let previous = std::mem::replace(&mut self.previous[index], value);
            if self.scrape_count > 0 {
                // A counter decreases only when the node restarts.
                self.increase[index] += if value < previous { value } else { value - previous };
            }
        }
        self.memory_bytes_max = self.memory_bytes_max.max(sum_samples(page, MEMORY_GAUGE) as u64);
        self.histograms.record_scrape(page);
        self.scrape_count += 1;
    }
}

/// One thread for each node, so that a paused node delays no other node's scrapes.
#[derive(Debug)]
pub(crate) struct Scraper {
    stop_senders: Vec<Sender<()>>,
    threads: Vec<(u32, JoinHandle<NodeUsage>)>,
}

impl Scraper {
    /// Scrapes `addresses` from `start` on.
    pub(crate) fn spawn(addresses: Vec<(u32, String)>, start: Instant) -> Self {
        let spawn_thread = |(node_id, address): (u32, String)| {
            let (sender, receiver) = mpsc::channel();
            (sender, (node_id, std::thread::spawn(move || scrape_node(&address, start, &receiver))))
        };
        let (stop_senders, threads) = addresses.into_iter().map(spawn_thread).unzip();
        Self { stop_senders, threads }
    }

    /// Scrapes once more, and returns the usage since `start` if any node reported it, and that of each.
    pub(crate) fn collect_usage(self) -> (Option<ServerUsage>, BTreeMap<u32, NodeFigures>) {
        drop(self.stop_senders);
        let (mut usage, mut nodes) = (ServerUsage::default(), BTreeMap::new());
        for (node_id, thread) in self.threads {
            let node = thread.join().expect("scraping does not panic");
            let [cpu_seconds, rounds, signatures, elections, refusals] = node.increase;
            usage.scraped_node_count += u64::from(node.scrape_count > 1);
            let figures = NodeFigures { cpu_seconds, histograms: node.histograms.to_figures() };
            nodes.extend((node.scrape_count > 1).then_some((node_id, figures)));
            usage.server_cpu_seconds += cpu_seconds;
            usage.round_count += rounds as u64;
            usage.signature_count += signatures as u64;
            usage.election_count += elections as u64;
            usage.refusal_count += refusals as u64;
            usage.node_memory_bytes_max = usage.node_memory_bytes_max.max(node.memory_bytes_max);
        }
        ((usage.scraped_node_count > 0).then_some(usage), nodes)
    }
}

fn scrape_node(address: &str, start: Instant, stop_receiver: &Receiver<()>) -> NodeUsage {
    let mut usage = NodeUsage::default();
    let mut delay = (start - FIRST_SCRAPE_LEAD).saturating_duration_since(Instant::now());
    loop {
        let is_last = stop_receiver.recv_timeout(delay) != Err(RecvTimeoutError::Timeout);
        if let Some(page) = fetch_metrics(address) {
            usage.record_scrape(&page);
        }
        if is_last {
            return usage;
        }
        delay = SCRAPE_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_are_summed_over_labels_only() {
        let page = "# HELP a 9\na{reason=\"x y\"} 2\na{reason=\"z\"} 1e3\na_total 50\n";
        assert_eq!(sum_samples(page, "a"), 1_002.0);
    }

    #[test]
    fn increase_excludes_earlier_counts_and_survives_a_restart() {
        let mut usage = NodeUsage::default();
        for seconds in [100, 104, 1, 3] {
            usage.record_scrape(&format!("process_cpu_seconds_total {seconds}"));
        }
        assert_eq!(usage.increase[0], 7.0);
    }
}
