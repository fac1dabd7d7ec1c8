//! The client's engine in virtual time. Each test plays the nodes.

mod account_marks;
mod ancestor_hints;
mod batch_model;
mod batch_order;
mod batches;
mod call_admission;
mod caller_checks;
mod clock_faults;
mod connections;
mod credits;
mod dependent_proofs;
mod failover;
mod final_deletions;
mod gateways;
mod harness;
mod heads;
#[path = "../mock/ledger.rs"]
mod ledger;
mod listing_indexes;
mod node_changes;
mod pings;
mod relays;
mod required_roles;
mod restores;
mod restrictions;
mod reverse_index;
mod revoke_all;
mod runtime;
mod slow_nodes;
mod temporary_restrictions;
mod write_conditions;
mod write_isolation;
mod write_retries;
mod writes;
