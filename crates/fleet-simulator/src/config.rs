//! The sizes of the deployment, of its machines and of the load.

use std::time::Duration;

use clap::{Parser, ValueEnum, value_parser};
use freshledger_client::parse_duration;
use freshledger_protocol::limits::{CELL_SIZE, SHARD_COUNT_MAX};

use crate::costs::{CALIBRATED_COSTS, DEFAULT_COSTS, ModelCosts};

const SHARDS_PER_CELL: u32 = 22;
pub(crate) const ZONE_COUNT: u32 = 3;

/// Why a node is slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Slowdown {
    /// All threads of the process share one core
    OneCore,
    /// The process is stopped for 30 of every 60 ms
    Stops,
    /// Each disk operation takes 100 ms, and one shard's answer in 20 needs a read
    SlowDisk,
    /// No disk operation ends, and as many answers need a read
    HungDisk,
    /// Each packet that the machine sends is 300 ms late
    Delay,
    /// The machine loses 5% of the packets that it sends or receives
    Loss,
}

/// How the clients reach the cells.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ClientRoute {
    /// Directly, as no node serves as a gateway
    WithoutGateways,
    /// As the client library chooses
    Automatic,
    /// Through a gateway
    Gateway,
}

/// The parameters of a run. The defaults are one cell of the reference deployment, with all clients
/// and a third of their load. Counts and rates are totals before the division by `scale`.
#[derive(Debug, Clone, Copy, PartialEq, Parser)]
pub struct Config {
    /// Determines the whole run
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Divides the clients, their rates and the capacity of each machine
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=128))]
    pub scale: u32,
    /// Threads of the simulator, which do not affect the result
    #[arg(long = "threads", default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    pub thread_count: u32,

    /// Cells of five nodes
    #[arg(long = "cells", default_value_t = 1, value_parser = value_parser!(u32).range(1..=64))]
    pub cell_count: u32,
    /// Learners of each cell
    #[arg(long = "learners", default_value_t = 0, value_parser = value_parser!(u32).range(0..=64))]
    pub learner_count: u32,
    /// Gives the clients no list of learners, so that voters redirect them
    #[arg(long = "discover-learners")]
    pub discovers_learners: bool,
    /// Whether the nodes serve as gateways, and the clients use them
    #[arg(long, value_enum, default_value = "without-gateways")]
    pub route: ClientRoute,
    /// Servers in each zone, whose links its nodes share. Without it, each node has a server
    #[arg(long = "zone-servers", value_parser = value_parser!(u32).range(1..), requires = "is_calibrated")]
    pub zone_server_count: Option<u32>,
    /// Machines that run the clients
    #[arg(long = "load-hosts", default_value_t = 16, value_parser = value_parser!(u32).range(1..=4_096))]
    pub load_host_count: u32,
    /// Records whose proof sizes the network carries
    #[arg(long = "records", default_value_t = 17_000_000, value_parser = value_parser!(u64).range(1_000..))]
    pub record_count: u64,

    /// Long-lived clients
    #[arg(long = "clients", default_value_t = 12_000, value_parser = value_parser!(u32).range(1..))]
    pub client_count: u32,
    /// Their checks in each second
    #[arg(long, default_value_t = 83_333)]
    pub check_rate: u32,
    /// Their writes in each second
    #[arg(long, default_value_t = 10_000)]
    pub write_rate: u32,
    /// The timeout of their calls. An overload lasts twice as long
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// The time of the first disturbance
    #[arg(long, default_value = "7s", value_parser = parse_duration)]
    pub warmup: Duration,
    /// How long the fleet runs after the disturbances. With 0s, its recovery is not checked
    #[arg(long, default_value = "7s", value_parser = parse_duration)]
    pub cooldown: Duration,
    /// Also reports the bare round trip and the stage times of restores
    #[arg(long = "trace")]
    pub is_traced: bool,

    /// What slows the node of a scenario with a slow node. Without it, the run is their baseline
    #[arg(long)]
    pub slowdown: Option<Slowdown>,

    /// New clients in each second of a gradual herd
    #[arg(long, default_value_t = 400)]
    pub herd_rate: u32,
    /// The duration of a gradual herd
    #[arg(long, default_value = "4s", value_parser = parse_duration)]
    pub herd_duration: Duration,
    /// Clients of an instant herd
    #[arg(long = "instant-herd-clients", default_value_t = 12_000)]
    pub instant_herd_size: u32,
    /// Checks of a restore
    #[arg(long = "working-set", default_value_t = 85)]
    pub working_set_size: usize,

    /// Cores of a machine that serve or run clients
    #[arg(long = "cores", default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    pub core_count: u32,
    /// Empty packets that a machine moves in one second, in both directions together. `--calibrated`
    /// doubles the default
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..))]
    #[arg(default_value_if("is_calibrated", "true", "200000"))]
    pub packet_rate: u32,
    /// MB/s of a machine in both directions together, apart from the time for each packet
    #[arg(long = "bandwidth", default_value_t = 400, value_parser = value_parser!(u32).range(1..))]
    pub bandwidth_mb: u32,
    /// A link drops a packet that would wait longer
    #[arg(long, default_value = "150ms", value_parser = parse_duration)]
    pub link_delay_max: Duration,
    /// Bytes of the largest packet
    #[arg(long, default_value_t = 60_000, value_parser = value_parser!(u32).range(576..))]
    pub mtu: u32,
    /// Times in each second that a machine stalls, for 0.5 to 60 ms
    #[arg(long, default_value_t = 60)]
    pub stall_rate: u32,

    /// Uses the model that reproduces the measured latencies. Turn it on to predict the effect of a change.
    /// It is off because its faster links and rarer stalls make an easier test of load control:
    /// see journal/fleet-calibration.md
    #[arg(long = "calibrated", conflicts_with = "stall_rate")]
    pub is_calibrated: bool,
    /// A packet's mean wait in the shared hosts, for each 100,000 packets/s of all machines together
    #[arg(long, default_value = "400us", value_parser = parse_duration, requires = "is_calibrated")]
    pub host_delay: Duration,
    /// The mean number of packets between two stalls of a machine
    #[arg(long, default_value_t = 750, value_parser = value_parser!(u32).range(128..), requires = "is_calibrated")]
    pub packets_per_stall: u32,
}

impl Default for Config {
    /// With `FLEET_SIMULATOR_CALIBRATED` in the environment, the tests run on the calibrated model.
    fn default() -> Self {
        let flag = std::env::var_os("FLEET_SIMULATOR_CALIBRATED").map(|_| "--calibrated");
        Self::parse_from([env!("CARGO_PKG_NAME")].into_iter().chain(flag))
    }
}

impl Config {
    pub(crate) fn get_costs(&self) -> ModelCosts {
        if self.is_calibrated { CALIBRATED_COSTS } else { DEFAULT_COSTS }
    }

    pub(crate) fn count_nodes(&self) -> u32 {
        self.count_voters() + self.cell_count * self.learner_count
    }

    /// Returns the nodes that share a server, rounded down.
    pub(crate) fn count_server_nodes(&self) -> u32 {
        self.zone_server_count.map_or(1, |count| (self.count_nodes() / count / ZONE_COUNT).max(1))
    }

    pub(crate) fn count_voters(&self) -> u32 {
        self.cell_count * CELL_SIZE as u32
    }

    pub(crate) fn count_shards(&self) -> u8 {
        (self.cell_count * SHARDS_PER_CELL).min(SHARD_COUNT_MAX.into()) as u8
    }

    /// Returns the scaled part of `total_count` that belongs to the load host at `host_index`.
    pub(crate) fn divide_count(&self, total_count: u32, host_index: u32) -> u32 {
        (total_count.div_ceil(self.scale) + host_index) / self.load_host_count
    }
}
