//! End-to-end tests of the `freshledger` command on real node processes.

mod client;
mod cluster;
mod credentials;
mod deploy;
mod import;
mod init;
mod replace;
mod storage;
mod support;
