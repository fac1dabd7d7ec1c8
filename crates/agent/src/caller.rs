//! The other end of a connection: which user it is, and whether it is still connected.
//!
//! A request can wait in a socket for any time, such as while the agent is paused. Its caller may
//! give up and revoke the same grant elsewhere, and a base chosen after that would let the old grant
//! undo the revocation. So the agent asks the kernel about the connection after each choice of a
//! base. If it is open then, the base precedes everything that the caller does after closing it.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use rustix::event::PollFlags;
use rustix::io::ioctl_fionread;
use rustix::net::sockopt::socket_recv_buffer_size;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::listener::Stream;
use crate::pause_monitor::{PauseCount, PauseMonitor};
use crate::socket_events::has_event;

/// Linux closes a receive window only when over half of the buffer is used. The buffer also holds
/// the packets' metadata, so the limit on unread bytes is a smaller fraction.
const RECEIVE_BUFFER_DIVISOR: u64 = 8;

/// A connection that the HTTP server and the writes of its requests share.
#[derive(Clone)]
pub(crate) struct Caller {
    stream: Arc<Mutex<Stream>>,
    pause_monitor: Arc<PauseMonitor>,
    pause_counts: Arc<Mutex<PauseCounts>>,
    /// The user that the kernel reports for the connection; TCP has none.
    pub(crate) peer_uid: Option<u32>,
}

struct PauseCounts {
    last_read: PauseCount,
    unread_input: PauseCount,
}

impl Caller {
    /// `pause_count` is that of the listener which has accepted `stream`.
    pub(crate) fn new(
        (stream, peer_uid): (Stream, Option<u32>),
        pause_monitor: Arc<PauseMonitor>,
        pause_count: PauseCount,
    ) -> Self {
        let counts = PauseCounts { last_read: pause_count, unread_input: pause_count };
        let (stream, pause_counts) = (Arc::new(Mutex::new(stream)), Arc::new(Mutex::new(counts)));
        Self { stream, pause_monitor, pause_counts, peer_uid }
    }

    /// Returns the count of the input that was read last.
    pub(crate) fn get_pause_count(&self) -> PauseCount {
        self.pause_counts.lock().last_read
    }

    pub(crate) fn is_tcp(&self) -> bool {
        matches!(*self.stream.lock(), Either::Right(_))
    }

    /// Returns `false` if the caller has closed the connection, or may have.
    pub(crate) fn is_connected(&self) -> bool {
        match &*self.stream.lock() {
            Either::Left(socket) => has_hangup(socket) == Ok(false),
            Either::Right(socket) => {
                has_full_window(socket) == Ok(false) && has_hangup(socket) == Ok(false)
            }
        }
    }
}

/// Unlike a read, this also detects an end of input that follows unread requests.
fn has_hangup(socket: &impl AsFd) -> rustix::io::Result<bool> {
    has_event(socket, PollFlags::RDHUP)
}

/// Returns whether flow control may be holding requests, and a FIN after them, at the sender.
fn has_full_window(socket: &TcpStream) -> rustix::io::Result<bool> {
    Ok(ioctl_fionread(socket)? > socket_recv_buffer_size(socket)? as u64 / RECEIVE_BUFFER_DIVISOR)
}

impl AsyncRead for Caller {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut stream, mut counts) = (self.stream.lock(), self.pause_counts.lock());
        let result = Pin::new(&mut *stream).poll_read(context, buffer);
        let socket = match &*stream {
            Either::Left(socket) => socket.as_fd(),
            Either::Right(socket) => socket.as_fd(),
        };
        match result {
            Poll::Ready(_) => counts.last_read = counts.unread_input,
            // Tokio may not have learned yet of input that arrived during a pause.
            Poll::Pending => self.pause_monitor.update_count(&mut counts.unread_input, &socket),
        }
        result
    }
}

impl AsyncWrite for Caller {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}
