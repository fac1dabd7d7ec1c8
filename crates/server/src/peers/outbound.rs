//! Sends frames to peers, at most once each.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_transport::{FrameWriter, TlsStream};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{PeerDialer, Purpose};
use crate::events::{CoreHandle, Event};

/// Frames beyond this many queued bytes for one peer are dropped.
const QUEUE_BYTES_MAX: usize = 64 << 20;
/// Frames are coalesced into one write up to this size.
const WRITE_BYTES_MAX: usize = 256 << 10;
/// A peer that accepts no bytes for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A further attempt starts this often, so that a healed partition is noticed quickly. The timeouts
/// of an attempt's steps bound their number.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);

type QueuedFrame = (Vec<u8>, OwnedSemaphorePermit);

struct PeerChannel {
    frames: mpsc::UnboundedSender<QueuedFrame>,
    free_bytes: Arc<Semaphore>,
}

/// One queue and one task for each peer that the core has sent to.
pub(crate) struct PeerChannels {
    dialer: PeerDialer,
    core: CoreHandle,
    channels: HashMap<NodeId, PeerChannel>,
}

impl PeerChannels {
    pub(crate) fn new(dialer: PeerDialer, core: CoreHandle) -> Self {
        Self { dialer, core, channels: HashMap::new() }
    }

    pub(crate) fn send_frame(&mut self, peer: NodeId, frame: Vec<u8>) {
        let channel = self.channels.entry(peer).or_insert_with(|| {
            let (frames, queue) = mpsc::unbounded_channel();
            tokio::spawn(run_channel(self.dialer.clone(), self.core.clone(), peer, queue));
            PeerChannel { frames, free_bytes: Arc::new(Semaphore::new(QUEUE_BYTES_MAX)) }
        });
        let frame_bytes = frame.len().min(QUEUE_BYTES_MAX) as u32;
        if let Ok(permit) = Arc::clone(&channel.free_bytes).try_acquire_many_owned(frame_bytes) {
            drop(channel.frames.send((frame, permit)));
        }
    }
}

/// Connects whenever there is something to send, so the channel to a retired peer stays idle.
async fn run_channel(
    dialer: PeerDialer,
    core: CoreHandle,
    peer: NodeId,
    mut queue: mpsc::UnboundedReceiver<QueuedFrame>,
) {
    let mut is_failure_logged = false;
    let discard_frames = |queue: &mut mpsc::UnboundedReceiver<QueuedFrame>| {
        while queue.try_recv().is_ok() {}
        core.send(Event::PeerDisconnected(peer));
    };
    while let Some((first_frame, _)) = queue.recv().await {
        let mut first_frame = Some(first_frame);
        let handle_delay = || {
            first_frame = None;
            discard_frames(&mut queue);
        };
        let open_stream = || dialer.open_stream(peer, Purpose::Frames);
        let result = match run_overlapping_attempts(open_stream, handle_delay).await {
            Ok(stream) => {
                tracing::info!(%peer, "connected to peer");
                is_failure_logged = false;
                write_frames(stream, first_frame, &mut queue).await
            }
            Err(error) => Err(error),
        };
        let Err(error) = result else { return };
        if !std::mem::replace(&mut is_failure_logged, true) {
            tracing::warn!(%peer, %error, "peer is unreachable");
        }
        discard_frames(&mut queue);
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

/// Returns the first result of any attempt. After each [`ATTEMPT_INTERVAL`] without one, it calls
/// `handle_delay` and starts an attempt beside the earlier ones.
async fn run_overlapping_attempts<F: Future>(
    mut start_attempt: impl FnMut() -> F,
    mut handle_delay: impl FnMut(),
) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(start_attempt());
        if let Ok(Some(result)) = tokio::time::timeout(ATTEMPT_INTERVAL, attempts.next()).await {
            return result;
        }
        handle_delay();
    }
}

async fn write_frames(
    stream: TlsStream,
    first_frame: Option<Vec<u8>>,
    queue: &mut mpsc::UnboundedReceiver<QueuedFrame>,
) -> io::Result<()> {
    let (mut reader, writer) = tokio::io::split(stream);
    let mut writer = FrameWriter::new(writer);
    if let Some(frame) = first_frame {
        writer.queue_frame(&frame);
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the index of the attempt that finishes first, and the number of reported delays.
    async fn run_attempts(durations_ms: [u64; 4]) -> (usize, usize) {
        let (mut durations_ms, mut delay_count) = (durations_ms.into_iter().enumerate(), 0);
        let start_attempt = || {
            let (index, duration_ms) = durations_ms.next().unwrap();
            async move {
                tokio::time::sleep(Duration::from_millis(duration_ms)).await;
                index
            }
        };
        (run_overlapping_attempts(start_attempt, || delay_count += 1).await, delay_count)
    }

    #[tokio::test(start_paused = true)]
    async fn slow_attempt_completes_and_a_stalled_one_delays_no_other() {
        assert_eq!(run_attempts([3_500; 4]).await, (0, 3));
        assert_eq!(run_attempts([10_000, 10_000, 5, 5]).await, (2, 2));
    }
}
