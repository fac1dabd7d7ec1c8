//! TCP options, and a stream that reads ahead during large responses.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};

use crate::connect::connect_any_address;
use crate::resolve_address;

const READ_AHEAD_BYTES: usize = 64 << 10;
const CLIENT_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(Duration::from_secs(5));
const PEER_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(2)).with_interval(Duration::from_secs(1));
/// Ends a peer connection whose data stays unacknowledged, so that a healed partition does not wait
/// for TCP's exponential backoff.
#[cfg(target_os = "linux")]
const PEER_USER_TIMEOUT: Duration = Duration::from_secs(4);
/// Linux's default starts with a receive window of 64 KiB, so a restore's first response would wait
/// one round trip for it to grow. The size must be set before the connect.
const CLIENT_RECEIVE_BUFFER_BYTES: u32 = 2 << 20;

/// Opens a client's TCP connection to `address`, which is `HOST:PORT`.
///
/// Dropping the stream before its TLS handshake costs one packet, and on Linux does not wake the node.
pub async fn connect_client_socket(address: &str) -> io::Result<TcpStream> {
    connect_any_address(resolve_address(address).await?, connect_address).await
}

async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_recv_buffer_size(CLIENT_RECEIVE_BUFFER_BYTES)?;
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    // The last packet of the TCP handshake then waits for the first data.
    delay_acknowledgements(&socket);
    socket.connect(address).await
}

/// Makes the next acknowledgements on `socket` wait up to 40 ms for data to travel with. A listener
/// passes this on to its connections. It only saves packets, so a failure is ignored.
pub fn delay_acknowledgements(socket: &impl AsFd) {
    #[cfg(target_os = "linux")]
    drop(SockRef::from(socket).set_tcp_quickack(false));
}

/// Returns the bytes that the peer of a TCP `socket` has not acknowledged, or the memory of the
/// buffers that the peer of a Unix `socket` has not read in full.
#[expect(unsafe_code, reason = "rustix has no wrapper for SIOCOUTQ")]
pub fn get_send_queue_size(socket: &impl AsRawFd) -> io::Result<u64> {
    let mut size: libc::c_int = 0;
    // SAFETY: `SIOCOUTQ`, which equals `TIOCOUTQ`, writes one `int`.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut size) } {
        0 => Ok(size.unsigned_abs().into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Registers `socket` for input with the current runtime, until the result is dropped.
#[expect(unsafe_code, reason = "tokio has no safe registration of a borrowed descriptor")]
pub fn register_socket(socket: &impl AsFd) -> io::Result<AsyncFd<BorrowedFd<'_>>> {
    // SAFETY: the borrow keeps the descriptor open and unchanged for the lifetime of the result.
    Ok(unsafe { AsyncFd::register_with_interest(socket.as_fd(), Interest::READABLE) }?)
}

/// The stream below TLS.
///
/// rustls reads 4 KiB at a time, which would cost a restoring client about 100 system calls. After
/// a read that fills its buffer, this stream reads 64 KiB at once. It holds no buffer while idle.
#[derive(Debug)]
pub struct Socket {
    pub(crate) stream: TcpStream,
    read_ahead: Vec<u8>,
    /// Offset of the first byte in `read_ahead` that has not been returned.
    offset: usize,
    was_last_read_full: bool,
    has_received: bool,
    /// Tokio learns that a new socket is writable only at its next poll, for which the first write does not wait.
    has_sent: bool,
    /// Whether a write after the first received byte stays in the kernel until a later write, for
    /// at most 200 ms. A client's last handshake message then shares a packet with its first request.
    pub(crate) is_reply_corked: bool,
}

impl Socket {
    pub(crate) fn for_client(stream: TcpStream) -> io::Result<Self> {
        // A connection in use closes gracefully, unlike one from `connect_client_socket`.
        SockRef::from(&stream).set_linger(None)?;
        Self::new(stream, &CLIENT_KEEPALIVE)
    }

    pub(crate) fn for_peer(stream: TcpStream) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_user_timeout(Some(PEER_USER_TIMEOUT))?;
        Self::new(stream, &PEER_KEEPALIVE)
    }

    fn new(stream: TcpStream, keepalive: &TcpKeepalive) -> io::Result<Self> {
        SockRef::from(&stream).set_tcp_keepalive(keepalive)?;
        // Writers coalesce frames themselves, so Nagle's algorithm would only add delay.
        stream.set_nodelay(true)?;
        Ok(Self {
            stream,
            read_ahead: Vec::new(),
            offset: 0,
            was_last_read_full: false,
            has_received: false,
            has_sent: false,
            is_reply_corked: false,
        })
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_ahead.is_empty() {
            if !self.was_last_read_full {
                ready!(Pin::new(&mut self.stream).poll_read(context, output))?;
                self.has_received = true;
                self.was_last_read_full = output.remaining() == 0;
                return Poll::Ready(Ok(()));
            }
            let mut buffer = Vec::with_capacity(READ_AHEAD_BYTES);
            ready!(pin!(self.stream.read_buf(&mut buffer)).poll(context))?;
            self.was_last_read_full = buffer.len() == READ_AHEAD_BYTES;
            self.read_ahead = buffer;
        }
        let end = self.read_ahead.len().min(self.offset + output.remaining());
        output.put_slice(&self.read_ahead[self.offset..end]);
        self.offset = end;
        if end == self.read_ahead.len() {
            (self.read_ahead, self.offset) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let is_corked = self.is_reply_corked && self.has_received;
        #[cfg(target_os = "linux")]
        if !std::mem::replace(&mut self.has_sent, true) || is_corked {
            let flags = if is_corked { libc::MSG_MORE } else { 0 } | libc::MSG_NOSIGNAL;
            match SockRef::from(&self.stream).send_vectored_with_flags(slices, flags) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
