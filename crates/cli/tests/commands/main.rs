//! End-to-end tests of the `freshledger` command on real node processes.

mod archive;
mod audit;
mod changes;
mod client;
mod cluster;
mod copied_directory;
mod credentials;
mod deploy;
mod import;
mod import_formats;
mod init;
mod late_writes;
mod name_lookup;
mod node_process;
mod proxy;
mod raw_connection;
mod reconcile;
mod replace;
mod rollback;
mod storage;
mod stored_formats;
mod support;
mod targets;
mod wire_memory;
mod wire_refusals;
mod wire_responses;
