//! Shards on real files, with in-memory connections between them.

mod harness;
mod restart;
mod transfer;
