//! Fault injection on real processes, and a checker of recorded client histories.
//!
//! This crate is written from the documented promises and formats. It shares no hashing or state
//! machine code with the nodes, so a defect there cannot cancel out.

pub mod checker;
pub mod corruption;
pub mod final_log;
pub mod history;
mod injection;
pub mod model;
pub mod namespace;
pub mod scenarios;
pub mod workload;
