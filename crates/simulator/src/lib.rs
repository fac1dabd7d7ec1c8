//! Deterministic simulation of a cell, and exhaustive models of its protocols.
//!
//! A [`World`] runs the production client, service, node, state machine and prover on a
//! simulated network, disks and clocks. An observer outside the system keeps the true history and
//! checks every step against it. [`run_seed`] draws a configuration, a workload and faults from one
//! seed; scripted tests call the same methods directly. See `docs/internals/testing.md`.
//!
//! # What it does not cover
//!
//! - The server's threads, sockets, TLS and credentials, and the client's Tokio driver and head
//!   file. A client's search for a manifest is replaced by a query to all current members.
//! - Several cells, and load: a run has at most four applications, and CPU time and bandwidth are
//!   free.
//! - The single reads inside a check, which the client does not return. The observer checks the
//!   decision, and the same reads made through `read_many`.
//! - File formats. Its disk holds whole WAL records and atomic checkpoints; the storage crate tests
//!   torn and corrupt bytes.
//! - Duplicated or altered peer frames, which mutual TLS excludes. A faulty node proposes and
//!   reports only committed heads.
//! - An ACL of several pages, which a test of the client's engine covers.
//! - Two processes with one key that run at the same instant. They alternate.
//! - The end of a graceful shutdown, which the replica crate's tests cover, and a fenced node's record.
//! - Some recovery rules matter only in schedules that random search has not reached. Scripts alone
//!   cover those.

pub mod anchor_model;
mod application;
pub mod chain_model;
mod clock_race;
mod config;
mod deployment;
mod environment;
mod event;
mod evidence;
mod fault;
mod fault_generator;
mod fault_injection;
mod format_activations;
pub mod greeting_model;
mod head_comparison;
mod healing_run;
pub mod hierarchy_model;
mod host;
mod learners;
mod membership;
pub mod membership_model;
pub mod model;
pub mod move_model;
mod moves;
mod network;
mod observer;
mod random;
mod random_call;
mod random_run;
pub mod records;
mod recoveries;
pub mod recovery_model;
mod recovery_run;
mod replayed_shard;
mod run_steps;
mod scenarios;
mod spares;
mod statistics;
#[cfg(feature = "broken-variants")]
mod variant;
mod violation;
pub mod virtual_client;
pub mod workload;
mod world;
mod write_races;

pub use application::{Call, CallResult, Revocation};
pub use clock_race::STOPPED_CLOCK_SEED_BIT;
pub use config::Config;
pub use event::CallId;
pub use evidence::FIRST_EVIDENCE_SEED;
pub use fault::{
    CoordinatorFault, CrashKind, DiskFault, Fault, GatewayForgery, LinkState, StorageStep,
};
pub use healing_run::FIRST_HEALING_SEED;
pub use learners::FIRST_LEARNER_SEED;
pub use membership::FIRST_MEMBERSHIP_SEED;
pub use moves::FIRST_MOVE_SEED;
pub use observer::{CANCELLATION_DELAY_MAX, ListingQuery};
pub use random_run::{GATEWAY_SEED_BIT, PACING_SEED_BIT, run_seed};
pub use recovery_run::FIRST_RECOVERY_SEED;
pub use statistics::{Counter, Statistics};
#[cfg(feature = "broken-variants")]
pub use variant::Variant;
pub use violation::{Property, Violation};
pub use world::World;
