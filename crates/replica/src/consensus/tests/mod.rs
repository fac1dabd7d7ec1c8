//! Scenario scripts on five drivers joined by an in-memory network, in virtual time.

mod broken_variants;
mod clocks;
mod cluster;
mod deferrals;
mod discarded_disks;
mod fences;
mod flow_control;
mod formats;
mod host;
mod incarnations;
mod leadership;
mod learners;
mod lease;
mod membership;
mod quorum_sizes;
mod read_replays;
mod recovery;
mod replication;
mod rollback;
mod slow_members;
mod upgrade;
