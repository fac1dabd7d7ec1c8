//! Values that the runtime passes to a node.

use std::time::Duration;

use freshledger_protocol::{Nonce, RequestId, ShardId, ShardMask};

/// A reading of the runtime's clocks. Only expiries depend on one for safety.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Time {
    /// Time since an arbitrary origin, for timeouts.
    pub monotonic: Duration,
    /// Unix time in milliseconds, for leaves and timed rounds. It must be read after the inputs
    /// of its batch have arrived, so that a pause cannot make a leaf older than its commands.
    pub unix_ms: u64,
}

/// The node's part of the runtime mark.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Mark {
    /// The node's incarnation.
    pub incarnation: u64,
    /// The shards that have completed log recovery.
    pub recovered_shards: ShardMask,
}

/// The runtime's name for a [`ClientRequest`], unique during the life of the process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestHandle(pub u64);

/// A validated and authorized write.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EncodedWrite {
    /// The shard that applies it.
    pub shard: ShardId,
    /// The write's request id.
    pub request_id: RequestId,
    /// The encoded [`Command::Write`](freshledger_protocol::Command::Write).
    pub command: Vec<u8>,
    /// The credential that `command` names.
    pub credential: crate::VerifiedCredential,
}

/// The part of a client's request that certification needs. The runtime keeps the reads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ClientRequest {
    /// The runtime's name for the client's connection. The node avoids certifying one connection's
    /// requests for a shard out of order, so that the runtime rarely has to certify one again.
    pub connection_id: u64,
    /// The client's nonce.
    pub nonce: Nonce,
    /// Whether the signers are to state their clocks.
    pub is_timed: bool,
    /// Whether its round starts regardless of the rounds that hold no restore.
    pub is_restore: bool,
    /// The shards to certify: not empty, and all in this node's cell.
    pub shards: ShardMask,
    /// Writes to those shards, in the request's order.
    pub writes: Vec<EncodedWrite>,
}
