//! The increase of a node's latency histograms during a run.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const PREFIX: &str = "freshledger_";

/// Quantiles are interpolated within a bucket, whose bounds differ by a factor of 2.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HistogramFigures {
    pub(crate) count: u64,
    pub(crate) mean_ms: f64,
    pub(crate) p50_ms: Option<f64>,
    pub(crate) p99_ms: Option<f64>,
}

#[derive(Debug, Clone, Default)]
struct Histogram {
    sum_seconds: f64,
    /// Upper bounds in seconds, ascending, each with its cumulative count.
    buckets: Vec<(f64, f64)>,
}

impl Histogram {
    fn get_count(&self) -> f64 {
        self.buckets.last().map_or(0.0, |(_, count)| *count)
    }

    fn add_multiple(&mut self, other: &Self, factor: f64) {
        self.sum_seconds += factor * other.sum_seconds;
        self.buckets.resize(other.buckets.len(), (0.0, 0.0));
        for (bucket, (bound, count)) in self.buckets.iter_mut().zip(&other.buckets) {
            *bucket = (*bound, bucket.1 + factor * count);
        }
    }

    fn compute_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = quantile * self.get_count();
        let lower_buckets = std::iter::once(&(0.0, 0.0)).chain(&self.buckets);
        let (lower, upper) = lower_buckets.zip(&self.buckets).find(|(_, upper)| upper.1 >= rank)?;
        let seconds = lower.0 + (upper.0 - lower.0) * (rank - lower.1) / (upper.1 - lower.1);
        seconds.is_finite().then_some(seconds * 1e3)
    }
}

/// Returns the histograms of seconds on a metrics `page`, by their names with their labels.
fn parse_histograms(page: &str) -> BTreeMap<String, Histogram> {
    let mut histograms = BTreeMap::<String, Histogram>::new();
    let mut parse_line = |line: &str| {
        let (series, value) = line.strip_prefix(PREFIX)?.rsplit_once(' ')?;
        let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
        let (name, suffix) =
            name.rsplit_once('_').filter(|(name, _)| name.ends_with("_seconds"))?;
        let (bounds, labels): (Vec<_>, Vec<_>) =
            labels.split_terminator(',').partition(|label| label.starts_with("le="));
        let values = labels.iter().filter_map(|label| label.split('"').nth(1));
        let key = Vec::from_iter(std::iter::once(name).chain(values)).join("/");
        let (histogram, value) = (histograms.entry(key).or_default(), value.parse().ok()?);
        match suffix {
            "sum" => histogram.sum_seconds = value,
            "bucket" => {
                histogram.buckets.push((bounds.first()?.split('"').nth(1)?.parse().ok()?, value))
            }
            _ => {}
        }
        Some(())
    };
    page.lines().for_each(|line| _ = parse_line(line));
    histograms
}

#[derive(Debug, Default)]
pub(crate) struct NodeHistograms {
    previous: Option<BTreeMap<String, Histogram>>,
    increase: BTreeMap<String, Histogram>,
}

impl NodeHistograms {
    pub(crate) fn record_scrape(&mut self, page: &str) {
        let current = parse_histograms(page);
        for (name, histogram) in &current {
            let Some(previous) = &self.previous else { break };
            let increase = self.increase.entry(name.clone()).or_default();
            increase.add_multiple(histogram, 1.0);
            // A count decreases only when the node restarts.
            let earlier = previous.get(name).filter(|it| it.get_count() <= histogram.get_count());
            earlier.into_iter().for_each(|earlier| increase.add_multiple(earlier, -1.0));
        }
        self.previous = Some(current);
    }

    /// Returns the histograms that have grown since the first scrape.
    pub(crate) fn to_figures(&self) -> BTreeMap<String, HistogramFigures> {
        let convert_histogram = |histogram: &Histogram| HistogramFigures {
            count: histogram.get_count() as u64,
            mean_ms: 1e3 * histogram.sum_seconds / histogram.get_count(),
            p50_ms: histogram.compute_quantile_ms(0.5),
            p99_ms: histogram.compute_quantile_ms(0.99),
        };
        let grown = self.increase.iter().filter(|(_, histogram)| histogram.get_count() > 0.0);
        grown.map(|(name, histogram)| (name.clone(), convert_histogram(histogram))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_exclude_earlier_samples_and_survive_a_restart() {
        let mut histograms = NodeHistograms::default();
        for [sum, fast, total] in [[9, 50, 50], [10, 51, 52], [1, 1, 2]] {
            let name = "freshledger_stage_seconds";
            let labels = r#"class="read",stage="round""#;
            histograms.record_scrape(&format!(
                "{name}_sum{{{labels}}} {sum}\n{name}_count{{{labels}}} {total}\n\
                 {name}_bucket{{le=\"0.25\",{labels}}} {fast}\n\
                 {name}_bucket{{le=\"+Inf\",{labels}}} {total}\n\
                 freshledger_send_seconds_sum 0\nfreshledger_clock_offset_seconds 3\n"
            ));
        }
        let figures =
            HistogramFigures { count: 4, mean_ms: 500.0, p50_ms: Some(250.0), p99_ms: None };
        assert_eq!(histograms.to_figures(), [("stage_seconds/read/round".into(), figures)].into());
    }
}
