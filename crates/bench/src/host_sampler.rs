//! Samples a host's CPUs, threads, network interfaces and disks from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};
use serde::{Deserialize, Serialize};

use crate::latencies::Latencies;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SECTOR_BYTES: u64 = 512;
/// Smaller increases are omitted, which keeps the many idle kernel threads out of a sample.
const THREAD_SECONDS_MIN: f64 = 1e-4;

/// The threads whose times a sample has.
#[derive(Debug, Clone, Copy)]
pub(crate) enum ThreadScope {
    None,
    Process(i32),
    Host,
}

/// What happened on a host since the previous sample.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct HostSample {
    /// The end of the interval, in seconds since the Unix epoch or, in a recording, the run's start.
    pub(crate) end_seconds: f64,
    pub(crate) duration_seconds: f64,
    /// By `KIND/NAME`, such as `cpu/steal` or `sent_bytes/eth0`. Times are in seconds.
    pub(crate) increases: BTreeMap<String, f64>,
    /// Bare round trips, until two other probes of the cell have answered.
    pub(crate) peer_trips: Latencies,
    /// How late a timer woke its thread.
    pub(crate) timer_delays: Latencies,
}

pub(crate) fn convert_to_unix_seconds(time: SystemTime) -> f64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

/// A counter's name, the id of its thread or 0, and its value.
type Counter = (String, i32, f64);

#[derive(Debug)]
pub(crate) struct HostSampler {
    thread_scope: ThreadScope,
    previous_seconds: f64,
    previous_values: HashMap<(String, i32), f64>,
}

impl HostSampler {
    pub(crate) fn new(thread_scope: ThreadScope) -> Self {
        let mut sampler =
            Self { thread_scope, previous_seconds: 0.0, previous_values: HashMap::new() };
        sampler.take_sample();
        sampler
    }

    /// A file of `/proc` that cannot be read leaves its counters out.
    pub(crate) fn take_sample(&mut self) -> HostSample {
        let end_seconds = convert_to_unix_seconds(SystemTime::now());
        let duration_seconds = end_seconds - self.previous_seconds;
        let mut sample = HostSample { end_seconds, duration_seconds, ..HostSample::default() };
        let threads = Ok(read_threads(self.thread_scope));
        let counters = [read_cpus(), read_network(), read_disks(), threads];
        let mut values = HashMap::new();
        for (name, thread_id, value) in counters.into_iter().flatten().flatten() {
            let key = (name, thread_id);
            let increase = self.previous_values.get(&key).map_or(0.0, |previous| value - previous);
            if increase >= THREAD_SECONDS_MIN {
                *sample.increases.entry(key.0.clone()).or_default() += increase;
            }
            values.insert(key, value);
        }
        (self.previous_seconds, self.previous_values) = (end_seconds, values);
        sample
    }
}

fn read_cpus() -> ProcResult<Vec<Counter>> {
    let time = KernelStats::current()?.total;
    let ticks = [
        ("user", time.user + time.nice),
        ("kernel", time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0)),
        ("iowait", time.iowait.unwrap_or(0)),
        ("idle", time.idle),
        ("steal", time.steal.unwrap_or(0)),
    ];
    let tick_seconds = 1.0 / procfs::ticks_per_second() as f64;
    Ok(ticks.map(|(name, count)| (format!("cpu/{name}"), 0, count as f64 * tick_seconds)).into())
}

fn read_network() -> ProcResult<Vec<Counter>> {
    let mut counters = Vec::new();
    for (name, device) in procfs::net::dev_status()? {
        let values = [
            ("sent_bytes", device.sent_bytes),
            ("received_bytes", device.recv_bytes),
            ("packets", device.sent_packets + device.recv_packets),
            ("dropped_packets", device.sent_drop + device.recv_drop),
        ];
        counters.extend(values.map(|(kind, value)| (format!("{kind}/{name}"), 0, value as f64)));
    }
    let retransmissions = procfs::net::snmp().map(|snmp| snmp.tcp_retrans_segs as f64);
    counters.extend(retransmissions.map(|count| ("retransmissions/tcp".to_owned(), 0, count)));
    Ok(counters)
}

fn read_disks() -> ProcResult<Vec<Counter>> {
    let list_counters = |disk: procfs::DiskStat| {
        let values = [
            ("disk_busy", disk.time_in_progress as f64 / 1e3),
            ("disk_reads", disk.reads as f64),
            ("disk_read_bytes", (disk.sectors_read * SECTOR_BYTES) as f64),
            ("disk_written_bytes", (disk.sectors_written * SECTOR_BYTES) as f64),
        ];
        values.map(|(kind, value)| (format!("{kind}/{}", disk.name), 0, value))
    };
    Ok(procfs::diskstats()?.into_iter().flat_map(list_counters).collect())
}

fn read_threads(scope: ThreadScope) -> Vec<Counter> {
    let processes: Vec<_> = match scope {
        ThreadScope::None => Vec::new(),
        ThreadScope::Process(pid) => Process::new(pid).into_iter().collect(),
        ThreadScope::Host => {
            procfs::process::all_processes().into_iter().flatten().flatten().collect()
        }
    };
    let read_thread = |thread: procfs::process::Task| {
        let (name, times) = (thread.stat().ok()?.comm, thread.schedstat().ok()?);
        // Kernel threads have names such as `kworker/3:1`.
        let name = name.split('/').next().unwrap_or_default();
        let times = [("running", times.sum_exec_runtime), ("runnable", times.run_delay)];
        Some(times.map(|(kind, nanos)| (format!("{kind}/{name}"), thread.tid, nanos as f64 / 1e9)))
    };
    let threads = processes.iter().flat_map(Process::tasks).flatten().flatten();
    threads.filter_map(read_thread).flatten().collect()
}

/// Samples this host, without its threads, in the background.
#[derive(Debug)]
pub(crate) struct SamplerThread {
    stop_sender: Sender<()>,
    thread: JoinHandle<Vec<HostSample>>,
}

impl SamplerThread {
    pub(crate) fn spawn() -> Self {
        let (stop_sender, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let (mut sampler, mut samples) = (HostSampler::new(ThreadScope::None), Vec::new());
            while receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                samples.push(sampler.take_sample());
            }
            samples
        });
        Self { stop_sender, thread }
    }

    pub(crate) fn collect_samples(self) -> Vec<HostSample> {
        drop(self.stop_sender);
        self.thread.join().expect("sampling does not panic")
    }
}
