//! Disturbances, and the named scenarios that combine them.

use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use freshledger_protocol::NodeId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::Config;
use crate::config::{Slowdown, ZONE_COUNT};

const SECOND: Duration = Duration::from_secs(1);
/// The cells have elected their leaders by then.
pub(crate) const LOAD_START: Duration = SECOND;
/// The most checks that one cell of default machines sustains in a second.
const CELL_CHECK_CAPACITY: u32 = 400_000;
/// The calibrated machines complete 1.5 times as many in an overload.
const CALIBRATED_CELL_CHECK_CAPACITY: u32 = 600_000;
/// It holds two members of the first cell.
const FAILED_ZONE: DisturbanceKind = DisturbanceKind::Fault(Fault::ZoneFailure(0));
const FAULTY_NODE: NodeId = NodeId(2);
/// The node that the slowdowns affect. Another member of its cell is in its zone.
pub const SLOW_NODE: NodeId = FAULTY_NODE;

/// A failure of nodes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// The nodes of this zone lose all packets.
    ZoneFailure(u32),
    /// The process stops. Its kernel still accepts connections and acknowledges data.
    Pause(NodeId),
    /// The hypervisor withholds half of the time from the whole machine.
    CpuSteal(NodeId),
    /// The node answers, but slowly.
    Slow(NodeId, Slowdown),
    /// The node applies no entry.
    Lag(NodeId),
    /// The node loses all packets from and to its peers, but none of its clients'.
    PeerPartition(NodeId),
    /// Every process is killed, and starts again at the end.
    Restart,
}

/// A fault or an additional load. Counts and rates are totals before the division by the scale.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DisturbanceKind {
    /// A failure of nodes.
    Fault(Fault),
    /// New clients arrive at uniformly random times, and each restores a working set.
    Herd {
        /// The number of those clients.
        client_count: u32,
    },
    /// The fleet sends further checks.
    Overload {
        /// Those checks in each second.
        check_rate: u32,
    },
}

/// A disturbance with its time.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Disturbance {
    /// What happens.
    pub kind: DisturbanceKind,
    /// When it happens. One that ends at [`Duration::MAX`] is a condition of the whole run.
    pub period: Range<Duration>,
}

impl DisturbanceKind {
    fn schedule_at(self, start: Duration, duration: Duration) -> Disturbance {
        Disturbance { kind: self, period: start..start.saturating_add(duration) }
    }
}

/// Everything that determines a run.
#[derive(Debug, Clone, PartialEq)]
pub struct Plan {
    /// The deployment and its steady load.
    pub config: Config,
    /// The disturbances, in any order. They may overlap.
    pub disturbances: Vec<Disturbance>,
}

impl Plan {
    /// Returns the checks that the deployment can complete in a second, before scaling.
    pub fn compute_check_capacity(config: &Config) -> u32 {
        config.cell_count
            * if config.is_calibrated {
                CALIBRATED_CELL_CHECK_CAPACITY
            } else {
                CELL_CHECK_CAPACITY
            }
    }

    /// Returns the end of the last disturbance that has one.
    pub(crate) fn find_scheduled_end(&self) -> Duration {
        let ends = self.disturbances.iter().map(|disturbance| disturbance.period.end);
        ends.filter(|end| *end < Duration::MAX).fold(self.config.warmup, Duration::max)
    }

    pub(crate) fn list_faults(&self) -> impl Iterator<Item = (Fault, &Range<Duration>)> {
        self.disturbances.iter().filter_map(|Disturbance { kind, period }| match kind {
            DisturbanceKind::Fault(fault) => Some((*fault, period)),
            _ => None,
        })
    }

    /// Lists the times at which a fault begins or ends.
    pub(crate) fn list_fault_changes(&self) -> impl Iterator<Item = Duration> {
        let times = self.list_faults().flat_map(|(_, period)| [period.start, period.end]);
        times.filter(|time| *time < Duration::MAX)
    }
}

/// A named set of disturbances.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// The fleet alone
    Steady,
    /// A gradual herd while a zone is down
    Headline,
    /// A zone fails 2 s before a gradual herd, and returns in its middle
    ZoneBeforeHerd,
    /// A zone fails 200 ms before a gradual herd, and returns at its end
    ZoneAheadOfHerd,
    /// A zone fails in the middle of a gradual herd, and returns 1 s after it
    ZoneDuringHerd,
    /// A node pauses for 2 s
    Pause,
    /// The headline, with a machine that runs at half speed for 2 s
    CpuSteal,
    /// A node has `--slowdown` from 1 s before a gradual herd until its end
    SlowNode,
    /// The same while a zone is down
    SlowNodeZoneDown,
    /// The same for every node, with all zones up
    SlowCell,
    /// A node has `--slowdown` in every other second, beside a gradual herd
    FlappingNode,
    /// The fleet connects while a zone is down, and runs for 40 s after the zone's return
    UnevenLoad,
    /// A node applies nothing for 5 s
    Lag,
    /// A node is cut from its peers for 3 s
    PeerPartition,
    /// All nodes are down for 1 s
    Restart,
    /// A whole herd arrives in one instant while a zone is down
    InstantHerd,
    /// An instant herd with an MTU of 1,500, with all zones up and a third of the fleet's load
    SmallPackets,
    /// The instant herd with link queues of 30 ms
    ShortQueues,
    /// Checks at the capacity
    Overload1x,
    /// Checks at 5 times the capacity
    Overload5x,
    /// Checks at 20 times the capacity
    Overload20x,
    /// Two to four disturbances that the seed chooses, which begin within 2 s
    Random,
}

impl Scenario {
    /// Returns the run of this scenario on the deployment of `config`.
    pub fn build_plan(self, config: Config) -> Plan {
        let config = match self {
            Self::SmallPackets => Config {
                mtu: 1_500,
                check_rate: config.check_rate / 3,
                write_rate: config.write_rate / 3,
                ..config
            },
            Self::ShortQueues => Config { link_delay_max: Duration::from_millis(30), ..config },
            _ => config,
        };
        Plan { disturbances: self.list_disturbances(&config), config }
    }

    fn list_slowdowns(self, config: &Config) -> impl Iterator<Item = Disturbance> {
        let (start, duration) = (config.warmup, SECOND + config.herd_duration);
        let slowdowns: Vec<_> = match self {
            Self::SlowCell => {
                (1..=config.count_nodes()).map(|id| (NodeId(id), start, duration)).collect()
            }
            Self::FlappingNode => (0..duration.as_secs() as u32)
                .step_by(2)
                .map(|index| (SLOW_NODE, start + SECOND * index, SECOND))
                .collect(),
            _ => vec![(SLOW_NODE, start, duration)],
        };
        slowdowns.into_iter().filter_map(|(node, start, duration)| {
            let kind = DisturbanceKind::Fault(Fault::Slow(node, config.slowdown?));
            Some(kind.schedule_at(start, duration))
        })
    }

    fn list_disturbances(self, config: &Config) -> Vec<Disturbance> {
        let Config { warmup: start, herd_duration, instant_herd_size: client_count, .. } = *config;
        let herd_size = (f64::from(config.herd_rate) * herd_duration.as_secs_f64()) as u32;
        let build_herd = |delay| {
            DisturbanceKind::Herd { client_count: herd_size }
                .schedule_at(start + delay, herd_duration)
        };
        let build_fault = |fault, seconds| {
            vec![DisturbanceKind::Fault(fault).schedule_at(start, SECOND * seconds)]
        };
        let build_overload = |factor: u32| {
            let total_rate = factor * Plan::compute_check_capacity(config);
            let check_rate = total_rate.saturating_sub(config.check_rate);
            vec![DisturbanceKind::Overload { check_rate }.schedule_at(start, 2 * config.timeout)]
        };
        let lost_zone = FAILED_ZONE.schedule_at(LOAD_START, Duration::MAX);
        let instant_herd =
            DisturbanceKind::Herd { client_count }.schedule_at(start, Duration::ZERO);
        match self {
            Self::Steady => Vec::new(),
            Self::Headline => vec![lost_zone, build_herd(Duration::ZERO)],
            Self::ZoneBeforeHerd => vec![
                FAILED_ZONE.schedule_at(start, 2 * SECOND + herd_duration / 2),
                build_herd(2 * SECOND),
            ],
            Self::ZoneAheadOfHerd => {
                vec![
                    FAILED_ZONE.schedule_at(start, SECOND / 5 + herd_duration),
                    build_herd(SECOND / 5),
                ]
            }
            Self::ZoneDuringHerd => vec![
                FAILED_ZONE.schedule_at(start + herd_duration / 2, herd_duration / 2 + SECOND),
                build_herd(Duration::ZERO),
            ],
            Self::Pause => build_fault(Fault::Pause(FAULTY_NODE), 2),
            Self::CpuSteal => [
                Self::Headline.list_disturbances(config),
                build_fault(Fault::CpuSteal(FAULTY_NODE), 2),
            ]
            .concat(),
            Self::SlowNode | Self::SlowNodeZoneDown | Self::SlowCell | Self::FlappingNode => {
                let lost_zone = (self == Self::SlowNodeZoneDown).then_some(lost_zone);
                self.list_slowdowns(config).chain(lost_zone).chain([build_herd(SECOND)]).collect()
            }
            Self::UnevenLoad => vec![
                FAILED_ZONE.schedule_at(LOAD_START, start - LOAD_START),
                DisturbanceKind::Herd { client_count: 0 }.schedule_at(start, 40 * SECOND),
            ],
            Self::Lag => build_fault(Fault::Lag(FAULTY_NODE), 5),
            Self::PeerPartition => build_fault(Fault::PeerPartition(FAULTY_NODE), 3),
            Self::Restart => build_fault(Fault::Restart, 1),
            Self::InstantHerd | Self::ShortQueues => vec![lost_zone, instant_herd],
            Self::SmallPackets => vec![instant_herd],
            Self::Overload1x => build_overload(1),
            Self::Overload5x => build_overload(5),
            Self::Overload20x => build_overload(20),
            Self::Random => {
                let mut rng = SmallRng::seed_from_u64(config.seed);
                (0..rng.random_range(2..=4)).map(|_| sample_disturbance(config, &mut rng)).collect()
            }
        }
    }
}

fn sample_disturbance(config: &Config, rng: &mut SmallRng) -> Disturbance {
    let node = NodeId(rng.random_range(1..=config.count_nodes()));
    let kinds = [
        DisturbanceKind::Fault(Fault::ZoneFailure(rng.random_range(0..ZONE_COUNT))),
        DisturbanceKind::Fault(Fault::Pause(node)),
        DisturbanceKind::Fault(Fault::CpuSteal(node)),
        DisturbanceKind::Fault(Fault::Lag(node)),
        DisturbanceKind::Fault(Fault::PeerPartition(node)),
        DisturbanceKind::Fault(Fault::Restart),
        DisturbanceKind::Herd { client_count: rng.random_range(0..=config.instant_herd_size) },
        DisturbanceKind::Overload { check_rate: 2 * Plan::compute_check_capacity(config) },
    ];
    let start = config.warmup + rng.random_range(Duration::ZERO..2 * SECOND);
    kinds[rng.random_range(0..kinds.len())]
        .schedule_at(start, rng.random_range(SECOND / 10..3 * SECOND))
}
