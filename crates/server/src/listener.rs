//! Listening sockets.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::NodeError;

/// A whole herd connects at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// Keeps a process without free file descriptors from spinning on `accept`.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Binds `address`, the value of the configuration field `field`. `[::]` accepts IPv4 too, also on a
/// kernel without IPv6.
pub(crate) fn bind_listener(
    field: &'static str,
    address: SocketAddr,
) -> Result<std::net::TcpListener, NodeError> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let bind = || {
        let (socket, address) = match Socket::new(Domain::for_address(address), Type::STREAM, None)
        {
            Err(error)
                if is_dual_stack && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
            {
                (
                    Socket::new(Domain::IPV4, Type::STREAM, None)?,
                    (Ipv4Addr::UNSPECIFIED, address.port()).into(),
                )
            }
            result => (result?, address),
        };
        if is_dual_stack && address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unspecified_ipv6_address_accepts_every_ip_version_of_the_host() {
        let listener = bind_listener("listen_address", (Ipv6Addr::UNSPECIFIED, 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "::1"] {
            let has_address = std::net::TcpListener::bind((host, 0)).is_ok();
            assert_eq!(std::net::TcpStream::connect((host, port)).is_ok(), has_address, "{host}");
        }
    }
}
