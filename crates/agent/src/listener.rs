//! The Unix socket and the optional loopback TCP listener.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use freshledger_transport::FileError;
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixListener, UnixSocket, UnixStream};
use tokio_util::either::Either;

use crate::limits::CONNECTIONS_MAX;

/// Linux's `sun_path`, without the terminating zero.
const SOCKET_PATH_BYTES_MAX: usize = 107;

/// Why the agent cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The token file is unusable.
    #[error(transparent)]
    TokenFile(#[from] FileError),
    /// A listener cannot be created.
    #[error("cannot listen on {address}")]
    Listen {
        /// The socket's path or TCP address.
        address: String,
        /// The cause.
        source: io::Error,
    },
}

pub(crate) type Stream = Either<UnixStream, TcpStream>;

pub(crate) enum Listener {
    Unix { listener: UnixListener, path: PathBuf, _lock: File },
    Tcp(TcpListener),
}

impl Listener {
    /// Listens at `path` with mode 0600, replacing the socket of an agent that was killed.
    pub(crate) fn bind_unix(path: &Path) -> Result<Self, StartError> {
        let bind_socket = || {
            let length = path.as_os_str().len();
            if length > SOCKET_PATH_BYTES_MAX {
                return Err(io::Error::other(format!(
                    "{length} bytes exceed the limit of {SOCKET_PATH_BYTES_MAX}; pass a shorter --socket"
                )));
            }
            let lock = File::create(path.with_added_extension("lock"))?;
            lock.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => io::Error::other("another agent is using this socket"),
                TryLockError::Error(error) => error,
            })?;
            if is_stale_socket(path) {
                fs::remove_file(path)?;
            }
            let socket = UnixSocket::new_stream()?;
            socket.bind(path)?;
            fs::set_permissions(path, Permissions::from_mode(0o600))?;
            let listener = socket.listen(CONNECTIONS_MAX as u32)?;
            Ok(Self::Unix { listener, path: path.to_owned(), _lock: lock })
        };
        bind_socket().map_err(|source| StartError::Listen { address: format!("{path:?}"), source })
    }

    /// Returns the listener and its address, whose port is never 0.
    pub(crate) fn bind_tcp(address: SocketAddr) -> Result<(Self, SocketAddr), StartError> {
        let bind_socket = || {
            validate_loopback(address)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let bound_address = socket.local_addr()?;
            Ok((Self::Tcp(socket.listen(CONNECTIONS_MAX as u32)?), bound_address))
        };
        bind_socket().map_err(|source| StartError::Listen { address: address.to_string(), source })
    }

    /// Returns the next connection and, on the Unix socket, the user id of its peer.
    pub(crate) async fn accept(&self) -> io::Result<(Stream, Option<u32>)> {
        match self {
            Self::Unix { listener, .. } => {
                let (stream, _) = listener.accept().await?;
                let peer_uid = stream.peer_cred()?.uid();
                Ok((Either::Left(stream), Some(peer_uid)))
            }
            Self::Tcp(listener) => {
                let (stream, _) = listener.accept().await?;
                stream.set_nodelay(true)?;
                Ok((Either::Right(stream), None))
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Unix { listener, .. } => listener.as_fd(),
            Self::Tcp(listener) => listener.as_fd(),
        }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Self::Unix { path, .. } = self {
            // The next start replaces a socket that cannot be removed now.
            let _ = fs::remove_file(path);
        }
    }
}

/// The agent's answers carry no proof, so anyone on the network path could forge them.
fn validate_loopback(address: SocketAddr) -> io::Result<()> {
    if address.ip().is_loopback() {
        return Ok(());
    }
    Err(io::Error::other("expected a loopback address, because the agent serves plain HTTP"))
}

fn is_stale_socket(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|metadata| metadata.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}

#[cfg(test)]
mod tests {
    use std::error::Error;

    use super::*;

    #[test]
    fn only_loopback_addresses_are_valid() {
        let is_valid = |address: &str| validate_loopback(address.parse().unwrap()).is_ok();
        assert!(is_valid("127.0.0.1:1") && is_valid("[::1]:1"));
        assert!(!is_valid("0.0.0.0:1") && !is_valid("[::]:1") && !is_valid("192.0.2.1:1"));
    }

    #[test]
    fn long_socket_path_is_refused_with_the_limit() {
        let error = Listener::bind_unix(Path::new(&"a".repeat(108))).err().unwrap();
        assert!(error.source().unwrap().to_string().contains("108 bytes exceed the limit of 107"));
    }
}
