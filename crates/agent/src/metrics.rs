//! The agent's Prometheus metrics.

use std::time::Duration;

use freshledger_client::Statistics;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::error::ErrorKind;
use crate::readiness::ReadinessReport;

pub(crate) const METRICS_MEDIA_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Label = [(&'static str, String); 1];

pub(crate) struct Metrics {
    request_seconds: Family<Label, Histogram>,
    errors: Family<Label, Counter>,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        // Buckets double from 0.25 ms to 16 s.
        let build_histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 17));
        let errors = Family::default();
        // These are worth an alert, and `rate` ignores a series' first sample.
        use ErrorKind::*;
        for kind in
            [Unauthorized, Internal, VerificationFailed, Unavailable, Overloaded, OutcomeUnknown]
        {
            drop(errors.get_or_create(&build_error_label(kind)));
        }
        Self { request_seconds: Family::new_with_constructor(build_histogram), errors }
    }

    /// Records a request to `path` whose response began after `duration`.
    pub(crate) fn record_request(&self, path: &str, error: Option<ErrorKind>, duration: Duration) {
        // Only a routed path becomes a label, so that callers cannot create series.
        let is_routed = !matches!(error, Some(ErrorKind::NotFound | ErrorKind::Unauthenticated));
        let label = [("path", if is_routed { path } else { "other" }.to_owned())];
        self.request_seconds.get_or_create(&label).observe(duration.as_secs_f64());
        if let Some(kind) = error {
            self.record_error(kind);
        }
    }

    pub(crate) fn record_error(&self, kind: ErrorKind) {
        self.errors.get_or_create(&build_error_label(kind)).inc();
    }

    pub(crate) fn render_text(&self, readiness: &ReadinessReport, client: Statistics) -> String {
        let mut registry = Registry::with_prefix("freshledger_agent");
        registry.register(
            "request_seconds",
            "Time until a response begins",
            self.request_seconds.clone(),
        );
        registry.register("errors", "Failed requests and refused connections", self.errors.clone());
        for (name, help, value) in [
            ("ready", "1 if the agent is ready", f64::from(readiness.ready)),
            (
                "uncertified_shards",
                "Shards without a head since the start",
                readiness.uncertified_shards.len() as f64,
            ),
            (
                "forked_shards",
                "Shards with a proven fork or rollback",
                readiness.forked_shards.len() as f64,
            ),
            (
                "clock_offset_seconds",
                "Offset from the nodes' clocks, or 0 within 1 s",
                readiness.clock_offset_ms.unwrap_or(0) as f64 / 1e3,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in [
            ("node_requests", "Certified requests sent", client.request_count),
            ("node_retries", "Requests queued again after a failure", client.retry_count),
            ("node_hedges", "Retries after a node fell silent", client.hedge_count),
            ("node_response_bytes", "Bytes of responses", client.response_bytes),
            ("node_connections", "TLS connections established", client.connection_count),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}

fn build_error_label(kind: ErrorKind) -> Label {
    [("error", kind.to_string())]
}
