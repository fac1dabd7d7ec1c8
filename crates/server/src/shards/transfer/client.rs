//! The receiving end of a transfer connection.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{hash_leaf, verify_consistency, verify_leaves};
use freshledger_merkle::state::{Query, Record, increment_key, verify_proof};
use freshledger_protocol::{NodeId, decode};
use freshledger_replica::RaftIndex;
use freshledger_storage::log::{SEGMENT_LEAF_COUNT, SealedSegment};
use freshledger_transport::{FrameReader, FrameWriter};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::time::timeout;

use super::messages::*;
use super::{TransferError, TransferStream};
use crate::shards::cancelled::Cancelled;
use crate::shards::context::StorageContext;
use crate::shards::shard::Shard;

/// Allows for a source that reads a whole chunk from a busy disk. It is below the pin's timeout.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs `transfer` with one peer after another, `preferred_peer` first, until it succeeds.
pub(in crate::shards) fn try_each_peer<T>(
    context: &StorageContext,
    shard: &Arc<Shard>,
    preferred_peer: Option<NodeId>,
    transfer: impl FnMut(&mut PeerClient) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    let sources = context.peers.list_move_sources(shard.id);
    try_peers_and_sources(context, shard, preferred_peer, sources, transfer)
}

/// Like [`try_each_peer`], and then with each follower. Only a `transfer` that verifies everything
/// against this node's own log may use those.
pub(in crate::shards) fn try_segment_sources<T>(
    context: &StorageContext,
    shard: &Arc<Shard>,
    preferred_peer: Option<NodeId>,
    mut transfer: impl FnMut(&mut PeerClient) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    let mut followers = context.peers.list_followers();
    let preferred_member =
        preferred_peer.filter(|peer| followers.iter().all(|it| it.host != *peer));
    match try_each_peer(context, shard, preferred_member, &mut transfer) {
        Err(TransferError::NoSource) => {
            followers.sort_by_key(|it| (Some(it.host) != preferred_peer, !it.was_member));
            let clients =
                followers.iter().map(|it| PeerClient::for_follower(context, shard, it.host));
            try_clients(clients, transfer)
        }
        result => result,
    }
}

/// Like [`try_each_peer`], but with only these `sources` of a move.
pub(super) fn try_peers_and_sources<T>(
    context: &StorageContext,
    shard: &Arc<Shard>,
    preferred_peer: Option<NodeId>,
    sources: Vec<NodeId>,
    transfer: impl FnMut(&mut PeerClient) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    let mut peers = context.peers.list_peers();
    peers.extend(sources);
    peers.retain(|&peer| Some(peer) != preferred_peer);
    rand::seq::SliceRandom::shuffle(&mut peers[..], &mut rand::rng());
    let peers = preferred_peer.into_iter().chain(peers);
    try_clients(peers.map(|peer| PeerClient::new(context, shard, peer)), transfer)
}

fn try_clients<'a, T>(
    clients: impl Iterator<Item = PeerClient<'a>>,
    mut transfer: impl FnMut(&mut PeerClient) -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    for mut client in clients {
        match transfer(&mut client) {
            result @ (Ok(_) | Err(TransferError::Cancelled(_) | TransferError::NoSpace(_))) => {
                return result;
            }
            Err(error) => {
                let (shard, peer) = (client.shard.id.0, client.peer.0);
                tracing::info!(shard, peer, %error, "a transfer failed")
            }
        }
    }
    Err(TransferError::NoSource)
}

struct TransferConnection {
    reader: FrameReader<ReadHalf<Box<dyn TransferStream>>>,
    writer: FrameWriter<WriteHalf<Box<dyn TransferStream>>>,
    /// The request whose response is unread.
    prefetched: Option<TransferRequest>,
}

/// Fetches one shard's data from one peer, within the node's rate limit. Its methods block.
pub(in crate::shards) struct PeerClient<'a> {
    context: &'a StorageContext,
    shard: Arc<Shard>,
    pub(in crate::shards) peer: NodeId,
    is_follower: bool,
    connection: Option<TransferConnection>,
}

impl<'a> PeerClient<'a> {
    pub(in crate::shards) fn new(
        context: &'a StorageContext,
        shard: &Arc<Shard>,
        peer: NodeId,
    ) -> Self {
        Self { context, shard: Arc::clone(shard), peer, is_follower: false, connection: None }
    }

    /// See [`PeerConnector::connect_follower`](super::PeerConnector::connect_follower).
    pub(in crate::shards) fn for_follower(
        context: &'a StorageContext,
        shard: &Arc<Shard>,
        host: NodeId,
    ) -> Self {
        Self { is_follower: true, ..Self::new(context, shard, host) }
    }

    pub(in crate::shards) fn has_open_shard(&self) -> bool {
        self.context.shards.contains(self.shard.id)
    }

    pub(in crate::shards) fn fetch_held_segments(&mut self) -> Result<HeldSegments, TransferError> {
        self.send_request(Operation::ListHeldSegments)
    }

    /// Returns whether the peer's disk is nearly full too.
    pub(in crate::shards) fn report_full_disk(
        &mut self,
        must_stop_growth: bool,
    ) -> Result<bool, TransferError> {
        self.send_request(Operation::ReportFullDisk { must_stop_growth })
    }

    /// Pins the peer's newest version, and verifies that its log extends every leaf of the local
    /// one, which a failed snapshot can leave longer than the state.
    pub(super) fn pin_version(
        &mut self,
        index_min: RaftIndex,
    ) -> Result<PinnedHead, TransferError> {
        let (known_size, known_root) = self.shard.log.get_size_and_root();
        let pinned: PinnedHead =
            self.send_request(Operation::PinVersion { index_min, known_size })?;
        let PinnedHead { position, head, consistency_proof, .. } = &pinned;
        if position.index < index_min || head.shard != self.shard.id {
            return Err(TransferError::UnexpectedResponse);
        }
        verify_consistency(known_size, &known_root, head.size, &head.log_root, consistency_proof)?;
        Ok(pinned)
    }

    /// Passes the records that answer `query` to `visit`. `pinned` is the Raft index and state root
    /// of a pinned version. Without it, the records are from the peer's newest version, and are
    /// verified only against the root that the peer reports.
    pub(in crate::shards) fn fetch_records<T>(
        &mut self,
        pinned: Option<(RaftIndex, Hash)>,
        query: Query,
        visit: impl FnOnce(&[Record]) -> T,
    ) -> Result<T, TransferError> {
        let (Query { first, last, limit }, (pinned_index, root)) = (query, pinned.unzip());
        let chunk: RecordChunk =
            self.send_request(Operation::ReadRecords { pinned_index, first, last, limit })?;
        let records = &verify_proof(&root.unwrap_or(chunk.state_root), &[query], &chunk.proof)?[0];
        if pinned.is_some()
            && records.len() == limit as usize
            && let Some(first) = records.last().and_then(|record| increment_key(&record.key))
        {
            self.prefetch_response(Operation::ReadRecords { pinned_index, first, last, limit })?;
        }
        Ok(visit(records))
    }

    /// Returns a nonempty prefix of the leaves `indexes` with their hashes, verified against the
    /// tree with `size` and `root`.
    pub(super) fn fetch_leaves(
        &mut self,
        indexes: Range<u64>,
        size: u64,
        root: &Hash,
    ) -> Result<Vec<(Bytes, Hash)>, TransferError> {
        self.context.disk_space.check_transfer_space()?;
        let chunk: LeafChunk = self.send_request(Operation::ReadLeaves {
            start: indexes.start,
            end: indexes.end,
            size,
        })?;
        let (start, end) = (indexes.start + chunk.leaves.len() as u64, indexes.end);
        if start < end {
            self.prefetch_response(Operation::ReadLeaves { start, end, size })?;
        }
        let hashes: Vec<(u64, Hash)> =
            indexes.zip(chunk.leaves.iter().map(|leaf| hash_leaf(leaf))).collect();
        if hashes.is_empty() {
            return Err(TransferError::UnexpectedResponse);
        }
        verify_leaves(&hashes, size, &chunk.proof, root)?;
        Ok(chunk.leaves.into_iter().zip(hashes).map(|(leaf, (_, hash))| (leaf, hash)).collect())
    }

    /// Durably writes the leaves that `segment` has in the tree with `size` and `root`.
    pub(in crate::shards) fn fetch_segment(
        &mut self,
        segment: u64,
        size: u64,
        root: &Hash,
    ) -> Result<(), TransferError> {
        let (start, end) =
            (segment * SEGMENT_LEAF_COUNT, size.min((segment + 1) * SEGMENT_LEAF_COUNT));
        // The files are created only once the peer has shown that it holds the segment.
        let mut leaves = self.fetch_leaves(start..end, size, root)?;
        if !self.context.disk_space.has_spare_space() {
            self.shard.log.remove_previous_segment(segment)?;
        }
        let mut writer = self.shard.log.create_segment_writer(segment)?;
        loop {
            leaves.iter().try_for_each(|(leaf, hash)| writer.append(leaf, *hash))?;
            if writer.next_index() == end {
                writer.finish()?;
                return Ok(self.shard.log.remove_previous_segment(segment)?);
            }
            leaves = self.fetch_leaves(writer.next_index()..end, size, root)?;
        }
    }

    /// Returns the records of `segments`. `Log::advance_to` verifies them.
    pub(super) fn fetch_segment_roots(
        &mut self,
        mut segments: Range<u64>,
    ) -> Result<Vec<SealedSegment>, TransferError> {
        let mut records = Vec::new();
        while !segments.is_empty() {
            let chunk: Vec<SealedSegment> = self.send_request(Operation::ReadSegmentRoots {
                start: segments.start,
                end: segments.end,
            })?;
            segments.start += chunk.len() as u64;
            if chunk.is_empty() || segments.start > segments.end {
                return Err(TransferError::UnexpectedResponse);
            }
            records.extend(chunk);
        }
        Ok(records)
    }

    /// Sends the likely next request, so that the peer builds its chunk while this node stores the last.
    fn prefetch_response(&mut self, operation: Operation) -> Result<(), Cancelled> {
        let Some(mut connection) = self.connection.take() else { return Ok(()) };
        let request = TransferRequest { shard: self.shard.id, operation };
        let send =
            async { timeout(REQUEST_TIMEOUT, connection.writer.send_message(&request)).await };
        if let Ok(Ok(())) = self.context.block_on(send)? {
            self.connection = Some(TransferConnection { prefetched: Some(request), ..connection });
        }
        Ok(())
    }

    /// If a connection that has worked fails, the transfer resumes at this request on a new one.
    fn send_request<T: BorshDeserialize>(
        &mut self,
        operation: Operation,
    ) -> Result<T, TransferError> {
        let (context, request) =
            (self.context, TransferRequest { shard: self.shard.id, operation });
        let was_connected = self.connection.is_some();
        let (response, byte_count) = match context.block_on(self.exchange_frames(&request))? {
            Err(error) if was_connected && error.kind() != io::ErrorKind::InvalidData => {
                context.block_on(self.exchange_frames(&request))??
            }
            result => result?,
        };
        context.counters.transfer_received_bytes.fetch_add(byte_count, Relaxed);
        context.throttle_incoming_chunk(byte_count)?;
        response.map_err(|reason| TransferError::Refused { reason })
    }

    async fn exchange_frames<T: BorshDeserialize>(
        &mut self,
        request: &TransferRequest,
    ) -> io::Result<(TransferResponse<T>, u64)> {
        let is_usable =
            |it: &TransferConnection| it.prefetched.as_ref().is_none_or(|sent| sent == request);
        let mut connection = match self.connection.take().filter(is_usable) {
            Some(connection) => connection,
            None => {
                let stream = match self.is_follower {
                    true => self.context.peers.connect_follower(self.peer),
                    false => self.context.peers.connect(self.peer),
                };
                let (reader, writer) = tokio::io::split(stream.await?);
                TransferConnection {
                    reader: FrameReader::new(reader, RESPONSE_BYTES_MAX),
                    writer: FrameWriter::new(writer),
                    prefetched: None,
                }
            }
        };
        if connection.prefetched.take().is_none() {
            timeout(REQUEST_TIMEOUT, connection.writer.send_message(request)).await??;
        }
        let frame = timeout(REQUEST_TIMEOUT, connection.reader.read_frame()).await?;
        let frame = frame.map_err(io::Error::other)?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let response =
            decode(frame).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let byte_count = frame.len() as u64;
        self.connection = Some(connection);
        Ok((response, byte_count))
    }
}
