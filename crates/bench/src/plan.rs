//! The load of one run, and its division over machines and processes.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use clap::{Args, ValueEnum};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::dataset::DatasetOptions;
use crate::distributions::mix_bits;
use crate::parsers::parse_number;

/// One of `count` equal shares. Part `index` owns the items whose index is `index` modulo `count`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) index: u64,
    pub(crate) count: u64,
}

impl Part {
    pub(crate) const WHOLE: Self = Self { index: 0, count: 1 };

    /// Divides this part. Other parts may be divided by a different `count`.
    pub(crate) fn split_into(self, count: u64) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self {
            index: self.index + index * self.count,
            count: self.count * count,
        })
    }

    /// Iterates over this part's indexes below `total_count`.
    pub(crate) fn list_indexes(self, total_count: u64) -> impl Iterator<Item = u64> + Send {
        (self.index..total_count).step_by(self.count as usize)
    }

    pub(crate) fn count_indexes(self, total_count: u64) -> u64 {
        total_count.saturating_sub(self.index).div_ceil(self.count)
    }
}

impl fmt::Display for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(index, count)| (index.parse::<u16>(), count.parse())) {
            Some((Ok(index), Ok(count))) if index < count => {
                Ok(Self { index: index.into(), count: count.into() })
            }
            _ => Err("expected I/N with 0 <= I < N <= 65535"),
        }
    }
}

/// When calls start.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Pacing {
    /// On a schedule, whether or not earlier calls have returned.
    OpenLoop { operations_per_second: u64 },
    /// Each caller starts its next call when the previous one returns.
    ClosedLoop { caller_count: u64 },
}

/// The operations in one call.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum BatchSize {
    /// Half of the calls hold one operation. The rest are log-uniform in [`MIXED_BATCH_SIZES`].
    Mixed,
    #[serde(untagged)]
    Fixed(u64),
}

const MIXED_BATCH_SIZES: Range<u64> = 2..65;

impl BatchSize {
    pub(crate) fn sample_size(self, rng: &mut SmallRng) -> u64 {
        let Range { start, end } = MIXED_BATCH_SIZES;
        match self {
            Self::Fixed(size) => size,
            Self::Mixed if rng.random() => 1,
            Self::Mixed => (start as f64 * (end as f64 / start as f64).powf(rng.random())) as u64,
        }
    }

    pub(crate) fn compute_mean(self) -> f64 {
        let compute_weight = |sizes: Range<u64>| (sizes.end as f64 / sizes.start as f64).ln();
        let weighted_sizes =
            MIXED_BATCH_SIZES.map(|size| size as f64 * compute_weight(size..size + 1));
        match self {
            Self::Fixed(size) => size as f64,
            Self::Mixed => {
                f64::midpoint(1.0, weighted_sizes.sum::<f64>() / compute_weight(MIXED_BATCH_SIZES))
            }
        }
    }
}

/// A steady stream of calls.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stream {
    pub(crate) pacing: Pacing,
    pub(crate) client_count: u64,
    pub(crate) batch_size: BatchSize,
}

/// How a restoring client reaches the ledger.
#[derive(Debug, Clone, Copy, Default, PartialEq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Interface {
    /// A new client in the load generator's process
    #[default]
    Library,
    /// A new agent process with its own head file, timed from its start and called over HTTP
    Agent,
}

/// Restoring clients.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Herd {
    pub(crate) client_count: u64,
    pub(crate) arrival_window: Duration,
    pub(crate) working_set_size: u64,
    #[serde(default)]
    pub(crate) has_large_working_sets: bool,
    #[serde(default)]
    pub(crate) interface: Interface,
    #[serde(default)]
    pub(crate) has_frontiers: bool,
    /// The distinct backups in one process, if its clients share them.
    #[serde(default)]
    pub(crate) backup_count: Option<u64>,
    #[serde(default)]
    pub(crate) omits_versions: bool,
}

impl Herd {
    /// Returns the number of checks that the client at `client_index` needs.
    pub(crate) fn get_working_set_size(&self, client_index: u64) -> u64 {
        // Not the index itself, because a part has every n-th client.
        match mix_bits(client_index) % 200 {
            0 if self.has_large_working_sets => 5_000,
            1..=40 if self.has_large_working_sets => 1_000,
            _ => self.working_set_size,
        }
    }
}

/// The calls whose figures a benchmark reports first.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Benchmark {
    Herd(Herd),
    Checks(Stream),
    Writes(Stream),
}

impl Benchmark {
    pub(crate) fn get_client_count(&self) -> u64 {
        match self {
            Self::Herd(herd) => herd.client_count,
            Self::Checks(stream) | Self::Writes(stream) => stream.client_count,
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Args, Serialize, Deserialize)]
pub(crate) struct KeyOptions {
    /// Zipf exponent of the documents' popularity; 0 is uniform
    #[arg(long, default_value_t = 0.9, value_parser = parse_number::<4>)]
    pub(crate) zipf: f64,
    /// Share of checks redirected to one document
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_number::<1>)]
    pub(crate) hot_document_share: f64,
    /// Share of writes redirected to one shard
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_number::<1>)]
    pub(crate) hot_shard_share: f64,
    /// Share of writes redirected to the largest group, and to the most popular document's top folder
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_number::<1>)]
    #[serde(default)]
    pub(crate) hot_object_share: f64,
    /// Share of checks redirected to a document with a group grant, whose members then ask
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = parse_number::<1>)]
    pub(crate) group_share: f64,
    /// Share of checks that target a grant or revocation that was just acknowledged
    #[arg(long, value_name = "SHARE", default_value_t = 0.02, value_parser = parse_number::<1>)]
    pub(crate) probe_share: f64,
}

/// The load of a whole run. Counts and rates are totals over all parts.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) benchmark: Benchmark,
    pub(crate) background_writes: Option<Stream>,
    /// Sent by the same clients as `background_writes`: the fleet.
    pub(crate) background_checks: Option<Stream>,
    #[serde(default)]
    pub(crate) background_listings: Option<Stream>,
    #[serde(default)]
    pub(crate) has_first_attempt_expiry: bool,
    #[serde(default)]
    pub(crate) route: ClientRoute,
    pub(crate) warmup: Duration,
    pub(crate) duration: Duration,
    pub(crate) timeout: Duration,
    pub(crate) dataset: DatasetOptions,
    pub(crate) keys: KeyOptions,
}

impl Plan {
    pub(crate) fn count_fleet_clients(&self) -> u64 {
        let stream = self.background_writes.or(self.background_checks).or(self.background_listings);
        stream.map_or(0, |stream| stream.client_count)
    }
}

/// How a run's clients reach the cells.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ClientRoute {
    /// As the client library chooses
    #[default]
    Automatic,
    /// By a connection to each cell
    Direct,
    /// Through a gateway
    Gateway,
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn mixed_batches_have_the_stated_sizes_and_the_computed_mean() {
        let mut rng = SmallRng::seed_from_u64(1);
        let sizes: Vec<_> = (0..100_000).map(|_| BatchSize::Mixed.sample_size(&mut rng)).collect();
        let count_sizes = |range: Range<u64>| sizes.iter().filter(|it| range.contains(it)).count();
        assert!(count_sizes(1..2).abs_diff(50_000) < 500);
        assert!(count_sizes(2..4).abs_diff(count_sizes(32..64)) < 500);
        assert_eq!(sizes.iter().max(), Some(&64));
        let mean = sizes.iter().sum::<u64>() as f64 / 1e5;
        assert!((mean / BatchSize::Mixed.compute_mean() - 1.0).abs() < 0.01, "{mean}");
    }

    #[test]
    fn unevenly_split_parts_cover_every_index_once() {
        let machines = Part::WHOLE.split_into(3).zip([1, 4, 7]);
        let parts: Vec<_> = machines.flat_map(|(part, count)| part.split_into(count)).collect();
        let mut indexes: Vec<_> = parts.iter().flat_map(|part| part.list_indexes(100)).collect();
        indexes.sort_unstable();
        assert_eq!(indexes, Vec::from_iter(0..100));
        assert_eq!(parts.iter().map(|part| part.count_indexes(100)).sum::<u64>(), 100);
    }

    #[test]
    fn malformed_parts_are_rejected() {
        for text in ["", "1", "1/1", "0/0", "-1/2", "a/b"] {
            assert!(text.parse::<Part>().is_err(), "{text:?}");
        }
    }
}
