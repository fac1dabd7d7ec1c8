//! Transfers between the replicas of a shard: snapshots, backfill and repair.
//!
//! The receiver requests one chunk ahead over a connection of its own, and verifies each chunk
//! against a root before it stores anything.

mod client;
mod messages;
mod pins;
mod snapshot;
mod source;

use std::io;
use std::pin::Pin;

use freshledger_merkle::{log, state};
use freshledger_protocol::{NodeId, ShardId};
use freshledger_storage::StorageError;
use tokio::io::{AsyncRead, AsyncWrite};

pub(super) use self::client::{PeerClient, try_each_peer, try_segment_sources};
pub(super) use self::messages::HeldSegments;
pub(super) use self::pins::PinnedVersions;
pub(super) use self::snapshot::{SnapshotRequest, fetch_snapshot, verify_checkpoint};
pub(super) use self::source::serve_connection;
use super::cancelled::Cancelled;
use super::disk_space::NoSpace;

/// An authenticated connection to a peer.
pub(crate) trait TransferStream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> TransferStream for T {}

/// Who copies from this node. It decides how far a transfer yields to clients.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Recipient {
    /// A member's rebuild restores the cell's fault tolerance, so it never yields.
    Member,
    /// A spare may do that later. It yields the CPU, and most of the link.
    Spare,
    /// A learner, or a member of a new cell.
    Learner,
}

/// A spare or a learner that may hold log segments of the cell.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Follower {
    /// The first id of its host, which may run under any of its identities.
    pub(crate) host: NodeId,
    /// Whether the host has been a member, and so may hold segments that no later member has copied.
    pub(crate) was_member: bool,
}

/// The result of [`PeerConnector::connect`].
pub(crate) type ConnectFuture =
    Pin<Box<dyn Future<Output = io::Result<Box<dyn TransferStream>>> + Send>>;

/// Reaches the other members of the node's cell.
pub(crate) trait PeerConnector: Send + Sync {
    /// Returns the current members of the cell, without this node.
    fn list_peers(&self) -> Vec<NodeId>;

    /// Returns the cell's spares and learners if this node is a member, and otherwise none.
    fn list_followers(&self) -> Vec<Follower>;

    /// Returns the members of the cell from which `shard` is moving to this one, if it is.
    fn list_move_sources(&self, _shard: ShardId) -> Vec<NodeId> {
        Vec::new()
    }

    /// Opens a connection whose other end `peer` passes to `Shards::serve_transfer`. It has its
    /// own timeout.
    fn connect(&self, peer: NodeId) -> ConnectFuture;

    /// Like [`Self::connect`], but accepts any node at the address of the [`Follower`] on `host`. So
    /// nothing may be stored from the connection unless this node's own log proves it.
    fn connect_follower(&self, host: NodeId) -> ConnectFuture;
}

/// The reason why a transfer from one peer failed. None of them stops the node.
#[derive(Debug, thiserror::Error)]
pub(super) enum TransferError {
    #[error(transparent)]
    Cancelled(#[from] Cancelled),
    #[error(transparent)]
    NoSpace(#[from] NoSpace),
    #[error("no peer could provide the data")]
    NoSource,
    #[error("the connection failed: {0}")]
    Connection(#[from] io::Error),
    #[error("the peer refused the request: {reason:?}")]
    Refused { reason: String },
    #[error("the response does not match the request")]
    UnexpectedResponse,
    #[error("invalid log proof: {0}")]
    LogProof(#[from] log::ProofError),
    #[error("invalid state proof: {0}")]
    StateProof(#[from] state::ProofError),
    #[error("cannot rebuild the state machine: {reason}")]
    Rebuild { reason: String },
    #[error(transparent)]
    Read(#[from] log::ReadError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}
