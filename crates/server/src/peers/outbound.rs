//! Sends frames to peers, at most once each.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_transport::{FrameWriter, TlsStream};
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{PeerDialer, Purpose};
use crate::core_loop::{CoreHandle, Event};

/// Frames beyond this many queued bytes for one peer are dropped.
const QUEUE_BYTES_MAX: usize = 64 << 20;
/// Frames are coalesced into one write up to this size.
const WRITE_BYTES_MAX: usize = 256 << 10;
/// A peer that accepts no bytes for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

type QueuedFrame = (Vec<u8>, OwnedSemaphorePermit);

struct Link {
    frames: mpsc::UnboundedSender<QueuedFrame>,
    free_bytes: Arc<Semaphore>,
}

/// One queue and one task for each peer that the core has sent to.
pub(crate) struct PeerLinks {
    dialer: PeerDialer,
    core: CoreHandle,
    links: HashMap<NodeId, Link>,
}

impl PeerLinks {
    pub(crate) fn new(dialer: PeerDialer, core: CoreHandle) -> Self {
        Self { dialer, core, links: HashMap::new() }
    }

    pub(crate) fn send_frame(&mut self, peer: NodeId, frame: Vec<u8>) {
        let link = self.links.entry(peer).or_insert_with(|| {
            let (frames, queue) = mpsc::unbounded_channel();
            tokio::spawn(run_link(self.dialer.clone(), self.core.clone(), peer, queue));
            Link { frames, free_bytes: Arc::new(Semaphore::new(QUEUE_BYTES_MAX)) }
        });
        let frame_bytes = frame.len().min(QUEUE_BYTES_MAX) as u32;
        if let Ok(permit) = Arc::clone(&link.free_bytes).try_acquire_many_owned(frame_bytes) {
            drop(link.frames.send((frame, permit)));
        }
    }
}

/// Connects whenever there is something to send, so the link to a retired peer stays idle.
async fn run_link(
    dialer: PeerDialer,
    core: CoreHandle,
    peer: NodeId,
    mut queue: mpsc::UnboundedReceiver<QueuedFrame>,
) {
    let mut is_failure_logged = false;
    while let Some((first_frame, _)) = queue.recv().await {
        let result = match dialer.open_stream(peer, Purpose::Frames).await {
            Ok(stream) => {
                tracing::info!(%peer, "connected to peer");
                is_failure_logged = false;
                write_frames(stream, &first_frame, &mut queue).await
            }
            Err(error) => Err(error),
        };
        let Err(error) = result else { return };
        if !std::mem::replace(&mut is_failure_logged, true) {
            tracing::warn!(%peer, %error, "peer is unreachable");
        }
        while queue.try_recv().is_ok() {}
        core.send(Event::PeerDisconnected(peer));
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

async fn write_frames(
    stream: TlsStream,
    first_frame: &[u8],
    queue: &mut mpsc::UnboundedReceiver<QueuedFrame>,
) -> io::Result<()> {
    let (mut reader, writer) = tokio::io::split(stream);
    let mut writer = FrameWriter::new(writer);
    writer.queue_frame(first_frame);
    let write = async {
        loop {
            tokio::time::timeout(WRITE_TIMEOUT, writer.flush()).await??;
            let Some((frame, _)) = queue.recv().await else { return Ok(()) };
            writer.queue_frame(&frame);
            while writer.queued_bytes() < WRITE_BYTES_MAX
                && let Ok((frame, _)) = queue.try_recv()
            {
                writer.queue_frame(&frame);
            }
        }
    };
    tokio::select! {
        biased;
        result = write => result,
        // The peer never writes, so the read ends only when the connection does.
        result = reader.read_u8() => result.and(Err(io::ErrorKind::InvalidData.into())),
    }
}
