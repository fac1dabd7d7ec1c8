//! etcd as the system under test. It stores one key for each direct grant.
//!
//! A check is one linearizable get, a batch is one read-only transaction, and a write is one put.
//! Each client has one gRPC connection without TLS, and is given only the members that will not
//! fail.
//!
//! etcd is restarted after loading, because version 3.4 otherwise stays slow. It runs with
//! pre-vote, the map free list, `GOGC=200`, error-level logging and raised size limits, and without
//! compaction. A fault affects its leader. Only `zone-down`, `node-pause` and `node-kill` are
//! available for it.

mod api;
mod cluster;
mod session;

pub(crate) use self::cluster::{EtcdCluster, check_prerequisites};
pub(crate) use self::session::EtcdSystem;
