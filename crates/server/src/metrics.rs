//! Metrics that the server's own threads update.

use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use freshledger_service::StageTimes;
use freshledger_wire::Response;
use freshledger_wire::schedule::{CallNotice, Class, PerClass};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

/// One label. Values are constants, so no text from a client reaches a metric.
type Label = [(&'static str, &'static str); 1];
type LabelPair = [(&'static str, &'static str); 2];

/// The label of each class, in the order of `Class::ALL`.
const CLASS_LABELS: PerClass<&str> = PerClass(["narrowing", "write", "restore", "read", "bulk"]);

/// Buckets double from about 0.1 ms to 12.8 s; 25 ms and 100 ms are among the bounds.
fn build_latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.025 / 256.0, 2.0, 18))
}

fn get_reason(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Overloaded { .. } => "overloaded",
        Refusal::NotActive => "not_active",
        Refusal::Lagging => "lagging",
        Refusal::NoQuorum => "no_quorum",
        _ if refusal.is_for_fenced_shard() => "fenced",
        Refusal::Storage(_) => "storage",
        Refusal::ManifestOutdated(_) => "manifest_outdated",
        Refusal::Unauthorized(_) => "unauthorized",
        Refusal::Invalid(_) => "invalid",
        Refusal::NotRetained => "not_retained",
        Refusal::Unreachable(_) => "unreachable",
    }
}

/// Starts the series that an alert uses at 0, because `rate` ignores a series' first sample.
fn build_refusal_counters() -> Family<Label, Counter> {
    let counters = Family::default();
    let alerted = [
        Refusal::Overloaded { retry_after_ms: 0 },
        Refusal::NoQuorum,
        Refusal::Storage(String::new()),
    ];
    for refusal in &alerted {
        drop(counters.get_or_create(&[("reason", get_reason(refusal))]));
    }
    counters
}

/// Clones update the same values.
#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) connections: Gauge,
    pub(crate) refused_connections: Counter,
    /// The members of `request_seconds`.
    class_request_seconds: PerClass<Histogram>,
    /// The members of `stage_seconds`.
    class_stage_seconds: PerClass<[Histogram; StageTimes::NAMES.len()]>,
    pub(crate) accept_seconds: Histogram,
    pub(crate) send_seconds: Histogram,
    pub(crate) wal_fsync_seconds: Histogram,
    pub(crate) wal_bytes: Gauge,
    pub(crate) runtime_mark_missing: Gauge,
    pub(crate) disk_free_bytes: Gauge,
    pub(crate) disk_size_bytes: Gauge,
    pub(crate) tls_expiry_unix_seconds: Gauge,
    pub(crate) dropped_log_lines: Counter,
    response_bytes: Counter,
    redirected_restores: Counter,
    refusals: Family<Label, Counter>,
    request_seconds: Family<Label, Histogram>,
    stage_seconds: Family<LabelPair, Histogram>,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let request_seconds: Family<_, _> = Family::new_with_constructor(build_latency_histogram);
        let stage_seconds: Family<_, _> = Family::new_with_constructor(build_latency_histogram);
        let get_request = |class| request_seconds.get_or_create_owned(&[("class", class)]);
        let get_stages = |class| {
            let get_stage =
                |stage| stage_seconds.get_or_create_owned(&[("class", class), ("stage", stage)]);
            StageTimes::NAMES.map(get_stage)
        };
        Self {
            connections: Gauge::default(),
            refused_connections: Counter::default(),
            class_request_seconds: PerClass(CLASS_LABELS.0.map(get_request)),
            class_stage_seconds: PerClass(CLASS_LABELS.0.map(get_stages)),
            accept_seconds: build_latency_histogram(),
            send_seconds: build_latency_histogram(),
            wal_fsync_seconds: build_latency_histogram(),
            wal_bytes: Gauge::default(),
            runtime_mark_missing: Gauge::default(),
            disk_free_bytes: Gauge::default(),
            disk_size_bytes: Gauge::default(),
            tls_expiry_unix_seconds: Gauge::default(),
            dropped_log_lines: Counter::default(),
            response_bytes: Counter::default(),
            redirected_restores: Counter::default(),
            refusals: build_refusal_counters(),
            request_seconds,
            stage_seconds,
        }
    }

    /// Records a request that took `latency`. Histograms cannot tell which stage made one request
    /// slow, so the stages of a restore are also logged, at the level `debug`.
    pub(crate) fn record_request(
        &self,
        class: Class,
        latency: Duration,
        stages: Option<StageTimes>,
    ) {
        self.class_request_seconds[class].observe(latency.as_secs_f64());
        let Some(stages) = stages.map(StageTimes::to_array) else { return };
        for (histogram, time) in self.class_stage_seconds[class].iter().zip(stages) {
            histogram.observe(time.as_secs_f64());
        }
        if class == Class::Restore {
            tracing::debug!(stage_micros = ?stages.map(|time| time.as_micros()), "answered a restore");
        }
    }

    pub(crate) fn count_response(&self, response: &Response, byte_count: usize) {
        self.response_bytes.inc_by(byte_count as u64);
        if let Response::Refused(_, refusal) = response {
            self.count_refusal(refusal);
        }
    }

    pub(crate) fn count_refusal(&self, refusal: &Refusal) {
        self.refusals.get_or_create(&[("reason", get_reason(refusal))]).inc();
    }

    /// Counts a restore that has left the queue before its handshake.
    pub(crate) fn count_call_notice(&self, notice: CallNotice) {
        match notice {
            CallNotice::Refused { retry_after_ms } => {
                self.count_refusal(&Refusal::Overloaded { retry_after_ms })
            }
            CallNotice::Redirected(_) => _ = self.redirected_restores.inc(),
            CallNotice::Queued { .. } => {}
        }
    }

    pub(crate) fn register_in(self, registry: &mut Registry) {
        let Self {
            wal_fsync_seconds,
            wal_bytes,
            runtime_mark_missing,
            disk_free_bytes,
            disk_size_bytes,
            ..
        } = self.clone();
        registry.register("wal_fsync_seconds", "Duration of a commit", wal_fsync_seconds);
        registry.register("wal_bytes", "Size of the WAL", wal_bytes);
        let help = "1 if a restart needs recovery from peers";
        registry.register("runtime_mark_missing", help, runtime_mark_missing);
        registry.register("disk_free_bytes", "Available to data_directory", disk_free_bytes);
        registry.register("disk_size_bytes", "File system of data_directory", disk_size_bytes);
        self.register_client_metrics(registry);
    }

    /// Registers the metrics that a process without a disk has too.
    pub(crate) fn register_client_metrics(self, registry: &mut Registry) {
        registry.register("client_connections", "Open client connections", self.connections);
        registry.register("refused_connections", "Closed at the limit", self.refused_connections);
        registry.register(
            "tls_expiry_timestamp_seconds",
            "Expiry of the certificate in use",
            self.tls_expiry_unix_seconds,
        );
        registry.register("dropped_log_lines", "Lost to a full log output", self.dropped_log_lines);
        registry.register("response_bytes", "Bytes sent to clients", self.response_bytes);
        registry.register("redirected_restores", "Sent to a peer", self.redirected_restores);
        registry.register("refusals", "Refusals sent to clients", self.refusals);
        registry.register("request_seconds", "From arrival to answer", self.request_seconds);
        registry.register("stage_seconds", "A part of request_seconds", self.stage_seconds);
        registry.register("accept_seconds", "From accept to the ClientHello", self.accept_seconds);
        registry.register("send_seconds", "From a response to its write", self.send_seconds);
    }
}

pub(crate) fn register_counters<const N: usize>(
    registry: &mut Registry,
    counters: [(&str, &str, u64); N],
) {
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

pub(crate) fn register_gauges<const N: usize>(
    registry: &mut Registry,
    gauges: [(&str, &str, u64); N],
) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}
