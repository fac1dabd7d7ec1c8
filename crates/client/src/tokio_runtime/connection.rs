//! One authenticated connection to a node.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_transport::{
    FrameError, FrameReader, FrameWriter, TlsStream, connect_client_socket, get_remote_node,
    get_send_queue_size,
};
use freshledger_wire::{Hello, Request, RequestFrame, WIRE_VERSION};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep, timeout};

use crate::state::ClientState;

/// TCP's own retransmissions back off, and would notice the end of a partition seconds late.
const CONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// How long the [`Hello`] waits for a first request. A node closes a connection that lacks it after 10 s.
const HELLO_DELAY_MAX: Duration = Duration::from_secs(1);

/// Connects to `address`. While the first attempt is unanswered, short ones run beside it.
pub(super) async fn connect_persistently(address: String) -> io::Result<TcpStream> {
    let repeat_connect = async {
        sleep(CONNECT_INTERVAL / 2).await;
        loop {
            if let Ok(result) = timeout(CONNECT_INTERVAL, connect_client_socket(&address)).await {
                return result;
            }
        }
    };
    tokio::select! {
        biased;
        result = connect_client_socket(&address) => result,
        result = repeat_connect => result,
    }
}

/// Its owner polls it directly, so a request or a response passes through no other task.
pub(crate) struct Connection {
    reader: FrameReader<ReadHalf<TlsStream>>,
    writer: FrameWriter<WriteHalf<TlsStream>>,
    /// Of the socket that `reader` and `writer` keep open.
    descriptor: RawFd,
    needs_flush: bool,
    /// Runs while the [`Hello`] is the only frame that was queued.
    hello_timer: Option<Pin<Box<Sleep>>>,
}

impl Connection {
    /// Queues the [`Hello`], which leaves together with the first request.
    ///
    /// It fails for a retired member or a removed host. The `Hello` holds a bearer credential, and
    /// their certificates stay valid. A node that the client does not know may be a newer one.
    pub(crate) fn new(
        stream: TlsStream,
        state: &ClientState,
        wire_version: u16,
    ) -> io::Result<Self> {
        let node = get_remote_node(&stream)?;
        if state.is_removed(node) {
            return Err(io::Error::other(format!("node {node} is retired")));
        }
        let descriptor = stream.get_ref().0.as_raw_fd();
        let (read_half, write_half) = tokio::io::split(stream);
        let mut writer = FrameWriter::new(write_half);
        writer.queue_message(&Hello {
            wire_version,
            credential: state.get_credential().signed.clone(),
        });
        let manifest = state.get_manifest();
        // Without this, a node sends all its links.
        if wire_version == WIRE_VERSION && !manifest.signed().get_links().is_empty() {
            let request = Request::FollowChain(manifest.signed().get_position());
            writer.queue_message(&RequestFrame::new(u64::MAX, request));
        }
        let reader = FrameReader::new(read_half, RESPONSE_BYTES_MAX);
        let hello_timer = Some(Box::pin(sleep(HELLO_DELAY_MAX)));
        Ok(Self { reader, writer, descriptor, needs_flush: false, hello_timer })
    }

    pub(crate) fn queue_frame(&mut self, payload: &[u8]) {
        self.writer.queue_frame(payload);
        self.needs_flush = true;
    }

    /// Writes as much of the queue as the socket accepts, and wakes `context` for the rest.
    pub(crate) fn write_queued(&mut self, context: &mut Context<'_>) -> Result<(), FrameError> {
        if let Some(timer) = &mut self.hello_timer {
            self.needs_flush = self.needs_flush || timer.as_mut().poll(context).is_ready();
        }
        if self.needs_flush {
            self.hello_timer = None;
            self.needs_flush = pin!(self.writer.flush()).poll(context)?.is_pending();
        }
        Ok(())
    }

    /// Returns whether TCP has acknowledged every written byte.
    pub(crate) fn is_delivered(&self) -> bool {
        get_send_queue_size(&self.descriptor).is_ok_and(|size| size == 0)
    }

    /// Returns the bytes that have arrived of the next frames.
    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.reader.count_buffered_bytes()
    }

    pub(crate) fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<&[u8], FrameError>> {
        let payload = ready!(pin!(self.reader.read_frame()).poll(context))?
            .ok_or_else(|| io::Error::other("the node closed the connection"))?;
        Poll::Ready(Ok(payload))
    }
}
