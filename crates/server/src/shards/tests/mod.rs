//! Shards on real files, with in-memory connections between them.

mod archived_history;
mod discarded_state;
mod discarded_store;
mod file_scrub;
mod harness;
mod node_archive;
mod page_scrub;
mod replication_check;
mod restart;
mod snapshot_races;
mod transfer;
