//! End-to-end tests of the `freshledger` command on real node processes.

mod audit;
mod changes;
mod client;
mod cluster;
mod credentials;
mod deploy;
mod import;
mod init;
mod proxy;
mod reconcile;
mod replace;
mod storage;
mod support;
