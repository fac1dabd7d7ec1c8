//! A node's logic toward its clients. It performs no I/O and reads no clock, so the server and the
//! simulator run the same code.
//!
//! A node has one [`Service`], and one [`Session`] for each connection.
//! `docs/internals/architecture.md` describes the design.

mod admission;
mod answer_queue;
mod budget;
mod bulk_window;
mod call_admission;
mod call_queue;
mod chain_follower;
mod claims;
mod delay_probe;
mod disk_limit;
mod disk_queue;
mod disk_read;
mod fair_queue;
mod member_watch;
mod queued_call;
mod request;
mod service;
mod session;
mod stages;
mod tuning;
mod window;

pub use admission::{Decision, Load};
pub use answer_queue::{Answer, AnswerJob, BatchId};
pub use call_admission::{AdmittedCall, CallDecision};
pub use chain_follower::ChainFollower;
pub use disk_queue::DiskQueue;
pub use disk_read::DiskRead;
pub use queued_call::QueuedCall;
pub use request::Query;
pub use service::{Notification, Service, ServiceConfig};
pub use session::{Action, Backend, Completion, Session};
pub use stages::StageTimes;
pub use tuning::{SERVICE_TICK_INTERVAL, WINDOW_MAX_DEFAULT};
pub use window::SegmentCounts;
