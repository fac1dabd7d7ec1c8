//! Tests of the state machine: single rules, a plain-map model, replay and restore.

mod expiry;
mod grant_index;
mod hierarchy;
mod model;
mod padding;
mod principal_index;
mod records;
mod recovery;
mod required_roles;
mod root_activation;
mod roster;
mod rules;
mod send_times;
mod shard;
