//! A deterministic simulation of load: the production clients, sessions and nodes on machines with
//! limited CPU time, packet rates and bandwidth. See `docs/internals/testing.md`.
//!
//! - Network interface: One queue for both directions and for clients and peers, like the reference
//!   machines' tunnel thread. A packet takes 10 µs plus its bytes at 400 MB/s, and is dropped if it
//!   would wait 150 ms.
//! - Path: 1 to 1.4 ms, in order.
//! - Stalls: Each machine stops 60 times a second for 0.5 to 60 ms, 8% of the time in all.
//! - TCP: Handshake, slow start, selective and delayed acknowledgements, a tail loss probe,
//!   retransmission timeouts from 200 ms, and a finite send buffer.
//! - TLS: One round trip, and 220 µs on each side.
//! - CPU: The core thread, the client threads and the apply threads each have a queue. A frame
//!   costs 13 µs, a proof 2.1, a signature 9 and its verification 38.
//! - Disk: A WAL sync takes 1.5 ms. With a slow or hung disk, one answer for a shard in 20 needs a
//!   read.
//! - Data: 250 documents for each shard, a tenth of them with a group. Responses are padded to the
//!   proof sizes of `--records`.
//!
//! It does not model cache misses, checkpoints, snapshots, receive windows, the listen backlog, TLS
//! between peers or manifest discovery.

mod client_driver;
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
mod traffic;

pub use config::{ClientRoute, Config, Slowdown};
pub use recording::{CallKind, CallSummary, Counter, Gauge, Recording, Utilization};
pub use scenario::{Disturbance, DisturbanceKind, Fault, Plan, SLOW_NODE, Scenario};
pub use simulation::run_simulation;
pub use summary::{SettledSummary, Summary, Violation};
pub use timeline::format_timeline;
pub use trace::{StageSummary, TraceSummary};
pub use traffic::TrafficSummary;
