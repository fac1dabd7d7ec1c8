//! Listening sockets.

use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::NodeError;

/// A whole herd connects at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// Keeps a process without free file descriptors from spinning on `accept`.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Binds `address`, the value of the configuration field `field`.
pub(crate) fn bind_listener(
    field: &'static str,
    address: SocketAddr,
) -> Result<std::net::TcpListener, NodeError> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    bind().map_err(|error| NodeError::Listen { field, address, error })
}

/// Returns the next connection, retrying after errors.
pub(crate) async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
