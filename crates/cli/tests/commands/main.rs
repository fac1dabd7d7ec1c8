//! End-to-end tests of the `freshledger` command on real node processes.

mod client;
mod cluster;
mod credentials;
mod import;
mod init;
mod storage;
mod replace;
mod support;
