//! Connects the sessions of `freshledger-service` to sockets, the core and the disk.

mod acceptor;
mod backend;
mod bulk_provers;
mod caller;
mod connection;
mod credentials;
mod disk_readers;
mod handshake;
mod host;
mod pauses;
mod reader_pool;
mod segment_counts;
mod ticks;
mod wire_versions;

pub(crate) use self::acceptor::start_acceptor;
pub(crate) use self::bulk_provers::BulkProvers;
pub(crate) use self::caller::Caller;
pub(crate) use self::credentials::Credentials;
pub(crate) use self::disk_readers::DiskReaders;
pub(crate) use self::host::{ClientHost, ConnectionBackend};
pub(crate) use self::pauses::PauseDetector;
pub(crate) use self::segment_counts::read_segment_counts;
pub(crate) use self::ticks::wait_for_tick;

/// The tasks that a busy client thread runs between two polls of the sockets. Tokio's 61 proofs would
/// hide a revocation from admission for as long as they take.
pub(crate) const CLIENT_EVENT_INTERVAL: u32 = 4;
