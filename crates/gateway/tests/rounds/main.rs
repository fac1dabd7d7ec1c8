//! A gateway between verifying clients and three cells, whose answers each test releases itself.

mod cells;
mod checks;
mod failures;
mod harness;
mod listings;
mod shards;
