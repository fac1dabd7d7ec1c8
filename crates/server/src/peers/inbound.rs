//! Accepts peers' connections and passes their frames to the core.

use std::io;
use std::sync::Arc;

use freshledger_protocol::NodeId;
use freshledger_replica::consensus::PEER_FRAME_BYTES_MAX;
use freshledger_transport::{ConnectStep, FrameReader, TlsStream};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use super::{PeerDialer, Purpose};
use crate::context::NodeContext;
use crate::events::Event;
use crate::listener::accept_connection;

/// Far above the connections of four peers and 64 learners, including those that a failure left half open.
const CONNECTIONS_MAX: usize = 512;
/// Reading stops while this many bytes of one connection wait for the core.
const QUEUE_BYTES_MAX: usize = 4 << 20;

pub(crate) async fn accept_peers(
    listener: TcpListener,
    dialer: PeerDialer,
    context: Arc<NodeContext>,
) {
    let free_connections = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Ok(permit) = Arc::clone(&free_connections).acquire_owned().await {
        let stream = accept_connection(&listener).await;
        let (dialer, context) = (dialer.clone(), Arc::clone(&context));
        tokio::spawn(async move {
            if let Err(error) = serve_peer(stream, &dialer, &context).await {
                tracing::debug!(%error, "inbound peer connection ended");
            }
            drop(permit);
        });
    }
}

async fn serve_peer(
    stream: TcpStream,
    dialer: &PeerDialer,
    context: &NodeContext,
) -> io::Result<()> {
    let mut preamble = [0; 2];
    let accept = async {
        let (peer, mut stream) = context.tls.accept_peer(stream).await?;
        stream.read_exact(&mut preamble).await.map(|_| (peer, stream))
    };
    let (peer, stream) =
        tokio::time::timeout(ConnectStep::Handshake.get_timeout(), accept).await??;
    if preamble == Purpose::Frames.to_preamble() {
        // The core decides whose frames count, because it knows the voters of every epoch.
        return read_frames(peer, stream, context).await;
    }
    if preamble == Purpose::Transfer.to_preamble()
        && let Some(role) = dialer.find_role(peer)
    {
        context.shards.serve_transfer(stream, role);
        return Ok(());
    }
    tracing::warn!(%peer, ?preamble, "refused a retired peer or an unknown peer protocol");
    Ok(())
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
