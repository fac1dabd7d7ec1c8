//! Shards on real files, with in-memory connections between them.

mod harness;
mod page_scrub;
mod replication_check;
mod restart;
mod transfer;
