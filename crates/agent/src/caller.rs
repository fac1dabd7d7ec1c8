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
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::sockopt::socket_recv_buffer_size;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::either::Either;

use crate::listener::Stream;

/// Linux closes a receive window only when over half of the buffer is used. The buffer also holds
/// the packets' metadata, so the limit on unread bytes is a smaller fraction.
const RECEIVE_BUFFER_DIVISOR: u64 = 8;

/// A connection that the HTTP server and the writes of its requests share.
#[derive(Clone)]
pub(crate) struct Caller {
    stream: Arc<Mutex<Stream>>,
    /// The user that the kernel reports for the connection; TCP has none.
    pub(crate) peer_uid: Option<u32>,
}

impl Caller {
    pub(crate) fn new(stream: Stream, peer_uid: Option<u32>) -> Self {
        Self { stream: Arc::new(Mutex::new(stream)), peer_uid }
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
    // The kernel also reports `HUP` and `ERR`, without being asked.
    let mut descriptors = [PollFd::new(socket, PollFlags::RDHUP)];
    Ok(retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))? > 0)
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
        Pin::new(&mut *self.stream.lock()).poll_read(context, buffer)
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
