//! The client against mock nodes, which run the production state machine and prover.

mod calls;
mod cluster;
mod failover;
mod fork_reports;
mod head_store;
mod ledger;
mod races;
mod scheduling;
mod shared_head_file;
mod targets;
mod verification;
mod writes;
