//! A node's unverified report to operators. It holds no roots, so nothing can be trusted from it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Epoch, NodeId, ShardId};

/// How far a replica has come since its process started, in order.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// In gate 1, waiting for peers to answer its recovery request.
    Waiting,
    /// In gate 1, copying the log up to its recovery target.
    Recovering,
    /// In gate 2, waiting for a ReadIndex and applying up to it.
    CatchingUp,
    /// Past both gates, so it records floors, signs and answers. Its disk still counts as bad,
    /// because it lacks a log segment that fewer than three peers are known to hold.
    Backfilling,
    /// Past both gates, and its disk no longer counts as bad.
    Active,
}

/// The status of one replica.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReplicaStatus {
    /// The shard.
    pub shard: ShardId,
    /// The replica's recovery state.
    pub state: ReplicaState,
    /// The leader, as far as the replica knows.
    pub leader: Option<NodeId>,
    /// The Raft term.
    pub term: u64,
    /// The epoch of the newest applied head.
    pub epoch: Epoch,
    /// The commit position: the size of the newest applied head.
    pub size: u64,
    /// Raft entries that are known to be committed and not yet applied.
    pub unapplied_entry_count: u64,
}

/// The status of one node.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct NodeStatus {
    /// The node.
    pub node: NodeId,
    /// The node's incarnation.
    pub incarnation: u64,
    /// The version of the newest manifest that it holds.
    pub manifest_version: u64,
    /// The peers whose answers gate 1 still needs.
    pub waiting_for: Vec<NodeId>,
    /// Old log segments that the node has yet to backfill or repair. Until this is 0, the cell has
    /// fewer than five copies of them.
    pub missing_segment_count: u64,
    /// Its replicas, in ascending order of shard.
    pub replicas: Vec<ReplicaStatus>,
}
