//! The options of the subcommands.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::{ArgAction, Args, ValueEnum, value_parser};

use crate::affinity::CpuList;
use crate::dataset::DatasetOptions;
use crate::fault::Fault;
use crate::parsers::{parse_duration, parse_positive_duration, parse_unix_time};
use crate::plan::{
    BatchSize, Benchmark, ClientRoute, Herd, Interface, KeyOptions, Pacing, Part, Plan, Stream,
};
use crate::probe::ProbeAddress;

#[derive(Debug, Args)]
pub(crate) struct HerdOptions {
    /// Restoring clients
    #[arg(long, default_value_t = 12_000, value_parser = value_parser!(u64).range(1..=10_000_000))]
    clients: u64,
    /// The clients arrive at random times within this window; 0s is the instant herd
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    arrival_window: Duration,
    /// Checks that a client needs before it is ready
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u64).range(1..=100_000))]
    working_set: u64,
    /// Give 20% of the clients 1,000 checks instead, and 0.5% 5,000; true with --dataset hierarchy
    #[arg(long, default_value_if("kind", "hierarchy", "true"), action = ArgAction::Set, default_value_t = false, value_name = "BOOL")]
    large_working_sets: bool,
    /// Give the clients old heads without their frontiers, as in a backup of an older client
    #[arg(long)]
    no_frontiers: bool,
    // Off by default, because shared heads warm the nodes' caches of a long log. Turn it on for an
    // overload, whose preparation it cuts from minutes to a second. See journal/goodput.md.
    /// The clients of one process share this many backups' old heads [default: each has its own]
    #[arg(long, value_name = "COUNT", conflicts_with = "interface", value_parser = value_parser!(u64).range(1..=10_000_000))]
    backups: Option<u64>,
    /// Send the checks of --interface agent with `omit_versions`
    #[arg(long)]
    omit_versions: bool,
    /// What each restoring client is
    #[arg(long, value_enum, default_value_t)]
    pub(crate) interface: Interface,
    /// The freshledger program of --interface agent [default: beside this one]
    #[arg(long, requires = "interface")]
    pub(crate) program: Option<PathBuf>,
    /// Inject no fault. Without this option, --fault or --config, one zone is down
    #[arg(long, conflicts_with = "faults")]
    pub(crate) no_fault: bool,
    /// Omit the floor, which first runs the same herd and fleet as bare trips and bytes
    #[arg(long, default_value_if("cold_cache", "true", "true"))]
    pub(crate) no_floor: bool,
    #[command(flatten)]
    pub(crate) run: RunOptions,
}

impl HerdOptions {
    pub(crate) fn to_plan(&self) -> Plan {
        let herd = Herd {
            client_count: self.clients,
            arrival_window: self.arrival_window,
            working_set_size: self.working_set,
            has_large_working_sets: self.large_working_sets,
            interface: self.interface,
            has_frontiers: !self.no_frontiers,
            backup_count: self.backups,
            omits_versions: self.omit_versions,
        };
        self.run.build_plan(Benchmark::Herd(herd), self.arrival_window.max(Duration::from_secs(1)))
    }
}

#[derive(Debug, Args)]
pub(crate) struct StreamOptions {
    /// Closed loop: callers that each start a call when their previous one returns
    #[arg(long, default_value_t = 1_000, value_parser = value_parser!(u64).range(1..=10_000_000))]
    concurrency: u64,
    /// Open loop: operations per second, started on schedule
    #[arg(long, conflicts_with = "concurrency", value_parser = value_parser!(u64).range(1..=1_000_000_000))]
    rate: Option<u64>,
    /// Clients that the calls are spread over, each with its own connections
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..=1_000_000))]
    clients: u64,
    /// Operations in one call
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..=100_000))]
    batch: u64,
    /// The measured time
    #[arg(long, default_value = "10s", value_parser = parse_positive_duration)]
    duration: Duration,
    #[command(flatten)]
    pub(crate) run: RunOptions,
}

impl StreamOptions {
    pub(crate) fn to_plan(&self, build_benchmark: fn(Stream) -> Benchmark) -> Plan {
        let (pacing, client_count) = match self.rate {
            Some(operations_per_second) => {
                (Pacing::OpenLoop { operations_per_second }, self.clients)
            }
            None => (
                Pacing::ClosedLoop { caller_count: self.concurrency },
                self.clients.min(self.concurrency),
            ),
        };
        let stream = Stream { pacing, client_count, batch_size: BatchSize::Fixed(self.batch) };
        self.run.build_plan(build_benchmark(stream), self.duration)
    }
}

#[derive(Debug, Args)]
pub(crate) struct LoadOptions {
    /// The cluster's client.toml, with a writer's credential
    #[arg(long)]
    pub(crate) config: PathBuf,
    /// Write only part I of N, counted from 0
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub(crate) part: Part,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
    #[command(flatten)]
    pub(crate) dataset: DatasetOptions,
}

#[derive(Debug, Args)]
pub(crate) struct BuildOptions {
    /// The node's node.toml, as `cluster init` wrote it. A configured archive must be reachable
    #[arg(long)]
    pub(crate) node_config: PathBuf,
    /// Keep the logs in this directory, such as one on a second volume, and link to them
    #[arg(long)]
    pub(crate) log_directory: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
    #[command(flatten)]
    pub(crate) dataset: DatasetOptions,
}

/// A system to compare with.
#[derive(Debug, Clone, Copy, ValueEnum)]
pub(crate) enum Peer {
    /// Five members of the `etcd` on PATH
    Etcd,
}

#[derive(Debug, Args)]
pub(crate) struct RunOptions {
    /// Background writes per second, open loop
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=1_000_000_000))]
    write_rate: u64,
    /// Background checks per second, open loop. Half of the calls hold one, and the rest 2 to 64
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=1_000_000_000))]
    check_rate: u64,
    /// Background listings per second, open loop. Each reads the first 50 documents of a checked user
    #[arg(long, default_value_t = 0, conflicts_with = "peer", value_parser = value_parser!(u64).range(..=1_000_000))]
    listing_rate: u64,
    /// Long-lived clients that send the background calls; at least one in each process
    #[arg(long, alias = "write-clients", default_value_t = 10, value_parser = value_parser!(u64).range(1..=1_000_000))]
    fleet_clients: u64,
    /// Give every client `with_first_attempt_expiry`, which saves the reissues of grants to busy objects
    #[arg(long)]
    first_attempt_expiry: bool,
    /// How the clients reach the cells
    #[arg(long, value_enum, default_value_t)]
    route: ClientRoute,
    /// Unmeasured steady load before the measured time
    #[arg(long, default_value = "2s", default_value_if("cold_cache", "true", "0s"), value_parser = parse_duration)]
    warmup: Duration,
    /// A call that takes longer fails, and its latency counts as infinite
    #[arg(long, default_value = "10s", value_parser = parse_positive_duration)]
    timeout: Duration,
    /// Run the same work on another system too, alternately
    #[arg(long, conflicts_with = "config")]
    pub(crate) peer: Option<Peer>,
    /// Runs of each system; a local cluster is new for each
    #[arg(long, default_value = "1", conflicts_with = "start")]
    pub(crate) repeats: NonZeroUsize,
    /// Print JSON
    #[arg(long)]
    pub(crate) json: bool,
    /// Also save the raw histograms, for `merge`
    #[arg(long, value_name = "FILE")]
    pub(crate) output: Option<PathBuf>,
    /// The program whose agents are the herd's clients.
    #[arg(skip)]
    pub(crate) agent_program: Option<PathBuf>,
    /// Whether the floor is measured if there are probes.
    #[arg(skip)]
    pub(crate) has_floor: bool,
    #[command(flatten, next_help_heading = "Data and skew")]
    dataset: DatasetOptions,
    #[command(flatten)]
    keys: KeyOptions,
    #[command(flatten, next_help_heading = "Local cluster")]
    pub(crate) cluster: LocalClusterOptions,
    #[command(flatten, next_help_heading = "Load generator")]
    pub(crate) generator: GeneratorOptions,
}

impl RunOptions {
    fn build_plan(&self, benchmark: Benchmark, duration: Duration) -> Plan {
        let build_stream = |operations_per_second, batch_size| {
            let pacing = Pacing::OpenLoop { operations_per_second };
            let stream = Stream { pacing, client_count: self.fleet_clients, batch_size };
            (operations_per_second > 0).then_some(stream)
        };
        let Self { warmup, timeout, dataset, keys, .. } = *self;
        Plan {
            benchmark,
            background_writes: build_stream(self.write_rate, BatchSize::Fixed(1)),
            background_checks: build_stream(self.check_rate, BatchSize::Mixed),
            background_listings: build_stream(self.listing_rate, BatchSize::Fixed(1)),
            has_first_attempt_expiry: self.first_attempt_expiry,
            route: self.route,
            warmup,
            duration,
            timeout,
            dataset,
            keys,
        }
    }
}

#[derive(Debug, Args)]
#[group(multiple = true, conflicts_with = "config")]
pub(crate) struct LocalClusterOptions {
    /// Nodes, a multiple of 5
    #[arg(long, default_value_t = 5)]
    pub(crate) nodes: usize,
    /// Learners in addition, spread over the cells and their zones
    #[arg(long, default_value_t = 0)]
    pub(crate) learners: usize,
    /// Warm spares in addition, spread over the cells and their zones
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub(crate) spares: usize,
    /// Dedicated gateways in addition, spread over the zones
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub(crate) gateways: usize,
    /// Shards
    #[arg(long, default_value_t = 64)]
    pub(crate) shards: u8,
    /// A line of TOML for every node's configuration, such as storage.cache_mib=64; repeatable
    #[arg(long = "node-setting", value_name = "KEY=VALUE")]
    pub(crate) node_settings: Vec<String>,
    // Off by default, because a running cluster has warm caches. Turn it on to measure the disk
    // reads that the preparation of a herd would hide. See journal/benchmark-method.md.
    /// Restart the servers and evict their files from the page cache before the run
    #[arg(long)]
    pub(crate) cold_cache: bool,
    /// zone-down, zone-up, zone-rollback, node-pause, node-kill, node-rebuild or cluster-restart, at a measured TIME or else before the run; repeatable
    #[arg(long = "fault", value_name = "KIND[@TIME]")]
    pub(crate) faults: Vec<Fault>,
    /// CPUs for the servers, such as 0-7
    #[arg(long, value_name = "LIST")]
    pub(crate) server_cpus: Option<CpuList>,
}

#[derive(Debug, Args)]
pub(crate) struct GeneratorOptions {
    /// The client.toml of a running cluster for tests only; without --part, a missing data set is loaded into it
    #[arg(long)]
    pub(crate) config: Option<PathBuf>,
    /// Generate only part I of N of the load, counted from 0
    #[arg(long, value_name = "I/N", requires_all = ["start", "output"])]
    pub(crate) part: Option<Part>,
    /// When the measured time begins, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", group = "start", requires = "config", value_parser = parse_unix_time)]
    pub(crate) start_at: Option<SystemTime>,
    /// Print `prepared`, and then read from standard input when all load begins, in the unit of --start-at
    #[arg(long, group = "start", requires = "config")]
    pub(crate) wait_for_start: bool,
    /// The `probe` beside a live node of the --config cluster; repeatable
    #[arg(long = "probe", value_name = "NODE_ID=HOST:PORT", requires = "config")]
    pub(crate) probes: Vec<ProbeAddress>,
    /// Load generator processes [default: enough for the CPUs and the open file limit]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_024))]
    pub(crate) processes: Option<u64>,
    /// CPUs for the load generator, such as 8-15,24-31
    #[arg(long, value_name = "LIST")]
    pub(crate) client_cpus: Option<CpuList>,
}
