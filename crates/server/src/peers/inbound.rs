//! Accepts peers' connections and passes their frames to the core.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{Epoch, Manifest, NodeId};
use freshledger_replica::consensus::PEER_FRAME_BYTES_MAX;
use freshledger_transport::{ConnectStep, FrameReader, TlsStream};
use freshledger_wire::MovePlan;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use super::link_search::serve_manifest;
use super::{PeerDialer, Purpose};
use crate::context::NodeContext;
use crate::events::Event;
use crate::listener::{EvictionEntry, EvictionQueue, accept_connection};

/// Connections that are not yet authenticated. A further one evicts one of them.
const HANDSHAKES_MAX: usize = 128;
/// Above the connections for frames of four peers and 64 learners, with [`NODE_CONNECTIONS_MAX`] each.
const CONNECTIONS_MAX: usize = 320;
/// A node uses one. The others are attempts that it overlapped, or that a failure left half open.
const NODE_CONNECTIONS_MAX: usize = 4;
/// Reading stops while this many bytes of one connection wait for the core.
const QUEUE_BYTES_MAX: usize = 4 << 20;
/// The first check waits too, so that a removed node learns of its removal, and a member that this
/// node does not know yet can bring its manifest. The core ignores all else from either.
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The authenticated connections that carry frames.
struct FrameConnections {
    free_connections: Semaphore,
    by_node: Mutex<HashMap<NodeId, EvictionQueue>>,
}

impl FrameConnections {
    /// No node can take the connections of others, even if it is retired.
    fn add_connection(&self, peer: NodeId) -> EvictionEntry {
        let mut by_node = self.by_node.lock();
        let queue = by_node.entry(peer).or_default();
        if queue.count_connections() >= NODE_CONNECTIONS_MAX {
            queue.evict_oldest();
        }
        queue.add_connection(None)
    }
}

pub(crate) async fn accept_peers(
    listener: TcpListener,
    dialer: PeerDialer,
    context: Arc<NodeContext>,
) {
    let free_handshakes = Arc::new(Semaphore::new(HANDSHAKES_MAX));
    let connections = Arc::new(FrameConnections {
        free_connections: Semaphore::new(CONNECTIONS_MAX),
        by_node: Mutex::default(),
    });
    let [mut silent_connections, mut handshakes] = [(); 2].map(|()| EvictionQueue::default());
    loop {
        let stream = accept_connection(&listener).await;
        if free_handshakes.available_permits() == 0
            && !silent_connections.evict_from_busiest_address()
        {
            handshakes.evict_from_busiest_address();
        }
        let Ok(permit) = Arc::clone(&free_handshakes).acquire_owned().await else { return };
        let address = stream.peer_addr().ok().map(|address| address.ip());
        let silent_entry = silent_connections.add_connection(address);
        let handshake_entry = handshakes.add_connection(address);
        let (dialer, context, connections) =
            (dialer.clone(), Arc::clone(&context), Arc::clone(&connections));
        tokio::spawn(async move {
            let handshake = authenticate_peer(stream, silent_entry, &context);
            let handshake = handshake_entry.run_step(handshake).await;
            drop(permit);
            let result = match handshake.unwrap_or(Err(io::ErrorKind::TimedOut.into())) {
                Ok(connection) => serve_peer(connection, &connections, &dialer, &context).await,
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                tracing::debug!(%error, "inbound peer connection ended");
            }
        });
        // The core shares this thread, and the new connection reads before further ones evict it.
        tokio::task::yield_now().await;
    }
}

/// The peer, its stream and its preamble.
type PeerConnection = (NodeId, TlsStream, [u8; 2]);

async fn authenticate_peer(
    stream: TcpStream,
    silent_entry: EvictionEntry,
    context: &NodeContext,
) -> io::Result<PeerConnection> {
    let accept = async {
        silent_entry.run_step(stream.peek(&mut [0])).await.ok_or(io::ErrorKind::TimedOut)??;
        let (peer, mut stream) = context.tls.accept_peer(stream).await?;
        let mut preamble = [0; 2];
        stream.read_exact(&mut preamble).await.map(|_| (peer, stream, preamble))
    };
    tokio::time::timeout(ConnectStep::Handshake.get_timeout(), accept).await?
}

async fn serve_peer(
    (peer, stream, preamble): PeerConnection,
    connections: &FrameConnections,
    dialer: &PeerDialer,
    context: &NodeContext,
) -> io::Result<()> {
    if preamble == Purpose::Frames.to_preamble() {
        let _permit = connections.free_connections.try_acquire().map_err(io::Error::other)?;
        // The core decides whose frames count, because it knows the voters of every epoch.
        let frames = async {
            tokio::select! {
                result = read_frames(peer, stream, context) => result,
                () = wait_for_removal(peer, context) => Err(io::Error::other("the peer was removed")),
            }
        };
        return connections.add_connection(peer).run_step(frames).await.unwrap_or(Ok(()));
    }
    if preamble == Purpose::Manifest.to_preamble() {
        let answer = serve_manifest(stream, context);
        return connections.add_connection(peer).run_step(answer).await.unwrap_or(Ok(()));
    }
    if preamble == Purpose::Transfer.to_preamble()
        && let Some(recipient) = dialer.find_recipient(peer)
    {
        context.shards.serve_transfer(stream, recipient);
        return Ok(());
    }
    tracing::warn!(%peer, ?preamble, "refused a retired peer or an unknown peer protocol");
    Ok(())
}

/// Returns once `peer` is no member and may not follow the cell, or is a retired member that votes in no shard.
async fn wait_for_removal(peer: NodeId, context: &NodeContext) {
    loop {
        tokio::time::sleep(REMOVAL_CHECK_INTERVAL).await;
        let manifest = &context.manifests.get_newest().contents;
        let host_cell =
            manifest.list_cells().find(|it| it.find_member_of_any_epoch(peer).is_some());
        let is_retired = host_cell.is_some_and(|cell| cell.find_member(peer).is_none());
        if (host_cell.is_none() && context.learners.find_host(peer).is_none())
            || (is_retired && !may_still_vote(peer, manifest, context))
        {
            return;
        }
    }
}

/// A `retired` member votes until each shard has activated an epoch without it.
fn may_still_vote(retired: NodeId, manifest: &Manifest, context: &NodeContext) -> bool {
    let Some(cell) = manifest.find_cell(context.cell_index) else { return false };
    let shards = manifest.get_hosted_shards(context.cell_index).iter();
    shards.map(|shard| context.shards.find_version(shard)).any(|version| {
        let oldest_epoch = version.map_or(cell.first_epoch(), |version| {
            Epoch(version.head.epoch.0.saturating_sub((!version.is_activated).into()))
        });
        cell.list_members_since(oldest_epoch).any(|member| member.id == retired)
    })
}

async fn read_frames(peer: NodeId, stream: TlsStream, context: &NodeContext) -> io::Result<()> {
    let free_bytes = Arc::new(Semaphore::new(QUEUE_BYTES_MAX));
    let mut reader = FrameReader::new(stream, PEER_FRAME_BYTES_MAX);
    while let Some(frame) = reader.read_frame().await.map_err(io::Error::other)? {
        let frame_bytes = frame.len().min(QUEUE_BYTES_MAX) as u32;
        let permit = Arc::clone(&free_bytes).acquire_many_owned(frame_bytes).await;
        context.core.send(Event::PeerFrame(
            peer,
            frame.to_vec(),
            permit.map_err(io::Error::other)?,
        ));
    }
    Ok(())
}
