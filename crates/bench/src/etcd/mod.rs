//! etcd as the system under test. It stores one key for each direct grant.

mod api;
mod cluster;
mod session;

pub(crate) use self::cluster::{EtcdCluster, check_prerequisites};
pub(crate) use self::session::EtcdSystem;
