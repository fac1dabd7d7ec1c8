//! A deterministic simulation of load: the production clients, sessions and nodes on machines with
//! limited CPU time, packet rates and bandwidth. See `docs/fleet-simulator.md`.

mod config;
mod costs;
mod dataset;
mod deployment;
mod load;
mod machine;
mod node;
mod recording;
mod scenario;
mod simulation;
mod summary;
mod timeline;
mod trace;

pub use config::Config;
pub use recording::{CallKind, CallSummary, Counter, Gauge, Recording, Utilization};
pub use scenario::{Disturbance, DisturbanceKind, Fault, Plan, SLOW_NODE, Scenario, Slowdown};
pub use simulation::run_simulation;
pub use summary::{SettledSummary, Summary, Violation};
pub use timeline::format_timeline;
pub use trace::{StageSummary, TraceSummary};
